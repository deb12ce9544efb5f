# Going on after blocks are lost

## Problem

One lost segment stopped its cluster for good, and a restore ended every running experiment. Both need blocks that never seal in a run that goes on. A restore also
took 130 to 150 bytes of memory for each commit, and a backup made a request for each link of seals.

## Where a gap is named

The plan was a third kind of report. Six readers walk the reports, and the analysis, the page and the export would each have had to collect them. All of those have
the experiment's history already, so `History.gaps` names the blocks. An owner logs `Lost` when it sees one, which also reaches the sound shards of a split cluster. Results leave
out every pair that a gap touches. A gap begins at the first unsealed block and ends at the operator's command. If treatment itself had destroyed the servers, that would hide harm, so `resume` is never automatic.

Nodes remember a halt for good, and the released ones cannot be changed. So a restore's stop reaches them as a suspension, and a real halt makes it final.

## Giving up a segment

| Lost | Options | Chosen |
|---|---|---|
| Old raw data | A new state for `audit`, `export`, backups, the refolder and the loss check, or treating it as expired | Expired. All five handle that, and the retention's key is in every backup. |
| A log's end | Seal the open blocks with their nodes named missing, or lose them | Lose them. The dedupe marks are gone, so a batch could count twice. |
| A link of seals | A table of bridges for every reader, or storing the later links again | Store them again. It takes one write for each later link, but only the command knows of it. |

A chain is joined only to a link that is proven committed, since the packs also hold what fenced owners stored. At first the only proofs were a copied head and a
link that follows. So the last seals before a hole were lost if their raw steps were gone, and a lost chapter cost up to an hour of raw data that was still on disk.

| Proof of the last link before a hole | Outcome |
|---|---|
| Each link names two before it | It fails when two are lost, and packs are lost whole. |
| Each link names its owner's claim, and the same claim follows the hole | It costs no write. But a kept pack mostly ends when its owner does, which is just where it fails. |
| **A receipt, stored with the owner's next write** | It lies beside the link. It costs about 150 bytes, and at most one write, for each commit of seals. |

A lost chapter needs no new proof: each step names the one before it, and a state lies just behind its first step. So `give-up` reads the raw packs of that period through,
and makes the chapter anew. That works for the steps of 0.5.0 too, but they cannot be followed across a hole in a split cluster, since they do not name their shard.
The simulated losses now work out from the undamaged disks which blocks can still be replayed, and require each to be in reach. All of 72 pass.

An independent check found those tests stricter than before. It deleted a whole period's raw packs on three real servers, twice over, on disks and in a bucket, with data of this release and of 0.5.0.
No seal changed, and every audit passed. But in a bucket, all that 0.5.0 had stored before the hole went out of reach. Its steps name no claim, so they passed for a history that a
restore had replaced, though there had been none. That is fixed. After a real restore or rebuild, earlier steps in a bucket were not followed across a hole either.
One owner's steps never fork, so they are now joined if the step after the hole has the same claim. Where the owner changed in the hole, a step may be of a replaced history, and stays out of reach.
Lifting that takes a record of where each restore cut each log.

I first took a cluster's first unsealed block from its remaining seals. In 4 of 72 simulated losses the newest seals were gone, and their blocks were neither sealed nor named. It
now comes from the ledger, and a split cluster's seals are merged again from its parts. Then 120 of 120 passed, each with a quarter of the raw packs, the kept ones or both deleted.

## Backups that grow

Single runs of `benchmarks/backup_growth.py`, on a machine with a load of 15 to 45, so only large differences count. A tenth of the commits have a link of reports.

| | 160,000 commits | 1,600,000 |
|---|---|---|
| Restore, in 0.5.0 | 23 s, 101 MB | 124 s, 328 MB |
| It reads each pack through, and holds only its good spans | 6 s, 100 MB | 38 and 43 s, 117 and 119 MB |
| First backup, in 0.5.0 | 116 s | Stopped after 743 s |
| The server lists a chain's links | 113 s | |
| And reads a request's segments in one thread call, with requests that span chapters | 50 s | |
| And reads neighbours at once, and the command uses no threads | 19 s, 80 MB | 232 s, 86 MB |

I had guessed that the links were the cost. On loopback, listing them gained nothing by itself: the server spent about 0.7 ms on each segment, in tasks and a thread's call. It saves a round trip
for each link, which matters only over a real network. Merging the frames as they are found would not have bounded memory, since the logs are walked one by one and their frames interleave.

A repeat now also skips the pages of the archive that it has.

In a bucket each write is a pack, and both commands held several lines for each. Those are now in temporary SQLite tables, with 16 MiB of cache each. The manifest is the same JSON,
with a page of packs on each line, so it needed no new format. These are single runs in one process, with no server and no syncs:

| | 33,000 packs | 330,000 |
|---|---|---|
| First backup | 4.7 CPU-s, 85 MB | 54 CPU-s, 114 MB |
| Repeat, with nothing new | 0.6 CPU-s | 7.4 CPU-s |
| A restore's check | 3.8 CPU-s, 85 MB | 106 CPU-s, 122 MB |

The check is slower for each pack once its tables spill. A repeat still looks at every file's size, which is how it mends a pack that was deleted from the backup.

## Tests

`test_a_running_experiment_stays_taken_for_a_lease_after_the_restore` now expects an expired, suspended grant in place of a halted one.
