# A stand-in fleet that changes

## The problem

Every long run passed, and then two ordinary rolling deploys withheld a true win. The stand-in had hidden that: its nodes left only
by scale-in, after waiting without limit for every answer, and their spools stayed where another node could deliver them.

## How a node leaves

| Option | For | Against |
|---|---|---|
| A process for each machine, with real signals | Nothing is imitated. | 3,000 interpreters do not fit on one machine, and SIGKILL takes the clients' record with the node. |
| **Packed nodes, which call what the signal calls** | The same code and timeout, at full size. The record outlives the node. | The signal handlers themselves need tests of their own, which the SDK has under each app server. |

Nodes still share one spool folder, and a node's spool is deleted as it leaves. A folder for each node would look more like a disk,
but then a second run could not deliver what a failed run left behind. A vanishing node's spool is deleted while the node still
holds its lock, so that no neighbour can adopt it in between and make the loss disappear.

The default rates are per real day, and not per `--day`. The demo squeezes a day into 64 s, and would otherwise lose two machines and
wait 30 minutes for them. Losses come at even intervals and not at random, so that no short run loses one by chance.

The fault scenarios ask for a steady fleet. Their limits say that a partition loses nothing, which is false of a node that is stopped
during it and loses its disk.

## What "exact" can mean

A dead node does not know what the servers took from it: a batch may be stored with its answer still on the way. So each lost node
reports what it had unanswered, and that is a bound. It is tight. In four runs of 16 million requests, 900 replacements and 15
vanished nodes, the seals were short by 3,598 of 3,598, 2,565 of 2,968, 1,914 of 1,914 and 2,785 of 2,785. A seal that names
nobody gets no allowance for loss.

## The shared database

Its time is 12 ms times the mean `query_cost` of all the traffic. The supervisor adds that up from the cache nodes' reports, so it
follows a flip within half a second, and still no formula knows an arm. A queueing curve would be more lifelike, but with a straight
line half the fleet causes exactly half the harm, so a design can be judged on what it sees and not on how it extrapolates.

The truth is a replay of each cluster with the settings always on. On 8 clusters at 100,000 requests a second, in 32 blocks of 5 s:

| Treatment | Truth | Estimate | Verdict |
|---|---|---|---|
| LFU | -0.478 ms | -0.473 | `better` |
| LFU with `query_cost = 1.3`, matched clusters | +1.326 | -0.487 | `better`, which is wrong |
| The same, with one coin for the fleet | +1.344 | +1.316 | `worse` |
| The same, with the default `mixed` coin | +1.337 | +1.367 | `worse` |

The second row is the fault that the database was built to show: half the traffic is always treated, so the harm is in both arms.

## A run that failed

With 600 nodes and 40 caches of 200 keys in two processes, on a busy machine, the workers could not keep up. They achieved 109,000
of 150,000 requests a second, orderly stops ran out of time, and the verdict was withheld. The likely cause is that the SDK's one
thread shares the interpreter with the load of 300 nodes. With four processes and caches of 1,000 keys, every check passed. So read
the achieved rate first: a fleet that sheds load is testing itself.
