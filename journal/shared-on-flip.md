# Two nodes whose `on_flip` drives one setting

## The problem

Two workers had `on_flip` for one cache. One exited and restored control, and the other went on stamping confirmed treatment.
The SDK cannot know whether a callback's setting is shared. A node whose lease ends does the same harm.

## Options

- **Only the last node restores.** If each node drives a cache of its own, all the others are left on treatment for good.
- **Call `on_flip` again every second.** Labels are still wrong for up to a second, and a callback may be costly.
- **Exclude the rest of the block, as for an agent's cache.** Every deploy would then cost treatment blocks only, even where nothing is shared.
- **Always restore, but tell the others first.** Chosen, as it is right whether the setting is shared or not. The others read a mapped
  word at least every 0.1 s on the request path, so a stalled background thread cannot make them miss it.

None of the first three was built.

## Across machines

The word is in the spool folder, so it reaches one machine. With two, one exit left 153 measurements of a three-second block included
under treatment while the cache was on control. We had left that alone for two reasons: each exit of a deploy would unconfirm the cluster
in treatment only, and a node that is cut off can tell nobody.

- **Ask the others before restoring.** Control must not wait for a machine that is cut off, so this is not safe either way.
- **Doubt afterwards.** Chosen. The node reports its restore in a batch, the owner sends the others a new grant, and they apply their arm
  again and say when. The span between is a doubt, as for an agent's cache. A report that comes late still comes before the seal.

An exit in a control block makes the same doubt, so that a deploy is left out of both arms. Each batch says when the node's lease would
end, so the ledger assumes a restore from a node that it no longer hears.

At first the answer rode with the next batch. Two exits then merged into one doubt of 2.5 s, so a node now cuts a batch at once.

The SDK cannot know whether a setting is shared, so it assumes that it is. `shared=False` spares a private one the doubts, and lets its
streams leave the first shard. What is left is a node that exits while cut off and whose spool is never delivered: it is named missing,
and its restore is assumed only at the end of its lease.
