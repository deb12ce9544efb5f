# Apps apply the setting, and series measure them

## Problem

A series has no stamp, so its arm came from the schedule. With two of three callbacks failing, a cost of 30% read as 10%, and shipped.
The manual ruled this set-up out, but it is the common one for a service that already has Prometheus.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| Refuse it | It is what users want. |
| Each app exports its arm as a series | Exact for each process, and it would show one with no client. But every app must change its metrics, and a gauge that is scraped every 15 s cannot say what held between two scrapes. |
| Match a stream to its series by name | Names are hosts, pods or addresses, by turns. That is a guess. |
| Make such apps caches, which vouch already | A cache is in doubt for every experiment, and at each start and end. |
| **Each app vouches for the experiments that series measure, and the ledger asks that of all** | One that says nothing has not vouched, so an old client or one that was cut off errs safely. |

## The start and the end of a process

A doubt excludes the whole cluster for a scrape interval more. If each start and each close were one, a deploy that replaces a pod every
15 s would count nothing. Nobody sees what a process serves before it connects or after it closes anyway. So it answers until it begins to close,
and from 2 s after it connects, or from its first failed call. One that serves without waiting until it is ready can thus put up to 2 s of
its own requests under the wrong arm. Being told of that wait would be exact, but needs a new message in every client.

## Numbers

One run of each, with 20 blocks of 6 s and a scrape every 300 ms. Half the processes were Go behind a relay, and half were Python. They were deployed and scaled every few seconds.

| Measured by | Processes in all | Effect, where the truth is -3 | Verdict | Excluded as unconfirmed |
|---|---|---|---|---|
| A central Prometheus | 16 | -2.978 (-3.001 to -2.955) | `better` | At most 180 of a block's 2,400 to 3,300 rows, and only in blocks that began with a flip |
| An agent's scrapes | 23 | -3.018 (-3.056 to -2.979) | `better` | At most 220, in the same blocks |

With two of three callbacks failing, treatment included no values, and the verdict was withheld.

## Healthy deploys that were withheld

Two Python apps were scraped every 500 ms, at 400 requests a second, in 24 blocks of 6 s with a washout of 2 s. Six processes were replaced, two added and
two removed. Five runs of five were withheld for `contamination`, at 1.6% to 4.8%, where 1.25% is allowed. Some flips seemed to stay unconfirmed for 2.5 s.

The first guesses were a slow flip on a loaded machine, and that short blocks just cost this. Both were wrong. The flips took 0.1 s, and
the slices of the seals showed two causes, both in a new process's first increase. That is taken to begin 2 s before the process says, for the clock's error.

| Cause | Seen | Rule now |
|---|---|---|
| Each doubt was lengthened by the longest interval anywhere in its block. | A process that started 4.4 s into a block stretched the flip's doubt from 0.6 s to 2.7 s. | A doubt that ends in the washout stays there. Any interval that touched it is timed in the washout, or is not confirmed. |
| A first increase that may begin in the washout, and whose stream was born after it, is `mixed` in the kept window. All `mixed` rows counted as the other arm. | 34 to 110 rows in each of six such blocks, with no other exclusion in their kept windows. | `mixed` rows count as the other arm unless the block has a source, no stamped request is known in it, and nothing else puts its kept window in doubt. |

A longer washout would have cured only the first. The second comes with any process that starts just after a washout, and with every block while two experiments
run, since the interval across the washout's end is then `mixed`. The rows are still excluded, compared by arm, and searched for harm.
Naming them `uncertain`, as a central store's reader does, was not built: it would drop their values, and with them the harm that a new process shows.

Afterwards two runs of two shipped, with 0.00% of contamination and effects of -3.007 and -3.006, where the truth is -3.

## A process that exports once

An OTLP process that ended after one export held seals for 190 s, three of the SDKs' default intervals and a timeout, though `missing_after` was 45 s. The ledger heard
its agent, so it never saw a silence. Now the agent's guess at a timer ends at `missing_after`, or after three of the intervals that the process or its service has shown, if that is later.
`missing_after` alone would count a healthy process with a slower timer as dead at every export. So a service's very first process still gets 190 s.

## What stays

- A vanished machine excludes its cluster until someone marks it, since it looks like one that is cut off and serving control.
- A split cluster counts nothing, since doubts are fixed in its first shard.
- A doubt excludes rows that apps stamp themselves too, if the same experiment has a series.
