# Tests that fail now and then

One test in 1,397 failed once in CI, and it was [a real race](watchdog.md). So I looked for the next one: whole runs in fresh clones,
on fewer cores than the suite wants, and a reading of the tests that use real processes.

## Runs

Other work shared these cores. Times are pytest's own.

| What | Cores | Workers | Result | Time |
|---|---|---|---|---|
| The suite, before these changes | 8 | 8 | 1,574 passed | 10:14 |
| The suite | 2 | 2 | 1 failed of 1,578 | 26:19 |
| The suite, twice | 6 | 8 | 1,595 and 1,596 passed | 9:33, 7:38 |
| The suite, after these changes | 14 | 8 | 1,598 passed | 8:04 |
| The newest tests with real processes, 3 times each | 3 | 8 | 195 passed | 2:02 |
| Scenarios, installs, agents and fleets, twice each | 6 | 12 | 272 passed | 7:06 |
| The 28 property tests, with 24 other seeds | 6 | | All passed | |

## SIGSTOP does not stop a process at once

The failure: a test paused SeaweedFS, and its next put succeeded. `kill` returns once the signal is queued. One thread is woken to take it,
and the others serve on until that one gets a core. Beside busy loops, 122 of 800 puts were answered after the signal was sent.
After `waitid(WSTOPPED)`, none of 800 were. The product was right, and the test now waits, with the same limits. The test that pauses or
kills etcd's leader had the same gap, in which the old leader could take the write that was meant for its successor.

## Two installs could get the same ports

`up` drew one of 1,100 ranges at random and checked that it was free, but nothing held it until the server listened. Some tests took a port
from the kernel and closed it again, which has the same gap. No run failed of this; I found it by reading.

| Option | Verdict |
|---|---|
| A slice of the ranges for each test worker | Helps only tests, and two installs in one test would collide more often. |
| Pass listening sockets to the server | etcd and Valkey open their own. |
| Leave a connection in TIME_WAIT on the first port, and probe without `SO_REUSEADDR` | Chosen. It holds for a minute, across processes, with no file. Servers set that option, so they can bind. |

Of 200 draws by 8 processes, 17 were repeats before, and none after. A server that has been down for over a minute can still lose its ports. One later run failed on a port in use, so each test now keeps its ports bound until it ends.

## A faster etcd outran a test

CI failed once in 6,600 tests: 200 puts of 200 kB did not fill a quota of 8 MB. To save CPU, etcd had been set to write its file every 5 s, and it sees its size only then.
On a quiet machine all the puts ended first. On my busy one they never did, so no run of mine could have shown it. The test now makes the same puts, waits until etcd
shows the size, and demands that the next is refused.
An independent check found the new `fill` as strict. It is only a set-up, and still demands the refusal and every member's alarm.

## `halt` said that silent processes were on control

Two tests that pause a process both saw `halt` exit with 0, in one run. I took it for a race in `halt`. But the paused replica's own log has it answering, and being put on
control, in the second in which the other test failed. So something outside the tests had woken both, and `halt` was right. I did not find what.

Reading the code for that race found three real ones, each now with a test:

| What `halt` took as proof | When that was false |
|---|---|
| A node's batch was committed two seconds after the halt | The batch had waited in a queue since before it. |
| The same | The node's packets arrive, and the server's do not. |
| The server that was asked named nothing | It had not read the halt yet. |

A batch now names the halts that its node knows of. Using only the batch's watermark would have needed no new field, but leaves the second case. It remains the rule for
nodes that do not say, and for a halt that no grant tells of.

## Smaller things

- In blocks of a second, a `harmful` verdict can halt an experiment before the watch's random probes do. `test_attention.py` demanded the watch's words, and failed twice. It now demands those of the recorded cause.
- Outside CI, Hypothesis fails an example that takes 200 ms. Most property tests had that deadline, and now none has.
- `get-tool.sh` took any etcd on PATH, even one that the launcher refuses. It now passes those over, and `make test` names the one that it got.
- With `PYTHONDONTWRITEBYTECODE` set, every process compiled its imports. `make install` then compiles them once, for 18 CPU-seconds.
  Importing the server fell from 2.5 to 1.4 CPU-seconds, and the command line from 0.22 to 0.09.

## Left as it is

Several tests create an experiment that starts 3 or 4 s later. They now create it again if a stall has made that too late (`tests/creating.py`). Those that
allow 5 to 20 s do not, and a stall after the creation can still cost any of them its first blocks. None failed so in these runs. The longest test took 134 s and the workers were busy for 81% of the first run, so I did not reorder the tests or add workers.

## The last search

Whole runs and repeats, at loads of 100 to 260 on 32 cores.

| Test | How often | Cause | Now |
|---|---|---|---|
| `test_an_opening_in_a_lost_sector_is_not_one_from_before_init` | 4 of 40 | etcd was killed between its pages and its root, and the product [misread that file](bugs/bad-sector-is-taken-for-another-history.md). | The product is fixed, and 40 runs passed. |
| `test_a_payload_of_any_blocks_is_one_frame_that_reads_back` | The 12th run | One input that it can draw is past the limit of a payload, and is rightly refused. | It demands that refusal. Both sides of the limit are fixed examples. |
| `test_harm_is_withdrawn_while_etcd_is_down_and_the_suspension_is_stored_later` | Once | The harm watch took 17 s to start, and etcd was paused first. The owners withheld treatment, as they should, so no suspension was stored. | The set-up waits for the watch, and 20 runs passed. |
| The toy benchmark `stores` | Once | Nothing was acknowledged in its window of 3 s, and it divided by zero. | It gives no figure then, as `scale` does. It still checks every total. |

Unless `CI` is set, property tests draw new inputs in each run. Of the other 32, 24 passed 145 runs, and the rest at least 25.

These are traced, and left as they are.

| Test | Cause |
|---|---|
| The promise check, once | An 18 s restart held up its `mark`, so its last crash came after the nodes' end, and nobody adopted that spool. The faults must be about 20 s late for that. |
| The promise check, once more | Its faults began 15 s late and a restart was slow, so no time was left for the halt. Run the suite on a quiet machine. |
| `test_a_treatment_can_crash_nodes_and_fail_requests_fast`, once | At a load of 230, the reader, which has a low priority, had not started within the client's patience. |
| `test_one_of_many_racing_writers_wins[etcd]`, once | One of 20 TLS handshakes at once outlasted the store's limit on connecting. Only a longer limit would help. |
| The Valkey example's test | It did not fail in 12 runs, but one used 96% of the limit: its interval happened to be half as wide as usual. The truth varies by 0.4 points between runs, and no interval covers that. It comes from the LRU copy, whose hit rate stays at one level throughout a run, between 47.7 and 49.8%. Leaving out the failover changed the truth by at most 0.2. Why the level differs is not known. |

## A command that aborted after its work

`give-up` on S3 printed its answer and ended with SIGABRT. The library's thread wakes the event loop, and may run again only while Python shuts down. On a busy machine a script that ended
just after one request aborted in 23 of 120 runs. With a wait at exit for such a thread, it did in none of 300.
