# What a real fleet costs the servers, and why the work stopped

## Problem

[Changes that saved 14% with the bulk sender](fixed-costs.md) did not show with 3,000 real nodes, which cost 0.145 CPU-seconds per million. The goal is 0.085, which is 170 ms of CPU a second, and the floor is 72 ms.
**The goal is still missed, and nothing on this page lowered the cost.** [Benchmarks](../docs/benchmarks.md#cost-when-nothing-fails) has the figures.

## Why the gains did not show

We had blamed the autoscaler, and the manual said that this load has no deploy. Both were wrong. The autoscaler changed nothing in 213 s.
But `switchback fleet` begins as a deploy does, and replaced 376 nodes in that time. A join or a close gets the next tick, so the odd ticks that speaking together had emptied are used again.

These ran side by side, once, with 3,000 real nodes at a tenth of the rate, on a shared machine at a load of 40 to 70. Figures are ms of CPU a second.

| | Commits a second | All | Owners | etcd | Main | Doors | Readers | Launchers |
|---|---|---|---|---|---|---|---|---|
| With the deploy | 3.5 | 246 | 67 | 62 | 55 | 45 | 9 | 8 |
| `--steady` | 2.6 | 218 | 61 | 59 | 46 | 37 | 8 | 8 |
| With the deploy, at half the rate, in an earlier run | | 294 | 84 | 72 | 64 | 55 | 9 | 9 |

So a fifth of that run's rows still costs five sixths as much. And a steady fleet made 2.6 commits a second, where three owners need 1.5. A trace of each commit showed two causes.

- On that busy machine, 12% of the batches missed their round, and needed the odd tick.
- A checkpoint that falls due is written at the next tick, even if nothing else is. That was 3 of 30 commits.

## Where the time goes

This is the run at half the rate. By `perf`, the interpreter has 44% of all, etcd 23%, our processes' kernel 14%, TLS 6%, libc 5%, the event loop 3%, msgspec 2%, and zstd and the fold 2%.
The rest is from a sampler of Python's stacks, so it is rough.

| Part | ms | What would lower it, and what was tried |
|---|---|---|
| etcd | 72 | 41 is there with no node at all, for heartbeats, their confirmation and the launchers' notes. gRPC would save about 15, [by the cost of single calls](fixed-costs.md#problem). One key for each owner saved 2% of all. |
| Owners: checking and folding 300 batches a second | 26 | 7 is unpacking, which is floor. No other function has over 3. [Cython gained nothing](what-a-server-costs.md#what-failed). |
| Owners: the rest of each shard's step, and answers | 18 | Fewer steps |
| Owners: storing, etcd, feeds, the watch and the event loop | 40 | Fewer commits, or one owner, which saves 10% and makes a lost server stop every cluster |
| Doors: reading and answering nodes | 24 | Half as many batches, which doubles what a vanished machine loses |
| Doors: feeds, handshakes and rounds | 31 | One door, which saves 8 and doubles what a paused one holds |
| Main processes: idling; the first scrub; copies and the rest | 21; 4; 39 | Fewer commits. A later first scrub would only leave the window of the measurement, so we left it. |
| Readers and launchers | 18 | |

## What was tried

| Option | Outcome |
|---|---|
| A checkpoint that is merely cheap waits for a step with a message. | None of 70 commits was then for a checkpoint alone. A steady fleet made 2.45 commits a second, for 2.64 and 2.90, and its CPU showed no gain: 227 ms for 218, in runs at different times. We expect 2% at most, and less in a deploy. Two long storms of the simulation then failed, one at least by its time limit on a busy machine. They were not traced, so it is not in the product. |
| Joins and closes wait for the even tick. | Not built. It would save at most the deploy's 28 ms, less its handshakes. But a join would take over 2 s, which is the goal for it. |
| Late batches wait for the even tick. | Not built. They would wait 2 s, and a node suspects its server after 1.4. |

**What stands in the way:** idle servers take 78 ms, which is more than the floor of the whole job and 46% of the goal. The price of confirming etcd's answers is in that.
The rest is spread over code that runs a few times a second, or once a batch. Each known step of over 5% makes a fault or a wait worse.

## The last measurements

Each had a machine of its own. The cost with real nodes, JetStream, the kill, `analyze`, `plan`, the pages, scraping and OTLP in JSON are at 3ad8e00f. The runs with exact values are at ce093826, and the others are at 48755352.

### JetStream

Switchback costs what it did in this benchmark at 4c6a9274, 0.17. JetStream with one stream fell from 0.229 to 0.187, so our share rose from 75% to about 90%.
It is sent the same batches at the same times, so it probably gains from speaking together too. That was not measured apart. Half would be 0.094, which the parts above rule out.

Three earlier runs, at 48755352, gave 0.216, 0.220 and 0.216 for Switchback, 0.166, 0.171 and 0.168 for one stream, and 0.26 for one a cluster. The host kept the cores waiting 325 s then, and 3 s in the runs that count.
The systems run one after another, so a host that is busy for a part of the run favours one of them. We cannot tell from those figures which part it was.

### The interfaces

| What | Outcome | What remains |
|---|---|---|
| `export` | 4.0 million rows a second, for 3.5 | Parquet's writer is [45% of it](what-a-server-costs.md#the-interfaces). It was not profiled again. |
| `plan` on 768 rows | 2.5 to 3.3 s, for 4.6 to 7.2. It now needs `--settles-within` for so short a history, so that is other work. | The large file takes 10 s, for 7 to 8, on four cores in place of six. Neither was profiled. |
| OTLP in JSON | It still fills a core at 50,000 series a second, where protobuf takes half. | Nothing was tried in these runs. |
| An analysis | 0.8 kB for each seal, for 1 to 2 | 0.44 kB of it is there once the seals are merged. |
| `audit` and `export` of 40,000 seals | 12 to 16 s and 15 to 16 s, for 10 and 12 at 6f5b4c7d | The host kept the cores waiting 138 s in that run. A regression is not ruled out. |

Two benchmarks had fallen behind the product, and nobody had run them. `interfaces` gave `analyze` no block length. In `series`, 100 pages had one start and the same values, so the agent took them for one process
under 100 names, and counted one. **It used a whole core meanwhile,** against 11% for 100 distinct pages. That was not profiled.
