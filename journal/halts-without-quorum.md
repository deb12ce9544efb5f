# A halt needs no quorum

## Problem

We killed two of three servers and ran `halt`. It failed, and five seconds later the node was still on confirmed treatment, where it would stay
for its lease. An outage is when somebody most wants to stop, and control is always safe, so nothing about stopping needs agreement.

## What we chose

A server acts first and commits second, on every halt, so the path for outages is the one that runs every day.

| Question | Options | Choice |
|---|---|---|
| How does a node that was turned away hear? | A grant with a made-up revision; keeping nodes connected; a field in the refusal | The refusal. A cut-off server cannot know a revision that is high enough, and a higher one would block real grants. Keeping nodes would hold them from the majority. |
| What if the majority grants again? | Trust revisions; let the node remember | The node remembers, for as long as its grants list the experiment. It ignores names that it has no grant for, so a misspelt halt harms no later experiment. |
| How do workers hear? | A call from their server; its file | The file, since a call needs the list of members, which comes from etcd. Workers now have a socket to their server, which carries it. |
| When is the halt dated? | When asked; when committed | When committed. The date bounds the leases, and a majority may have extended them in between. |
| Which status is partial? | 202; 503 | 503. `curl -f` and older commands take 202 for success, and on 503 they try the next server, which is just right. |

Re-sending the last grant with its halt flag set would have restarted the other experiments' leases on the node, since those run from a
grant's arrival. So the link shortens them by the grant's age.

## What we had missed

We thought that saving the credentials' hashes was enough for a restart. But a launcher does not start its server until etcd confirms that
the machine was not removed, because one heartbeat would bring a removed server back. So while it waits, it now runs the same server
with a metadata store that always fails, and only the routes for experiments.

We also first put the news only in the refusal of a server that is cut off. A shard that has stopped for a fault refuses nodes too, so it is now
added to every refusal that says `unavailable`.

## Measured

`python benchmarks/halting.py`, one run, 40 nodes on a shared machine: every node was on control 3.3 s after the command began, with two
servers killed and also with two paused. Part of that is the server's try to read the latest credentials. We kept that try, so that
a revoked token halts nothing while etcd works.

## During an election

The independent check killed the server that led etcd, and halted 50 ms later. Nodes of the server that took the halt stayed on treatment for 1.0 s, which was
that try's timeout, and nodes of the other for up to 1.9 s, since it learned only from the commit. A token that the server's copy knows now waits 0.2 s for the latest
credentials, and the halt is passed to the other servers. We first passed on only a halt whose commit was slow, which took the worst of nine trials to 0.36 s. But with a
follower paused the commit is quick, and a server that was watching that member heard after 1.5 s. Now every halt is passed on, and a server that sees it committed writes nothing.

## Left open

In an install that was made for a restore, a server process that crashes during an outage, while its launcher lives, waits for etcd before it
listens. Restarting the launcher gets round that.
