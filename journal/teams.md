# Many teams on one install

## Problem

One team's token could halt or read another's experiment. One team's apps, which gave each machine a cluster name of its own, took all 4,096
shards, and `status` said that nothing needed attention.

## Who sees what

| Option | Verdict |
|---|---|
| Each handler checks the caller's clusters | No. There are over 40 routes, and the next one would leak by default. |
| Filter the finished answer | No. A concern is a sentence that may name several clusters. |
| The gate refuses a team unless the path names its experiment or cluster, or the handler is marked | Chosen |

A marked handler works from a narrowed catalog and narrowed reports, so sentences and suggestions are made only from what the team may see.
A test walks every described route and every page as one team, and looks for the other's names.

An experiment belongs to the clusters of all its versions. The first idea, those that have a block, gives none for an experiment that is halted
before its start, and so would have shown it to every team.

A team does not manage credentials. If it could, it would issue itself narrower ones, each with a share of its own.

## The share of shards

A credential that does not cover every cluster gets 1,024, which is above the 600 clusters of the largest planned fleet. It is counted by
matching its patterns against the assignment, so nothing new is stored, and two credentials for the same clusters have one share. Owners learn of
each other's new shards only at the next assignment. So each server takes only its part of what was left, or a burst could take the share once for each server.
Owners do not all hear at one moment, so it is not exact: a burst of 4,200 names on three servers took 1,042.

At first the share was also a cap. That refused a team's 1,025th cluster in an empty install, which 0.5.0 took. Now nodes may go past their share until the install has 4,096 shards,
and 1,024 more are kept for credentials within theirs. We wanted twice that reserve, but 6,144 of the longest names overflow one heartbeat. With 4,200 names from one team,
the install stopped at 4,170, and another team's new cluster was acknowledged.

The disks are not shared out.

## Experiments on a cluster

The limit is 128, so that 100 raise no warning. A node of 0.5.0 refuses a grant that lists over 64, so the latest to start travel only as replacements, which it skips.
The largest possible grant doubles to 14 MB, so its test now asks for half of the 32 MB limit, and not a quarter.

## A halt's reason

It travels in the query, since callers such as an alert's webhook already post bodies of their own to that route. A long or broken reason is cut to one line.
Refusing it would leave the treatment on.

## `start = "now"`

The servers choose the time, since the caller's clock may be wrong, and `apply` is one route, so that two jobs at once create one experiment.

## `keep_raw` in minutes

The first guard refused any `keep_raw` of under a day without `--force`, with a special case for short runs and another for edits. It broke a cost
benchmark whose file plainly said `"1h"`. What is ambiguous is the text `6m`, so only that is refused now.

## Changed tests

| Was | Is |
|---|---|
| Two tests of `keep_raw` and `--force` | `test_a_keep_raw_that_could_mean_months_is_refused`, where `--force` no longer helps |
| A reader's credential with clusters is refused | One with a malformed pattern is, and `tests/observe/test_teams.py` holds what a team's admin may see. |
