# Tests on the wall clock run in a phase of their own

## Problem

About a fifth of the 9,000 cases start real processes or servers, with blocks as short as half a second. They ran beside the simulation and the calibration, which take all the CPU that they can get.
[Several failures](flaky-tests.md#the-last-search) were of nothing but starvation. No mark told the two kinds apart.

## How a case gets its mark

| Option | Outcome |
|---|---|
| A mark written on each test | It needs edits to over 100 files, and nothing notices a forgotten one. |
| By what a module imports | Tests import helpers from each other, so it would need a walk of the whole graph. Product code can start a server too. |
| By fixture alone | It misses about 50 files, which call `subprocess` or bind a socket themselves. |
| By fixture, a list of those files, and a guard | Chosen |

The guard is an audit hook. An unmarked case fails as it starts a process or binds a socket, and again at its end if that failure was caught. One run of the suite with the guard on gave the lists in `tests/phases.py`.
A listed file goes whole to the second phase. None of them used over 2 s of CPU in its other cases.

The guard does not see a case that only sleeps, or a process that a C library starts. In that run, three other files had a case that waited for most of its time, for 22 s together.

## The phases

`make pytest` runs the cases that need the CPU with a worker for each core, and then the others with fewer, since each of those starts servers. Both always run, and either fails the target.
Each starts its longest cases first, by the list in `tests/order.py`, and prints its slowest.

Phases remove starvation, and no race. [The four tests that failed CI](steady-tests.md#the-four-that-failed-ci) would have failed all the same.

## Provoking races

`pytest FILE --pauses 1 --runs 10` runs each case ten times, and stops one of its descendant processes at a time, for up to a second. A failure lists the pauses.

The tool must not wake a process that the test itself has stopped meanwhile. Linux leaves a second SIGSTOP pending on a stopped process, so the tool looks for that before it sends SIGCONT.
It does not find servers that a `switchback up` command has left behind, since those are no descendants.

## Times

The first whole run took 26 minutes on 32 cores, with its set-up. 0.7.0's took 19, with a seventh fewer cases.

| Phase | Cases | Workers | Time | Longest case |
|---|---|---|---|---|
| On the CPU | 7,286 | 32 | 7:53 | 248 s |
| On the wall clock | 1,969 | 18 | 15:31 | 199 s |

The second phase kept about 55% of the CPU busy, at a load of 17 to 30. More workers would bring starvation back, so it keeps 18.
None of that run's 23 failures was by chance. One was the guard's: a test whose program had been absent when the lists were made.

Both phases ended on a few long cases, with idle workers. The list of the longest was short, and the old code placed the nth of them n cases into its worker's share. Both are mended.

## As many workers as there is room for

A later run took 27 minutes, of which the second phase took 19. One case in six of that phase was timed on 12 workers, on a machine that had other work too.

| Finding | Figure |
|---|---|
| The phase lacked workers, and had no long tail. | Its cases add up to about 19,600 s, which is 18 minutes on 18 workers. |
| A worker keeps most of a core busy. | About 0.85 of one, so the phase needs some 17,000 CPU seconds. |
| Shared fixtures wait for little. | Set-up is 13% of the time, and teardown under 2%. |
| Much of the CPU goes to imports. | About 4.5 s for each start of a server, with its launcher and workers |

So 32 cores, three quarters busy, need about 12 minutes for it. The failures under load were of long cases, which all began in the same second.

| Change | Gain by itself |
|---|---|
| Up to 30 workers. Those beyond the sixteenth start a case only while the cores are under 75% busy. | About 6 minutes, by the sums above. A busy machine now runs fewer at once than it did. |
| The tests are compiled once, beside the set-up. | Collection takes 10 s for 29, in each phase. |
| Three processes share the seeds of the longest calibration case. | It took 283 to 488 s, and now ends in about 70. |
| Every search for a planted bug starts early. | Not timed |

| Tried or weighed, and not taken | Why |
|---|---|
| A Python built with profile guidance | Imports were 23% quicker, the simulation 8%, and the calibration no quicker. It is not the Python that users' `make test` finds. |
| Fewer garbage collections, no audit hook, or keeping freed memory | Each changed the simulation and the calibration by 5% or less. |
| The first phase beside the second, at the lowest priority | It would fill the idle cores, but every real-time case would then run on a full machine. |

## An example's truth, on a busy machine

The Java example once missed its truth by over 20%. On a third of a core it did so again: -39.7 ms for -32.9. The seals' own means gave -39.3, so the estimate was right, and the truth was not.
Its callers also waited for the CPU outside the service, for 13 ms under control and 19 ms under treatment. It also counted blocks with no relay, which run control, as treatment.
Each answer now states the service's own time, and the truth leaves those blocks out. The limit is still 20%.

| Share of a core | Runs | The miss against the old truth | Against the new |
|---|---|---|---|
| All | 3 | 1% | 1 to 2% |
| Half | 4 | 7 to 13% | 6 to 11% |
| A third | 1 and 2 | 20% | 11 and 18% |

So the check still needs some CPU, since the middleware's span is a little longer than the service's own. On a third of a core the new relay also took over 7 s to start, which the test does not allow.
