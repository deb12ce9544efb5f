# Three regions at 400 million a second

## The load

27 servers of four cores, in three regions of three zones, with homes. 30,000 streams each stand for a machine's relay with eight processes.
They send 400 million measurements a second for 600 clusters. The target leaves three things open.

| Question | Chosen | Why |
|---|---|---|
| How many clusters does each of the 100 experiments cover? | All 600 | It is the hardest reading: 100 stamps in each batch, and 60,000 seals at a block's end. |
| Where is the cluster with a quarter of the load? | In the first region, with fewer neighbours, so that the regions are even | They have as many servers each. Both faults hit that region. |
| How long is a block? | Five minutes | Nodes speak as seldom as with twenty. The last block then seals soon enough to check every total in real seals. |

A short `keep_raw` saves no disk here, since a running block keeps its log. So the load lasts under three minutes.

## The question for separate machines

One machine of 32 cores could not drive even 100 million a second. So it cannot tell us:

1. Do 108 cores take the load, and at what cost?
2. When a zone goes, can the six servers left in its region replay its shards within 15 s, while they take half as much again?
3. After a cut of a minute, does the region catch up without harm to the others?
4. Does a halt reach 30,000 streams within a second meanwhile?

A third of the install would answer the second, but not what 27 watches, 60,000 seals and one etcd cost. So we need the 27 servers.
With 100 experiments a sender costs up to 0.17 CPU-seconds a million, or 68 cores before its network. One that is starved never recovers, so they get 144.

Two runs of that shape on 32 quiet cores, at 10 million a second, had not given their totals when our limit of 320 s ended them.
After the load their servers still used 10 to 20 cores, which is more than we expected.

## What the machines showed

[The figures](../docs/benchmarks.md#at-400-million-a-second) are a miss in all but exactness, and in halts with ten experiments a cluster. We had expected CPU to be the limit, and with ten the servers were half idle.

| Find | Evidence | Now |
|---|---|---|
| `status` got its server taken for dead. | In A, whichever server we asked was found dead about every ten seconds. Its disk forecast worked out each experiment's precisions for each shard. | Once for each experiment: 0.72 s became 0.09 to 0.14 s. In C no server was found dead, but C also had a tenth of the overlap. |
| Writes to the catalog starve commits. | In B the rate fell to between 19 and 230 million for the first 50 s, while etcd was busy and owners were not. The farthest region took nothing on 182 shards for 45 s. That is when 100 watches store their first grave levels. | They take turns. **That is not enough:** see below. |
| Ingest all but stops after a halt. | In C it fell from about 400 million to 32 and 23 million for 5 s, and was slow for 5 to 10 s more. In the last run, etcd timed out then. | Not traced. |
| A new experiment's watch reads the tail of every shard's log, for earlier totals. | Readers' profiles in A. A tail has up to 12 MB of raw batches, and crosses regions despite homes. | Not changed. |
| With 100 experiments a cluster, an owner is full. | In A, first owners ran at 0.85 of a core beside idle second ones, since the load model ignores experiments and moves wait out a block's end. The watches' questions took 10% of owners' samples, and grants 5%. | Not changed. |

### The catalog's one key

A commit compares [the catalog's key](catalog-key.md). From a far region its retry needs about half a second with no write. We inferred the starvation from the code and the timing, and did not count failed compares.

| Option | Verdict |
|---|---|
| A second key, which only writes that change a block's plan would move | The real cure. But servers of 0.5.0 would not write it, so it needs a gate for upgrades, and changes to restore and rebuild. Not built. |
| Write only when the catalog has been still | Short leases move it so often that levels might never be stored. Not built. |
| Turns among the experiments that still lack levels | Its test failed: each write moves the next experiment to the front. |
| Turns by name, 1.5 s apart | Chosen, as the smallest. The last of 100 gets its thresholds 144 s later. |

By itself, that raised the mean from 5 to 45 s from about 130 to 360 million a second. But the writes now last for 150 s, and the backlog that the halts left never cleared under load.
The median wait was 2 s in the first region, which had the busiest etcd member, 13 s at 70 ms from it, and 54 s at 140 ms. So distance from etcd decides, and the second key is the next thing to try.

### What is still open

Question 2 is. C was meant to lose a zone, and we failed to cause the fault in time. A last run, at 200 million a second with ten experiments and both faults, was ended
before its zone was lost, when our time on the machines ran out. It left no waits or totals. The runs took about 265 core-hours.
