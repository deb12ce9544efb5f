# A cut link, a low disk or a dead node blinded the harm watch

**Found by** a model tester of doors, owners and the harm watch.

**How it showed.** Half of treatment's requests failed against a limit of 5%, and treatment went on being granted, with a clean
`status`. It took one cut link between the watcher and an owner, or a disk with under a tenth free, or one dead node beside an
experiment with many tallies. In the last case a harmless experiment was also suspended, for traffic that had "vanished".

**Cause.** The watch took "no totals" for "no harm". It asked each server directly and only once. It saw only the batches that a
shard had taken, and a shard takes none while its disks are full, or while too many blocks wait for a silent stream. Nothing tied
a grant to being watched.

**Fix.**

- The watch asks through up to two other servers when one has not answered in half a second.
- An owner adds the batches that it holds back to the totals, and repeats its last Ack with more credit, so that nodes go on
  sending. That takes at most 4 MiB for a node, and 32 MiB for a shard.
- If the watch has not had a shard's totals for 45 s, or a node's batches have been neither taken nor seen for that long, the owner
  sends expired grants, and `status` says why. The watch tells the owners which shards it lacked, since a question can arrive
  while its answer is lost. Time with no quorum does not count, so nodes still follow their leases in an outage.

**What lost.** Expiring the grants alone would put a harmless experiment on control for all of `missing_after`, because of one dead
node. Looking at held batches alone goes blind when the node's 32 KiB of credit is spent, after a minute or two.

**Cost.** A cluster that cannot be seen runs control, and that time is excluded as `expired`. That includes an outage of S3 of over
45 s, through which nodes used to follow the schedule.

**Tests.** `tests/halting/test_watch_health.py`.
