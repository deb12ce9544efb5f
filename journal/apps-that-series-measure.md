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

## What stays

- A vanished machine excludes its cluster until someone marks it, since it looks like one that is cut off and serving control.
- A split cluster counts nothing, since doubts are fixed in its first shard.
- A doubt excludes rows that apps stamp themselves too, if the same experiment has a series.
