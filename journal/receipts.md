# A halt is confirmed by receipts

## Problem

`halt` succeeded when its lists of suspects were empty, and a node left those on evidence of something else: [a late batch](bugs/halt-trusts-a-late-batch.md),
a long silence, or a restore.

## The rule

Whoever may apply treatment owes control. Only its own receipt, the proven end of its process, or an operator clears that. A lease's end clears it too for a node that
only hands out arms.

| Where the receipt goes | Outcome |
|---|---|
| A message of its own, which the owner keeps in memory | An older door would end the connection on an unknown tag, and a new owner would have no record. |
| The grant's revision, in each batch | A door tells of a halt with no revision, and a partial halt has none yet. Nor does a revision say that a change has finished. |
| `NodeReport.halts`, the names | Chosen. The roster keeps each stream's latest report, so there is no new record or format. An older server skips the field. |

A node repeats the name in each batch while its grant lists the halted experiment, which is at most a lease. It leaves out one for which its callback has a duty, or
whose last arm a forked child may still have. It cuts no batch for the purpose, since a whole fleet would then speak at once. So `halt` waits up to 14 s, as before.

Nodes that start after a halt would always have a receipt outstanding. So an owner notes the ledger's time when its grants begin to tell of the halt. A stream that is
born later has had no other grant, and owes nothing. A new owner notes its own time, and so asks more of them.

A target's receipt is its pending restore, which outlives its agents as a name in a stream's report would not. That holds [each server that was left](bugs/halt-forgets-a-target.md),
lasts until [a change has finished](bugs/old-reading-taken-for-a-finished-change.md), and says [when a successor has taken a setting over](bugs/halt-blamed-for-its-successor.md).

**The cost.** A node of 0.6.0 obeys and sends no receipt, so `halt` exits with 1 until its lease ends. So it does for a cluster whose owner is of 0.6.0. A dead
node is named until it leaves the roster, and one with `on_flip` until its spool is delivered or it is marked. A `halt` that a server of 0.6.0 answers can still be wrong
for the clusters that such servers own.

## The rest, with no new format

A field that changes no seal needs no format, since an older owner only drops it. Those that do change one are in [format 6](format-6.md). None of this table is built.

| Need | Shape |
|---|---|
| A target's receipt follows a finished change | Agents send `halts` already. The driver leaves out a name until a write of control has ended and every instance has been read since. `_owes_receipt` then covers every agent, and `Replaced` goes. |
| A callback that applied treatment, and was cut off before it reported its duty | The owner gives each stream in `Callbacks.live` a duty as it opens an experiment's first block. Only a report with `NodeReport.revision` at least that of the `Open` removes it. |
| The webhook tells what is owed | It reads the same exposures. |
| Experiments that are newer than a backup | The restore stores the longest lease that is allowed for, and `status` warns until it ends. |
| A node that no seal knew | Nothing can change a seal. The late note already names it. |
