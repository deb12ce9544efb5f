# Thirty-three minutes of tests, and the cases that failed on more workers

`make test` took 33 minutes on 32 cores. With 24 workers it took 13, but seven of 4,993 cases failed once.

## Where the time goes

One run of release 0.5.0 on 32 workers, with one BLAS thread, beside other work (load up to 52): 9:58, and no failure. The cases
took 229 minutes in all: `agent` 57, `simulation` 44, `scenarios` 21, and no other folder over 14. The longest took 146 s. The last
two minutes ran only scenarios, because a worker steals from the longest queue, and a queue of a few long cases looks short.

| Change | Gain by itself |
|---|---|
| A worker for each core, up to 28, where it was 8 | Nearly all: 229 minutes over 8 workers is 29, and over 28 it is 8 |
| Each scenario begins a worker's queue | At most the tail of two minutes. Not timed alone. |
| Set-up and lint run four at a time | Set-up takes 78 s in a fresh clone. Not timed one at a time. |
| Waits for a seal poll over HTTP, and run the command once | CPU only: each such wait kept a core busy |

Not done:

- **Two pools on separate cores,** for real and virtual time. No case failed for want of a core, so it would only leave cores idle.
- **Lint beside the tests.** It fits beside the set-up, where it disturbs nothing.
- **One server for many agent cases.** It would save about 3 s of a case's 20, and let one case spoil the next.

With these, `make test` in a fresh clone took 10:43 on 32 cores, set-up and lint included, beside the demo and a few other servers.
It was not run again on two cores.

## The seven failures

My first guess was that 24 workers starve each other. But the suite passed at a load of 52. The failures looked more like one
moment in which the whole machine stood still, so I froze every process of a test for 4, 8 or 16 s at a random moment, in 36 runs of
three of the cases. Six failed, and with the same messages.

| Case | Cause | Fix |
|---|---|---|
| Two blocks that did not seal | No hang. After a pause of 7 s the watchdog woke first, and killed a healthy agent, which no test restarts. Reproduced four times. | The watchdog counts only the silence during which it ran. |
| `halt` reached no server | A pause during the first handshake used up all of a command's patience. Reproduced once, with `blocks`. | Time beyond a round's timeouts is not counted. |
| A retry's answer had `stale` 1 | The new agent worked the count out again by its own clock. Found by reading. | The receipt keeps the first answer. |
| A scenario's `start` was too near | It allowed 4 to 5 s, and tried once. | It creates the experiment again, as other tests did. |
| An unraisable exception | Garbage of an earlier module, such as the simulation's coroutines that never ran, was collected in a test that forbids warnings. Found by reading. | Each module's garbage is collected as it ends. |
| A table overflowed in Chromium | The page needed the font Inter. | It fits in any font. |

So three of the seven were faults of the product, which a paused virtual machine would have met too.

[A Granian worker that never stopped](bugs/granian-lost-sigterm.md) has its own entry.

## A search for a planted bug ran out of time

A later run, at a load of 85, spent 102 minutes in `simulation`, and one search for a missing bound hit the timeout of 600 s. Such a test tries seeds
from 1 until one shows its bug. We suspected a new checker, or a slower product, but it was neither:

| Side by side | 0.5.0 | Then |
|---|---|---|
| Seeds 1 to 8, in CPU seconds | 13.0 | 10.3 |
| Long seed 1, in millions of calls | 34.9 | 37.3 |
| The checkers' share of that seed, under the profiler | 23% | 21% |
| An outage case that took 53 s in that run, alone | 2.2 s | 2.5 s |
| Seeds of 1 to 29 that show late answers in the checkpoint | 1, 16, 19 | 16, 17, 19 |

Seed 1 had outgrown a segment by only 1%, and no longer did. So the search ran 16 long storms where it had run one, and the load did the rest.

Each search that needed more than two seeds now tries those first that are known to show its bug, and then the rest of the same range.

| Search | First seed that shows it | Before, in CPU seconds | After, in seconds |
|---|---|---|---|
| Late answers stay in the checkpoint | 16 | 228 | 13 |
| Every due block seals in one step | 5 | 72 | 12 |
| A lone wall clock is believed after a reboot | 16 | 45 | Under 5 |
| Eight other planted bugs | 4 to 16 | 4 to 18 each | Under 5 each |

The two long searches have three likely seeds each, since all 29 take over 400 s. Seeds 16 and 19 have held since 0.5.0. If a search turns slow again, renew its seeds.
The next change moved a stale grant from seed 11 to 27, which cost 44 s and no failure. 14 of its 149 seeds show it.

The sweep also found a fault in the simulation. While a trap was set, it decoded each part of an oversized segment as a whole one, and crashed before it had noted the size.
That hid the second missing bound in three of the eight seeds that show it.

## Tests that changed

An independent check found each as strict about its promise, with no limit or workload eased.

| Test | Change |
|---|---|
| `tests/agent/rig.py`, `sealed_past` | It waits over HTTP, and then asserts the same of the command's output. |
| `verification/scenarios/stage.py` | A `create` that is refused as too near is tried again, with the same lead. |
| `test_idle_servers_test_the_store_with_a_key_each`, `test_keys_that_may_not_list_pass_the_check` | They pinned one fixed key. Now no key may be written twice, and nothing may be left. |
| `test_only_a_good_copy_is_taken` | Its uncached case takes `os.RWF_NOWAIT` away, where it replaced the method. |
| `test_three_servers_with_workers_then_two_then_one` | It waits for `storage_lost_bytes`, which has no sample until the logs are checked. It also failed once in 69 runs just after the quorum went; by reading, a worker failed the probe before the main process's gauge fell. It now waits for the gauge, and then demands the failed probe at once. |
| `benchmarks/sdk.py` | Its `create` is tried again if the start was too near. |
| `tests/agent/sample_apps.py` | A stream that pauses for 300 ms was once measured at 299.98, since uvloop's timers count whole milliseconds. The app now pauses for all of it, and the test's limit is unchanged. |
| The tests of receipts | They read the outcome from a tuple. |
