# All servers came back from older disks in silence

## Found by

A model tester. It was 0.7.0's one known loss of stored data.

## How it showed

Every data folder was put back from a snapshot, and the notes beside them were lost, as they always are under the Helm chart. The servers started, sealed published blocks again with other numbers, and ran an experiment that had been halted.

## Cause

All that could tell an older disk was on disks that had been rolled back too.

## Fix

Nodes remember what was acknowledged, so they are the witnesses. `server/ingest/rollback.py` has the rules. The parked work (bd0dd2e5) had the idea, but only after a rebuild, and it lost only the witness's own cluster's blocks.

| Question | Options | Chosen |
|---|---|---|
| What is the proof? | A grant's revision that is ahead of the store, or an Ack that the log lacks | The Ack. The store's revision catches up within as long as it went back. |
| Which number does a node give? | `unanswered_seq`, as in the parked work, or a field of its own | Its own, `answered`. 0.7.0 moves the first past a batch that it has lost, and so did the adopter of a damaged spool. Either would end every run after an ordinary restart. |
| How is a node that is ahead since a restore, an `init` or a known rollback told apart? | By its stream's age, or by the opening and revision of its last grant | By the grant. The first plan used the age, which a jump of fleet time or a reboot can make wrong by hours. |
| When is it armed? | After a start of all servers, or always | Always. No server can be sure that all the others started with it, and a witness may return days later. |
| How do grants outrank the lost history's? | A new opening, or the same with revisions that count on from the time | The same opening. At a new one nodes forget their halts, a second rollback to the same snapshot goes unseen, and etcd's guard takes a disk that missed the change for another history. |
| May any node say so? | Take its word, or have it show the Ack's signature | The first version took its word, so one team's node could end every team's runs. Acks now have 8 bytes of signature. Only a credential for every cluster is believed without it, since that could halt any run by reporting harm. |
| How do blocks get lost? | As in a restore, or by a gap | A gap. A restore rewrites every log while the install is closed. Here each shard names its own first unsealed block, which only it knows. |

Without the higher revisions, nodes refuse the halt itself, since their last grant seems later.

## A late witness

The first fix named only unsealed blocks. If no node came back within `missing_after`, blocks were sealed again with every node missing, and stood.

| Option | Why not, or how |
|---|---|
| Name blocks as lost whenever no node returns after a restart | It needs no witness. But an ordinary crash of a server and of its only node would then lose acknowledged rows from their seals. |
| Doubt every seal after the witness's watermark in the log | A stream that was born in the lost history has none, and sound seals follow any watermark. |
| A note at each start of all servers | No server knows that the others started with it, and revisions repeat after a rollback, so nothing says which start it was. |
| **Date the Ack in its signature** | The lost history gave it after the disks' last write, and before the servers came back. The node cannot choose it, and neither the wire nor the spool changes. It costs 11 to 19 bytes an Ack. |

`server/ingest/sealed_again.py` has the rules. One server walks every chain of reports, since a cluster whose experiments are over may have no owner.
A seal that was drafted before the key `rollback` could still commit after it, and so behind that walk. Such a step is now dropped.

## Apps that stopped in order

Stop the apps, stop the servers, put snapshots back, start everything: that is the usual order, and it left no witness, since a closed stream leaves no spool.
Keeping the spool would have its neighbours adopt it at once. So a stream leaves a note of its last Ack, and the next process says it as a courier (`node/spool/last_answer.py`).
That is one more connection for each machine and cluster at a restart. `status` also blamed "the logs" for a block that was held for a witness. It now names the nodes.

## What it costs, and what is left

- Any new owner holds a block that had ended before its log did, until one node says Hello. Live nodes do so within the wait for newborn nodes, so this shows only if all are dead.
- If no node, spool or note returns, as when every pod spooled to its own disk, nothing can tell. A dead process's spool knows the Acks only up to its last record. Nodes of 0.7.0 or earlier are no witnesses.
- Between the start and the first witness, a new node can get a grant for a run that had been halted. Holding grants would put every fleet on control after each ordinary restart.
- A revocation is still undone. `status` says to repeat it.
- The servers' token is the key of the signatures. Across a change of it, a team's node shows nothing, and no node can date its Ack.

## What went wrong on the way

The hold first waited for any stream that was born before the log's end. One that joined only afterwards never counted as returning, and its batches were held back until blocks sealed, so none did.
The simulation's seed 382 showed it. The hold now waits only for the streams that the log had.

## Tests

`tests/backup/test_rollback.py` in the simulation, with its healthy twins: a restart from current disks, a hole in a live or dead spool, an old node, a node of another opening, and a team's node that lies.
`tests/backup/test_older_folders.py` runs three real servers. The test of the held block passed at first with the hold taken out, because its cut of the network named no node. It now checks that none is connected, and fails without the hold.
