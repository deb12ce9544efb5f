# One agent for a whole Valkey cluster

## The problem

An agent drove one server at one address. On Kubernetes a cluster's servers change address at each restart, and resharding adds servers
that have no agent. A server with no agent is unknown to the ledger, so it excluded nothing while it ran the wrong arm.

## Options

None of the losers was built. The memory figures are from the running agent: 57 MB for it, with two servers or four, and 38 MB for its watchdog.

| Option | Why not |
|---|---|
| Treat the deployment as one cache, and merge its servers' readings | A server joins on control while the rest are on treatment, and each has its own file, debt and restarts. All of that logic would be written again for sets. |
| A supervisor that starts an agent and a watchdog for each server | About 95 MB a server, or 2.8 GB for thirty. |
| One process, with the existing driver and a stream for each server, and one watchdog for all | Chosen. The rules for one cache stay as they are. |

## What the first design missed

We first meant to mark each server unconfirmed while the topology was unknown. That fails before any server is known: with a wrong seed
or password, the ledger would know of no cache, every block would count, and the verdict would be `no_difference`. So the deployment is itself a
cache in the ledger, one that serves nothing, and says so only while it knows every server. That also holds its watermark back until a new
server's stream has registered, so no seal can race a join.

A machine that is gone times out, where a stopped process refuses. The rule for one cache excludes until an operator retires it. Here the
deployment's own verdict (`fail` with no slots, or `s_down` on a replica) retires it. We stop driving it then, because its address may be given to
another deployment's server. For the same reason, an answer from a remembered address counts only if it shares a node id with the last answer.

## Cost

`python benchmarks/valkey_cluster.py --servers N`, one run each on a busy machine. We first read every server each 100 ms, as for one cache, and 60 servers
filled a core. A vouch rests on the server's count of writes and not on how often it is read, and a flip wakes the driver anyway. So a deployment is read
each 500 ms, and the limit is 128 servers, where we had guessed 256.

| Servers | Cores at 100 ms | At 500 ms | Memory, with the watchdog | A flip reaches all | Excluded in a block | `create --check --caches` |
|---|---|---|---|---|---|---|
| 6 | 0.12 | 0.04 | 102 MB | 0.01 s | 0.13 s | 0.5 s |
| 60 | 1.06 | 0.28 | 114 MB | 0.17 s | 0.36 s | 0.8 s |
| 128 | | 0.55 | 128 MB | 0.30 s | 0.61 s | 0.9 s |

## What is left

A primary on the wrong side of a Sentinel partition can serve the clients that are cut off with it. It is retired all the same. It keeps
the arm that it had, and its debt is paid when it rejoins.
