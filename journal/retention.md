# Retention

## The problem

A pack mixes every shard's segments with their checkpoints. Deleting by age is therefore wrong in three ways: an idle shard's only
checkpoint can be a year old, an unsealed block may have to be folded again, and a paused server can wake and commit into an old pack.
Repair adds a fourth: any server that missed the deletion offers the pack to the others.

## Options

Only the last was built, so the reasons are arguments, not measurements.

| Option | Why not |
|---|---|
| Each server deletes files by their modification time | Repair resets that time, and servers disagree. It knows nothing of what a shard needs. |
| A tombstone for each pack | About 3,700 a day at 11 MB/s, kept for as long as any disk might come back from a backup. |
| The writer's clock in the pack's name, and one cut-off time | One small value, but safety rests on clocks and on no pause being long. |
| Mark every pack that a young segment is in | It reads every chapter in the period: 60,000 a shard for 30 days. |
| An era's number in the name, and commits that compare the era | Chosen. One small value, and a clock decides only when, never what. |

The price is one more compare in each commit. At first eras did not run while retention was off, so that off would mean that nothing changes.
[A full disk](full-disk.md) showed that to be a mistake.

A committer does not poll for the era. Its compare fails, and it stores the same bytes again in the new one. Giving up the shard
would have been simpler, and would have disconnected every node once an era.

## What was wrong at first

- The first design spared only what shards need now. A shard that idles for a month and then starts an experiment would lose its old
  checkpoint at its next one, and the new block 0 could not be audited a minute after it sealed. So each era keeps its own needs for as long as it is young.
- The fault test expected under 20 spared packs and found 22. Each takeover logs a Resume, but only plans or mail brought on a checkpoint,
  so an idle shard's tail grew without end. A Resume now counts too.
- The first test on real servers waited in vain for a pack to go. Its 50 s had made fewer than 128 commits, so the whole log was the tail.

## An experiment's own retention

Eras are now called periods. `keep_raw` broke two assumptions: that one duration holds for every pack, and that what has expired is a prefix of each log.

| Option | Why not |
|---|---|
| The longest retention in force holds for all packs of a period | The default is for ever, so one ordinary experiment on another cluster would undo every `keep_raw`. |
| A pack for each cluster | A sync for each cluster in every commit. |
| The policy remembers which clusters wrote to which packs | It grows with clusters times experiments, in one key. |
| The duration is in the pack's name, and clusters with the same duration share packs | Chosen. The policy needs one number for each duration, and an install that uses one duration makes no more syncs. |

An expired stretch in the middle of a log would have cut off the experiments before it, since chapters lead backwards. So a checkpoint is taken where the lane changes,
and chapters go to a lane that outlasts all of the cluster's others. That leaves about 0.1% of a busy cluster's bytes behind.

The same lanes let an unsealed block keep its raw data for as long as it waits. Before, that held every pack, so its claim was ended after `missing_after`.
Now overdue clusters write to packs apart from the others, and pin them by name. They share those packs, so one that is stuck for days holds back
what another wrote while it was briefly overdue. A pack for each would cost a sync for each cluster in every commit, just when many are behind.

The logs of overdue clusters with one retention share their files, so one unsealed block keeps them all. An idle shard can keep up to
65 old packs. A batch outside every experiment still leaves about 80 bytes in the log, which only the install's retention deletes.

## A clock that is ahead

With no experiment running, fleet time follows the wall clocks forward, and periods were aged by fleet time. The newest nine never expired, so one leap took half of
the retention, and each further leap took more. That rule only damped the fault. Age is now the time that some server has watched pass on its monotonic clock, and the
rule is gone. A restart loses what its server had watched of the present period, so no period is longer than an hour.

Old periods used to be joined in pairs when the list was full. That in time left one entry for nearly all of history, which a short `keep_raw` beside a long one would
have reached in minutes. They are now joined only while they span under a thirty-second of their age.

## Two read faults that an outside check found

An export of 1 s blocks showed the metrics and arm of another experiment's open 10 min block. Leaving such rows out would break the
totals, and refusing would make the export wait for a stranger's block. So the rows stay, without what is not theirs, and are flagged.

On a disk with 0 bytes free, `blocks` failed because the index could not be written. An index wholly in memory would be 10.5 GB at
tenfold, so only the entries that do not fit wait there. On a full 100 MB tmpfs, `blocks`, `results` and `audit` then all answered.
