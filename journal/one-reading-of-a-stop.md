# One reading of a stop, and requests that come late

## The problem

Model testers showed a dozen ways in which a stop exited with 0 over treatment, was lifted by an old request, or told one team of another.
The simulation had found none, since it called the catalog directly and knew no teams.

## The check

`verification/simulation/on_call.py` now drives the real routes, with two teams, edits, alerts, stuck caches and requests that come again. It judges only
what callers sent and got, and what nodes served. Before the fixes, each of the seeds that we ran had ten failures or more.

Its first fault for caches was a flip that fails halfway. That raised false alarms, since a cluster that joins a paused run is given control, and the failed write passed
for treatment. A stuck cache now keeps its value.

## The rules

1. `exposures_of` takes the whole catalog and whole reports, whoever asks. A team's scope comes last, and puts one nameless entry in place of those beyond it.
2. A write that can start treatment touches nothing newer than what its first try saw. `resume` had that rule, and edits now share its store.
3. A pause remembers the alerts that it was made for.

## Where a pause by pattern is kept

An edit may add a cluster that a pause's pattern covers.

| Option | Why not |
|---|---|
| Copy the pause from another experiment at the edit | That one may have been halted, and then nothing would ever lift its pause. |
| Keep it in a key of the install | Backups, rebuilds and the path with no quorum would each need to learn of it. |
| Add it to every experiment's `pauses` | Every reader of those would have to skip it, and each team would see the others' patterns and reasons. |

So a history has a second list, `dormant_pauses`, which only edits and `resume` read, and which the API leaves out. Its `pauses` keep only the patterns that match its own clusters.
A server of 0.8.0 drops that list when it writes, which in the middle of an upgrade gives the old behaviour.

## New fields

A fix could not do without these. `GET /v1/receipts` takes `ended` and `cluster`, since the route that pauses must not wait for reports. An edit's answer has `paused`,
since nothing else would tell its author. A pause has `alerts`, and an experiment's status has `unconfirmed`, for the grid.

## What it costs

Each `edit` and `apply` makes one more write to etcd, even if it changes nothing. A pause by pattern writes every live history, but up to 59 now share a transaction.
