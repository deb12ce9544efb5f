# Tests that failed CI by chance

## Problem

CI refused two rounds of work, each for one test of some 10,000. A model then traced the known causes, and reckoned that they explain about a fifth of the failures.
So each known kind got a rule, and the suite now shows where the next failure is likely. [The rules](../verification/README.md#steady-tests) are with the other advice on tests.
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
| A whole run at a load of 139 | `test_a_new_process_has_its_arm_at_once_and_hears_of_a_halt[java]` | `Waited 90 s in vain for answered_in_time()` | [It timed the loading of classes.](#a-jvms-first-connection) |
| Two whole runs at once, at a load of 250 | `test_a_healthy_fleet_ships_on_rows_that_are_true[SlowCommands]` | `withheld`, for contamination | [The agent shared a session's CPU.](#one-session-for-too-many-processes) |
| A search at a load of 110 | `test_what_cannot_be_read_has_no_number_and_status_says_why` | `Waited 90 s in vain for with_numbers()` | Probably the same: scrapes came so late that most of each block was `mixed`. |
| The same search | `test_each_row_says_what_its_caller_saw[java-servlet-async]` | `client.stats()[0] is 20`, of 21 | [A race in Tomcat](#a-race-in-tomcat) |
| A search at a load of 150 | `test_it_runs[shapes]` | `0 measurements were acknowledged, of 0` | Its sender starts two Pythons in turn once the start is fixed, and came after the whole load. The toy had cut the benchmark's lead from 15 s to 5, and now keeps it. |
| CI, the third refusal | `test_it_restores_control_within_a_minute_and_tells_the_servers_afterwards` | `Waited 90 s in vain for 'halt_above'` | [The product had two answers.](bugs/own-suspension-had-two-names.md) |
| A whole run beside other work | `test_new_streams_that_gave_up_do_not_pile_up_under_the_others` | `assert 4 == 1` | It had called only twice, so the others were strangers, probably the nodes of an install that had just had that port. Tests of a bare door now take a port from the kernel, which no install has. |
| Two runs at a load of 150 | `test_faults_around_a_long_blocks_end_cost_no_measurement` | `doubted <= straddling` was false. | A node whose bounds are over 200 ms wide rightly doubts the kept window's last rows too. The test now counts those. With a tenth of the nodes made 500 ms wider, a cluster had 84 doubted rows, where the old check allowed 56. |
| A whole run on a quiet machine | `test_a_worker_that_never_uses_the_node_follows_while_series_measure[gevent-True-direct]` | `Waited 90 s in vain` for the worker's line | [The SDK had deadlocked the app.](bugs/follower-deadlocked-gevent.md) |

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
| The same | No check fails, and only a sign of carry-over may keep the verdict from `better`. | About 6 in 10,000 |
| The Prometheus example | One of two stores says `better`, and each miss is within three half-widths. | About 1 in 1,000 |
| The relay example | The verdict, with the same searches in every run | 6 in 10,000 for each language |
| The Kubernetes example | The miss is under one replica plus the interval's width. | Only by a stall of seconds |
| The healthy fleets, and the served verdicts | A check fails only if its finding is also over 5% of the effect, which is thousands of times their noise. Traffic is at a fixed rate. | Only by a stall |

The candidates' example once had to say `better`, which [a chance sign of carry-over](#the-candidates-verdict) can prevent. Its drift has a deviation of about 0.6 points, and would have to be under 0.1 to stop mattering. Drawing each search's keys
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

## One session for too many processes

Linux shares the CPU by session. A test's agent ran in its pytest worker's session, beside the test's traffic and any command that `until` started again and again. On a full machine they had one share between them.
We ran the fleet with slow commands twice at once, at a load of about 120 on 20 cores. With the agent in the worker's session, flips came up to 12 s late and the test failed. With a session of its own, the lags of all 16 were within 2 s of each other, and it passed.
So each agent and each command of a test now has its own session, as have the relay example's processes and the Valkey examples' commands. No limit changed.

## A JVM's first connection

The test started processes until one had connected within a second. A JVM's first `connect` takes 0.54 to 0.69 s of CPU, where Python's takes 0.2 and Go's almost none. So it needed over half a core, and each failed try left a JVM running.
A new process must still have its arm as `connect` returns, unless that took the whole second. That the call does not sit out its wait is now shown by a second `connect` of the same process.

## A race in Tomcat

If an asynchronous task throws before the container's thread has left the request, Tomcat 10.1 fails in `asyncPostProcess`, recycles the request and tells no listener. The filter then never ends that visit, which stays among the unrecorded requests.
Holding the container's thread for 300 ms gave the same message and the same count. The test's servlet now throws only once that thread has left, and passed three runs of three with the same hold.

## The candidates' verdict

We had put its chance of failing at 2.5%, from the levels of two checks. But at the planned end, with `settles_within`, they fail only at 2 in 10,000 each, as does a third. A lesser sign widens the bound on a launch by three times its size, and can leave the verdict `undecided`.
That is the product's stated price, perhaps one run in a hundred here. So the live test demands the right winner, no failed check, a likeliest interval above zero, and `better` unless the bound on a launch reaches zero.
A recorded run must give `better` with no sign at all, in a test that cannot vary.

## Other searches

| Search | Outcome |
|---|---|
| 388 cases whose experiments started 5 to 9 s later than they ask, as on a very quick machine | One failure, of starvation, which is in the first table |
| 646 quick cases, with the test's own process stopped for 60 to 150 ms after every 50 ms or so | None |
| The cases that are new in 0.9.0, six times each, but for the longest | None by chance |
| Hypothesis drew new examples in each run, in 14 files. | None has failed. It now draws the same ones, and `--hypothesis-profile random` looks for others. |

The culprit among a hundred experiments took 51 s at an ordinary load and 50.3 s at a load of 250. So its 45 s are fixed, and the rest would have to triple to fail it. We left the watch as it is:
the new watch cannot know when the harm began, and a shorter turn would suspend more of the innocent neighbours.

## The load of the second phase

In a whole run beside about ten other busy processes, the load rose to 115 about 90 s into the phase, was under 60 two minutes later, and then stayed near 35, with a fifth of the CPU idle. The phase took 14:27, and the whole run 24 minutes with its set-up.
On a quieter machine it peaked at 77, and stayed between 20 and 35 after three minutes.
The peak probably comes when the workers beyond the sixteenth run out of patience together, while the long cases are still starting. None of that run's failures was of starvation, so the order and the number of workers are as they were.
