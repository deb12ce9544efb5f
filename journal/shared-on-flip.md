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

## What is left

The word is in the spool folder, so it reaches one machine. Servers could relay it. But in a rolling deploy each of thousands of exits would
then unconfirm the whole cluster, in treatment only, and a node that was cut off could still tell nobody. For a cache that machines share,
the agent is the one driver, and it reads the setting back.
