# One disk of another history erased the metadata on all three servers

## Found by

A model tester of the operator's tools.

## How it showed

In two ways. After a restore, one server restarted on its disk from before it, and within seconds the other two had lost every later seal. Or three
servers ran without their disks for some minutes, two disks were then mounted, and the third server's empty install overwrote both.

## Cause

Every founding of etcd used the install's id as its token, so all had the same cluster and member ids. Raft and the launchers then compared
the terms of unrelated logs, and the higher won.

## Fix

Each founding has a random token, so etcd's cluster id names its history. A data folder takes no part in another history than its own. Its
member does not start, its server is held, and it gives up no seat. With no quorum, nobody starts among disks of two histories, and `recover` refuses.

A server with no seat has no log, so an empty file in its data folder, `history-<id>`, tells. A name needs no checksum and no room. The founders
agree on the token through their reports. A log that shows no election belongs to no history, so a founding that was cut short can begin again.

Three other ways were weighed and not built:

- Refill the odd disk. When disks are mounted one at a time, the odd one is the real one.
- Let most disks win. Two disks from before a restore would then be served as current.
- Let one member found, and the rest join it. As far as we know, etcd lets nobody join before a quorum has settled the cluster's version.

It costs availability: one wrong disk keeps an install with no quorum down until an operator acts. Each launcher also makes one small read every 5 s.

Histories that 0.6.0 or earlier founded keep their shared id, so they need no migration. They are told apart by the date of the `init` or restore that opened them,
which the launcher finds in etcd's database by its key's bytes. Starting a private etcd on a copy would have been exact, but needs room and seconds at every start.
The database lags the log by up to a second, so a date in the log counts too. A value that fails its checksum says nothing. A history that was never opened holds nothing, and yields.

## What is left

Two histories of 0.5.0 or earlier that were never restored have no such date. Between them, only a log that is ahead of a running quorum is refused.
A server with no seat has no note until it has run under this release. A server that is left running
while all the others go over to another history takes about 5 s to notice.

## Test

`tests/deploy/test_histories.py`.
