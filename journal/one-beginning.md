# One beginning for four repairs

## Problem

A restore, a rebuild, `give-up` and a rollback each worked out their own revisions, horizons and losses, and model testers broke each in turn.
Each fix came with one example, and the simulation ran repairs only in a few fixed orders.

## Decision

`beginning` in `server/catalog/new_history.py` takes the evidence, and gives all four their revisions, horizons and leases. It asserts its rules, so every test of a repair checks them.
Which blocks are lost still comes from each repair, since only a shard's own log can say where they begin.

`--repairs` in the simulation draws sequences of repairs, and judges them by what nodes, readers and the operator were told. It was written beside the fixes, and not before them.
Its first dozen seeds found [two](bugs/rebuild-misses-a-last-seal.md) [bugs](bugs/lossy-rebuild-skips-a-shard.md) that no tester had.

## Where a rollback's loss ends

| Option | Outcome |
|---|---|
| The end of the run, which needs no clock | Built first. After an ordinary rollback it also lost the lease that follows the halt, whose seals show what cut-off nodes ran. |
| **The latest of fleet time, the wall clock and the witness's last answer** | Chosen. It ends too soon only if that wall clock is behind too, and the witness stopped early. |

## Nodes that `give-up` forgets

| Option | Outcome |
|---|---|
| Lose every block for a lease, as a restore does | Not built. It throws away 15 minutes of a sound cluster. |
| Keep the checkpoint's roster | Not enough. In the reported case there was no checkpoint yet. |
| **Work out the roster from the steps that are left, and let one entry stand for the rest** | Chosen. The entry is made of the records for a clone, so the ledger's format is unchanged. |

## Seals with no step

A rebuild cannot tell a commit that a crash cut short from one whose step was lost later, if a step and its seals are stored side by side.
Refusing both would send sound installs to `--accept-loss`. Publishing a seal only after its receipt would change every reader.
So a commit with seals stores them after its steps, which costs it one more round of syncs. That was not timed.

## Revocations

Revoking every credential after a rollback is safe, but stops each node and operator, mostly for nothing. A list in each Ack does not fit: nodes of 0.8.0 read a
signature of at most 32 bytes from their notes, and 28 are taken. So the last four are an XOR of marks, which tells two or three endings exactly, and nothing if there is other noise.
A whole fix needs a list that nodes keep, or a record outside the servers. Ending a rotated admin leaves none, so `init` now gives tokens to an install that has no admin.

An emptied install could always replace its first node token, but running nodes come back with that one. So it goes by what the install's folder shows.

## New fields

In the key `rollback`, `reached_us` is where its loss ends, and `ranks_before` keeps a rollback's steps ahead of the lost ones in a bucket, even if fleet time was behind. `unserved` in the JSON of `give-up` names what a store may yet bring back.
