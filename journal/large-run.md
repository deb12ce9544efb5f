# Measuring a run that spans many machines

The scenarios judge a fleet on one machine, where one wall clock is the truth and one process holds every record. Neither holds on a thousand.

## True time

Machines' wall clocks agree within tens of milliseconds, and the target for flip spread is 20 ms.

| Option | Outcome |
|---|---|
| Each machine's wall clock, pinned to its monotonic clock before the step | Not built. Its error is larger than the figure, and unknown. |
| Fleet time, as the nodes know it | Not built. It is the thing being judged. |
| Round trips to one reference clock, outside the servers | Chosen. Each reading carries its own bound. In a rehearsal on one machine (24 nodes in 4 parts, network namespaces), that was 0.3 ms at the median and 0.9 ms at most, on a p99 spread of 7.4 ms. |

A polling thread saw 17.3 ms in that rehearsal, with gaps of 18.3 ms between its looks at p99. So polling mostly measures itself, and both are reported.

## The truth

The demo replays requests in their numbered order. With 750 clients, a cache gets them shuffled over a batch's period, which is longer than a session
lives in the busiest cluster. So each cache node keeps the keys as it served them, and replays those afterwards: 0.69 s a million at full size,
or about 45 s for both policies on the busiest. Shadow caches during the run would have tripled the caches' work instead.
The rehearsal gave a truth of +5.006 points, and an estimate of +5.026 (4.898 to 5.154).

## What would have overloaded something

| Where | Why | Change |
|---|---|---|
| The busiest cache nodes | 750 processes at 20 batches a second make 15,000 TLS messages a second for each. | Quiet nodes gather up to 10 ticks. |
| The same, at start-up | On a starved machine, 750 handshakes at once outlasted the 10 s timeout, began again together, and had not all finished after a minute. | Connecting waits 30 s. |
| Their machines | Cache nodes and hot app nodes were both dealt from machine 0. | Cache nodes are dealt from the last. |
| Machines with 75 nodes in one process | Dealt in turn, each had up to 35 clusters. At 50,000 requests a second, caches included, that took 0.61 of a core, against 0.30 for one cluster. Longer batches gave 0.52. | Clusters fill as few machines as they can. |
| The servers | Every fleet read the schedule once a second, on a new TLS connection. | The large run reads it once. |

A process with one node used 5 to 6% of a core at a few thousand requests a second, and 32 MB of its own. So 3,000 of them need over a hundred cores,
and fewer machines must pack them.

## On real machines

The figures of the last two runs are in [past runs](past-runs.md#the-large-run). Machines were scarce: requests for 91 and for 200 more were refused, and smaller ones were met
in part. So the sizes were 10, 21 and 139, and not 10, 100 and 1,000.

| Run | What went wrong | What changed |
|---|---|---|
| 10 machines, 100,000 a second | Exact, but one-core machines with ten processes shed 8.8%. | Later runs had fewer requests for each core. |
| 21 machines, full load | Flip spread was 23 ms. | It mixed connected nodes (9.5 ms) with those cut off for 40 s (27.5 ms). They are reported apart. |
| The same | Nine steady seals took up to 6.1 s, and one after the power cut 12.5 s. Each shard had been moved for balance just after a block's end. | A shard stays put from 5 s before an end until its seal. In the next run, no steady seal was made later than 1.5 s. |
| 139 machines, both runs | Nodes went 6.1 and 6.4 s between answers at the power cut. | Nothing. In the rehearsal, up to 1 s of that came before the cut, and 2.4 s was a 2-core heir replaying shards while it shook hands. A warm standby is the next thing to try. |
| 139 machines, a process for each node | I had reckoned that machines would be 85% busy. The median was 56%, but the busiest was at 97%, and a fifth of requests got no answer from a cache. Those count as misses in both arms, so the estimate fell to +2.6 against +4.0. | Nothing. The contamination check withheld the verdict, which is what it is for. |
