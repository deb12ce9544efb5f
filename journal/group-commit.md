# One shard a cluster, one commit a server

## Problem

A block seals per cluster, so the cluster is the natural unit of a log. But a commit is three synced writes and an
etcd transaction. Forty logs that each commit four times a second make 160 transactions a second, and 400 make 1,600,
whatever their traffic.

## Options

1. **A fixed number of shards, each with many clusters.** Few commits, but the cluster that carries a quarter of the traffic
   drags its neighbours wherever it goes, and the number of shards caps the number of servers for good.
2. **A log for each server.** One commit a cycle, but moving a cluster means splitting a log, and replaying one cluster means
   reading them all.
3. **A log for each cluster, committed together.** Chosen. A cycle makes one segment for each busy shard, appends them all with
   one write to a pack, and moves all their heads in one transaction. Each log still stands alone.

The first two were rejected on paper. With the third, three servers make 12 commits a second at any number of clusters
up to 119 a server.

## What it costs

A transaction is all or nothing, so one fenced shard fails its neighbours' commit. The owner then reads the heads, gives up the
shards that moved, and tries the rest again. The same read settles a commit that timed out: if the head holds our
bytes, it happened.

## The ledger runs ahead of the log

A step must hold the seals that its own batches complete, or each seal would wait a cycle more. So the ledger takes
the step before the commit, and nothing is answered until after. There is no undo: a shard whose commit cannot go through is dropped,
claimed under a new epoch, and replayed. That leaves one recovery path, which every takeover exercises.

## A race that the first sketch had

An owner that polls the catalog can commit measurements for a block of an experiment that it has not heard of yet. They
would be acknowledged and counted nowhere. The commit therefore also compares the catalog's revision, and blocks enter the log
as `Open` records just before their first measurement. This also freed the ledger from all schedule code. What is left is a
`create` that stalls past its own start between deciding and writing; the seal then names that span as `unscheduled`.

## No watches, no leases

Watches were added later, as hints only: see `one-assigner.md`. At first, servers only polled. A heartbeat is a put and a range read in one transaction, and a server is dead when its key stands still while
ours moves. So `MetaStore` has one method, which SQLite, etcd and the simulator all provide alike, and an etcd election stops
everyone's count at once and makes nobody look dead.
