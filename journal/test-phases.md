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
Each starts its longest cases first, by the list in `tests/conftest.py`, and prints its slowest 25.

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
