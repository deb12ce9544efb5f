# When a vanished node leaves the roster

## The problem

A node that died with its disk stayed on the roster for a fixed 24 hours. It was named missing in every block until then, in later
experiments too, so two deploys made a fleet look 57% lost. The same constant overrode a `missing_after` of three days.

## Options

| A silent stream is gone | Outcome |
|---|---|
| As soon as a seal names it missing | Not built. A node that is only cut off goes on confirming arms until its lease ends, and a seal would deny that it exists. Another experiment on the cluster may also wait longer. |
| After the longest `missing_after` | Not built, for the first of those reasons. |
| After both that and its last grant | Chosen. With the defaults it is 30 minutes, so a death is named in two or three 20-minute blocks. |

A grant can be pushed after the last batch was heard, so the lease runs from the end of the stream's last connection, where the owner saw one.
With no experiment on the cluster the default `missing_after` applies, so that the next experiment does not inherit the dead.

A stream that returns owes its unsealed blocks again. They used to name it missing for its whole absence even when it had then delivered all of it.
That span is now taken back.

## After a restore

Nodes that outlived the servers sent their spools into blocks that would never seal, and were acknowledged. Those blocks now count as closed,
so the answer is `late`. The first version closed them all, and they reach a lease past the restore. So for 15 minutes even a new node's `flush()`
returned False, for requests that no experiment had touched. The closed time now ends at the restore. After it, only a stamp that still
confirms a lost block is late, and so is one of an experiment that only the lost history knew.

## After nodes began to speak rarely

A stream is gone only once its last grant has run out, and an owner knows that from when the connection ended. A new owner did not know, and took
silence in the log as proof. That held while every node sent a batch each second. Once a node could renew its grant between batches, seed 1580 marked one gone just after
a split, while it still confirmed an arm. It was the only failure in 2,400 seeds. A new owner now counts every connection as having ended when it took over.
