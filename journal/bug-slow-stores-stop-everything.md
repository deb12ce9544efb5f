# Slow disks or a slow store stopped writes and seals altogether

**Found by** model testers of durability and of outside systems.

**How it showed.** Syncs of 0.7 s on etcd's leader stopped three servers. Syncs of 200 ms stopped one server. With an S3 store that took 2.2
s, nothing ever sealed. After one stall, disks that took 2.2 s were never written to again.

**Cause.** Slow was taken for failed, in five places. Nothing moved etcd's lead. Every timeout was fixed. SQLite's lock has no queue, so
heartbeats kept the other processes out. A heartbeat that took over 2 s made its server doubt itself. And any commit over 2 s counted as an
outage, which held every block again.

**Fix.** Launchers time their disks, and a slow leader hands over (`deploy/etcd/leadership.py`). Timeouts of etcd, SQLite, packs and S3 grow
to three times what two late answers took, up to a minute (`slowness.py`). Processes take turns at SQLite, and heartbeats leave gaps and are
given longer. A long commit is an outage only if the owner was paused, cut off or unable to store meanwhile.

**What did not work, and what is left.** Doubling a timeout after each failure was rejected, since an outage would then slow the failover
that follows. At first, overlapping late calls were merged into one for as long as they overlapped, so a busy writer never had its second
sample. etcd itself cannot keep a leader once every member's syncs take over a second.

**Tests.** `tests/server/test_slow_stores.py`, and the scenario `slow-disk` on real processes.
