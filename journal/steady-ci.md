# Tests that failed CI by chance

## Problem

CI refused two rounds of work, each for one test of some 10,000. A model then traced the known causes, and reckoned that they explain about a fifth of the failures.
So each known kind got a rule, and the suite now shows where the next failure is likely. [The five rules](../verification/README.md#steady-tests) are with the other advice on tests.
[Earlier searches](steady-tests.md) have their own page.

## Failed runs

Add a line for each failure that no change explains, and work down the list by count.

| Run | Test | Message | Cause |
|---|---|---|---|
| CI, the first refusal | Not kept. [The Valkey example's journal](valkey-example.md#why-the-short-runs-test-failed-by-chance) has a failure in CI from about then. | | |
| CI, the second refusal | `test_they_report_through_failovers_and_hear_a_halt[0.5.0-abc]` | `still False`, while it waited for 900 rows in the seals | A node recorded before the start, as below. |
| A fresh `make -j8` | Set-up | `critical libmamba Failed to create dir 'lib'` | micromamba's lock, as below |
| A whole run before 0.9.0 | `test_a_cache_that_differs_from_control_is_named_and_not_touched`, in 2 cases of 3 | `rig.troubles() is {'v': 'unconfirmed'}` | The test made its idle cache evict, so the new guard rightly waited for a turnover. The third case looked before the agent had said so. It now empties the cache first. |
| The same run | `test_nothing_is_lost_with_a_worker[1-door]` | `psutil.Process(pid=27422, status='terminated + PID reused')` | `psutil.process_iter` remembers processes from its last call, in an earlier test, and the suite goes round the 32,768 ids. Tests now read the table afresh, as the product does. |

## What was found

**A node that was still before the start.** The old nodes' test waited until the union of all stamps was "confirmed". A node whose clock has not reached the start has no stamp, so it added nothing,
and its ten rows belonged to no block. With the server's answers to one node delayed by 300 ms, the old wait sealed 290 of 300 rows in 3 runs of 3. Waiting for every node sealed 300 in all three.

**`halt` had three answers** for one frozen node, by when its owner changed. [That was the product's fault.](bugs/halt-gave-a-late-owner-no-time.md)

**micromamba deletes its lock's file as it ends.** A run that waited then holds a lock on a file that is gone, and a later run makes a new one. Both unpack into the package cache, and delete each other's folders.
We first started two to four at once, on an empty cache, and all 20 tries passed. It takes three: one that runs, one that waits, and one that starts as the first ends, which is what `make --jobs` does.
In that order 3 tries of 4 failed, one with the same message. Under `flock`, none of 4 did.

**The Valkey examples were at the edge of a new guard.** `create` now wants five turnovers of the cache within `settles_within`. The short example's caches turn over in about 0.35 s, where 0.4 s was allowed,
and an agent that starts before the traffic counts the idle time too. That refused 1 of the first 3 runs of the candidates' example. Agents now start under traffic, and the short run has a washout of 4 s.

**The candidates' example did not send at a fixed rate.** It asked seven caches in turn, and fell behind on a busy machine. Its arms differed in traffic by 1% to 10% in six runs.
It now sends each search to all caches before it reads an answer, and they differed by under 1% in six. In three more, which ran at once as the whole suite began beside them, they differed by 6% to 18%.
Its truth is now the mean of three copies. The estimate missed it by 0.6 points as a root mean square before, and by 0.25 in those six, where the limit is 2.5.

## Each statistical check's chance of failing

These are reasoned from the stated levels and a few runs each, and are not counted.

| Test | Check | Chance |
|---|---|---|
| The Valkey example | The miss, whose deviation is 0.5 points, is under 2.5 plus the interval's width. | Under 1 in 10,000 |
| The candidates' example | The miss is under 2.5 points. The worst of nine was 1.0. | Under 1 in 1,000 |
| The same | The verdict is `better`. Its two checks for carry-over have levels of 1.5% and 1%. | **About 2.5%** |
| The Prometheus example | One of two stores says `better`, and each miss is within three half-widths. | About 1 in 1,000 |
| The relay example | The verdict, with the same searches in every run | 6 in 10,000 for each language |
| The Kubernetes example | The miss is under one replica plus the interval's width. | Only by a stall of seconds |
| The healthy fleets, and the served verdicts | A check fails only if its finding is also over 5% of the effect, which is thousands of times their noise. Traffic is at a fixed rate. | Only by a stall |

So the suite misses a budget of 1%, for the candidates' example alone. Its drift has a deviation of about 0.6 points, and would have to be under 0.1 to stop mattering. Drawing each search's keys
evenly from their distribution took away only about a third, since the rest is the cache's own swing with LRU's clock.
We also tried for a larger gain, with 60 popular routes and 120 that never come again in each search. In two runs the gain was 10 points, but the swing was as large as before,
and the estimate missed the truth by 2.1 and 2.3 points, probably since a cache with an agent holds a few keys less. That was not kept.

## Margins

`--margins` notes the share that a passing case used of each `until`, `Limit` and timeout. We considered rewriting every comparison in an assert, but most compare counts or instants, whose shares mean nothing.
It sees only the test's own process, so not the deadlines inside an example, a benchmark or a scenario.

A whole run, at a load of up to 120 on 32 cores, had 6 of 1,698 limits over half. Smaller runs found two more.

| Over half | Share | What was done |
|---|---|---|
| The lead of the hundred experiments, 40 s | **96%** | Creating them takes 12 s on a quieter machine, and 25 at once take no less. The lead is now three times what the first ten show, and 10 s. |
| Their seals, within 150 s | 60% | Most was the run itself. It now sleeps until the end, and keeps the same deadline. |
| Three waits in `test_late_writes.py` and `test_halt_reach.py` | 57% to 67% | Nothing. They seem to wait out the minute that the agent gives a change to converge, which is no noise. |
| The candidates' miss | 52% | The fixed rate and the three copies above |
| `Rig.sealed_past` | 56% | It was asked for a time 45 s ahead. It now sleeps until then, and keeps the same deadline. |
| The culprit among a hundred experiments, suspended within 60 s | 30% to 33% in two runs, and 84% to 87% in four | **Not mended.** See below. |

The culprit's time has two modes, by which server's watch looks first. If two neighbours are suspended before it, it gives them 45 s to prove the likelier cause. That counts from the start of the reader which replaced
the killed one, about 4 s after the harm. So the test fails if a reader takes over about 12 s to start. Forcing the quick mode would hide the slow one, so the cure belongs in the harm watch.

## Leads that stay fixed

`start = "now"` can be up to a block away, or a minute, and cannot give several experiments one start. So these still choose their own:

| Where | Lead | If it runs out |
|---|---|---|
| `Rig.create`, `create_soon` and `create_file_soon` | 2 to 15 s | The servers refuse it, and it is made again with a later start, as before. |
| The hundred experiments | Measured, as above | It fails. Its share is logged. |
| The test of each experiment's retention, and the benchmarks on `bulk` and `changing_job` | 4 to 9 s | It fails. Only calls over HTTP must fit, with no command to start. |
| The benchmarks `central`, `interfaces` and `suspensions` | 8 to 20 s | It fails. One command must fit. |

## Ports

Lock files that children inherit would need the product's `free_ports` to read a variable that only tests set. So a test looks for `install.toml` files in its own folder every 15 s, and binds the first port of each server that is down.
The kernel keeps that port for the minute before. Installs that an example or a benchmark makes in a folder of its own are not covered, and none of their servers is down for a minute.

## Two calls of `status`

`reports/test_full_disk.py` waited until one call of `status` named the full disk, and demanded the row `full` from the next call. That failed once in a whole run at a load of about 100, and the test kept no output.
Ten more runs stayed `full`. Holding the server still for 4 s makes one call say `down`, rightly, so a stall between the two calls is the likely cause. That is not proven.
The test now reads the row from the same output that names the full disk, and prints that output if it fails. So it no longer shows that two calls in a row agree. Nobody but its author has read this change.

## An archive that knew its boot

Both 0.8.0 cases of `test_a_data_folder_opens_whole` began to fail, every time, about two hours after their archive was made. The archive held the boot id of the machine that made it.
In that same boot the server rightly counted the real time since it had stopped, and not the age that the test sets on its wall clock. So it moved the horizon of the paused experiment, and the history no longer matched.
The boot id in the archive's one heartbeat is now zeros, with its checksum to match, so it opens as after a reboot on every machine, as the older archives do. `make_stored.py` does the same for later ones. The test itself is unchanged.
