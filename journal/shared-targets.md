# One agent for a target that clusters share

*This feature was taken out before it was released. [The choice of a base](choice-of-base.md) says why, and how to bring it back.*

**The problem.** A pool of three clusters took a new user three tries. One agent in one cluster left the others with nothing that applied the
setting. Three agents under the default coin undid each other. Three under the fleet's coin worked, and no page said so.

| Option | Why not, or why |
|---|---|
| A driver for each cluster, in one process | That is the third try. A pause of one cluster looks to the others like a rollback by hand, and each has a watchdog. |
| A target that the ledger knows to span clusters | Seals, halts and audits are all by cluster, and each would need to ask another shard. |
| **One driver and one observer, with a stream in each cluster** | Clusters that flip together have the same stamps, so one vouch is true in all. No ledger changes. |

The driver follows the strictest of the clusters' grants (`agent/shared/grants.py`). A death goes to one cluster, or one crash would count 40 times.

## How `create` knows

Storing the target in the catalog would let a node's token write there, and would need its own restore and retirement. The ledger already keeps each
target's latest state until it is retired, so the pattern rides in that. `create` reads it from the reports that it already gathers for the disk
forecast. If those do not come in time, or the agent starts after `create`, the agent sees that the arms differ and holds the target on control.

## Two agents of one target

A Valkey has a run id, so `create --check` is sure, and fails. Two commands that are the same, in one folder of one host, may still differ by
their environment, and an `instance` such as a process id repeats between containers. So those get a warning.

## What a newcomer found

- A cluster that appeared after `create` had twenty times the latency under treatment, and the run shipped. The agent now holds an experiment on control
  while a matching cluster with traffic is not in it. It learns of that traffic within about 20 s.
- The agent could not start a second time, since it took a stream's last answer for a cluster's folder. No test had restarted it with the same folder after an answer.
- A `RELOAD` of PgBouncer undid the recipe's `SET`, which looks like a rollback by hand. The recipe now writes a file.

## What stays

- The agent learns of a new cluster within two seconds. Until then, that cluster's rows need no vouch of it.
