# Hold a process to the names that its kin have

**The problem.** Two faults shipped on every kind of source. A deploy renamed the counter of requests on one of two pods, which had 10% errors under
treatment, and the guardrail was read from the other pod alone. And a gauge left one live pod's page only under treatment, so its mean
was of the other pod, and its sum halved. A name was looked for in the cluster, and never in each process.

## A name that one process lacks

Many clients show a series only once it has counted, and one cluster has apps, exporters and workers. So absence alone is no evidence.

| Option | Why not, or why |
|---|---|
| Every source must have every metric | An app has no cache's hit rate, and an exporter has no latency. |
| Any name that a process of the same job has | A leader's own series, or one pod's burst of errors, would withhold a sound run. |
| Compare the metric's share of requests between the arms | The `recorded` check does, and passed: 53% against 56%. Both arms lack the pod alike. |
| **Kin, and evidence by their pace** | `kin.py` has the two rules. The second counts readings, since one event may add any amount. |

The thresholds, 100 requests and 20 readings, were chosen and not tuned.

Naming the time was not enough. Loss that both arms share is taken to be like the rest, and a renamed label shipped with 43% and 46%
of its values invalid. But a process that cannot make a metric is a part of the fleet that is never seen, as a cluster without the metric is. So
`recorded_everywhere` now judges both. A ratio is also invalid for an interval after a passing doubt, which sound runs have. Its marker
is invalid only for the lasting causes, so no stored field is new.

## A gauge that leaves a page

Over OTLP it was named already. A page has every series, so one that left was taken to have gone. That still holds for one series among several
of a name, for a last value of 0, for Kubernetes' objects, and where another process takes the name up. A name that leaves otherwise is named.
A central store is asked only for what a selector matches, so there the last matching series counts as the name.

At first any recent taking up excused a gauge for good, even its own return. With blocks of 6 s, half of treatment's went unnamed, and a real run
still shipped. Now it is excused only while the taker has it.

## Across agents

Three cases still shipped: an agent beside each pod, a gauge, and a process that renamed every series.

| Option | Why not, or why |
|---|---|
| Send each agent its cluster's kin in the grant | It mends only the first case, and needs the servers to keep what "all once had". |
| Have the ledger name a process that lacks a name | Naming is not enough, as above, and a split cluster's shards see only their own. |
| A name that most processes have | Two replicas have a lag, and their primary has none. |
| Each process's pace since it began | An incident gives the old pods a pace, and every later pod then seems renamed for days. |
| **Seals count who uses or lacks each name, and the analysis judges** | It sees every shard and every earlier block, and the ledger keeps no new state. |

`name_use.py` has what a process says, and `renamed.py` the two rules. The share of processes that lack a name feeds `recorded_everywhere`.
Our first rule needed an earlier block in which all had the name, and missed a rename in the first block.

## A process that never had the name

Those rules withheld two sound runs that 0.8.0 shipped: one with an idle replica, and one with a second service that had no cache, where no process had a job.
In the wanted series, each sends the same bytes as a rename.

| Option | Why not, or why |
|---|---|
| Hold only a process that once had the name | A canary at a new address never had it, and would ship. |
| Withhold only if the cluster's traffic fell too | An autoscaler adds renamed pods just as traffic grows. |
| Compare every name on each page, across agents | Every seal would hold hundreds of names. |
| Compare only processes that have a job | A count of requests that was renamed before the start would ship again. |
| **Read the rest of the page** | A rename leaves the work in another name. `other_counts.py` has the rules. |

An unknown counter that moves is work, so a mistake there withholds. The runtime's own are known by their prefixes.
For processes with no job, `NameUse` gains `also` and `instead`, which are up to 32 hashes each of the unread names that keep step with requests.
Without them, any counter of bytes that both services have would pass for the new name. A page is read again only while its process lacks a name and has
shown no work, or twice in its life if it has no job.

## What stays

- An idle replica still withholds if it lacks a gauge, or has a counter of its own that moves.
  So does a second service with no job that counts each request in a name of its own.
- Across agents, a rare event that is renamed on some processes looks like one that has yet to happen there. So does a rename from before the experiment,
  unless the name counts nearly every request.
- A process at a new address that has no job or service, and none of the experiment's names, looks like an exporter of something else.
- A process that is drained for hours after a restart, and shows its series only once they count, looks renamed. That withholds, and invents nothing.
