# Fixes first, and the features that wait

## Problem

After 0.6.0 came regions, a relay with Go and Java clients, candidates, guarded launches and a central Prometheus. That work failed CI three times,
each time for one unsteady test. Meanwhile model testers showed that 0.6.0 loses data and gives wrong verdicts in plain use.

## Decision

Commit bd0dd2e5 keeps that work whole, and 2d86f1e6 restores the tree of 0.6.0. Fixes go on top of that. Fixing beneath the features would have made every
fix wait for code that users have never had. Its own fixes were ported where they need no feature, as [the steadier tests](steady-tests.md) were.

Two were left there. The one for a damaged etcd key needs its gRPC client. The one that tells OTLP workers apart by their timers named most of a healthy
process that flushes on a schedule.

## What the first fixes cost

Three servers took 2 million measurements a second from 3,000 SDK nodes in 40 clusters, on 32 cores of an AMD EPYC. The runs alternated, and each
acknowledged all 240 million measurements.

| Server CPU-seconds per million measurements | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 0.6.0 (4a91c99c) | 0.212 | 0.194 | 0.196 |
| With the fixes (60089739) | 0.204 | 0.200 | 0.197 |

The median is 2% higher. The release's first run was short of CPU, so a rise of about that size may be real. A single server's extra sync was not timed.

A later comparison, by the same method on a busier machine, includes format 6 and the confirmation by a second etcd member.

| Commit | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 0.6.0 (4a91c99c) | 0.349 | 0.345 | 0.249 |
| With more fixes (61a0b785) | 0.386 | 0.359 | 0.297 |

The fixes cost more in every pair, by 4% to 19%. Their first run was the shortest of CPU, and shed 20,569 measurements. No other run shed any.

A third was on a quiet machine, and no run shed anything.

| Commit | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 0.6.0 (4a91c99c) | 0.194 | 0.195 | 0.214 |
| With more fixes still (e311ba08) | 0.223 | 0.223 | 0.225 |

The fixes again cost more in every pair, by 5% to 15%, and the median is 14% higher. We have not found out which of them costs it.

A fourth has all but the last few fixes. No run shed anything.

| Commit | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 0.6.0 (4a91c99c) | 0.233 | 0.215 | 0.189 |
| With nearly all fixes (7f6299eb) | 0.312 | 0.230 | 0.227 |

They cost more in every pair, by 7% to 34%, and the median is 7% higher. The worst run was the shortest of CPU. The quietest pair differs by 20%.
