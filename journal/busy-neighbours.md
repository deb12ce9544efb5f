# Reading beside a busy experiment

## The problem

`results` for a quiet experiment took 10 s or failed, if the same servers ran one of 120 clusters with blocks of 0.5 s and three of
87 metrics. The target was 2 s. Every read waited for one pass that decoded and digested every experiment's seals, and then for the
one thread that did every analysis.

`benchmarks/quiet_reads.py` runs that load on three real servers, with the wide experiments sealing as fast as `create` allows. That
is 6,000 metrics sealed a second, against 0.1 at Farepath. It times the whole command for two quiet experiments: *apart* has clusters
of its own, and *shared* has all 120 of the busy ones. Someone also asks for each busy experiment's results without pause.

## The options

| Option | Why, or why not |
|---|---|
| Refuse the load, with one limit for the whole install | It is the simplest. But with a third of the load, the quiet reads' 90th percentile was no better. |
| A follower and a chain of summaries for each experiment | A late note can come at any time, so a finished experiment would have to walk every later link. See [summaries](summaries.md). |
| A follower for each experiment, beside the publisher | The publishing server would take in every seal twice, and taking in was already over half of its core. |
| **Find links by shard, and decode them by experiment** | Chosen. A read follows only its own clusters' chains, and only peeks at whose each report is. Each experiment has a queue of encoded reports, which is decoded when someone needs it. |
| Analyze in other processes | [Built later](reader-process.md), for the remaining tail. |

The publisher needs every experiment cut at the same cursors, while reads go on draining the queues. So it puts a mark in each queue,
and whoever reaches a mark leaves the cut there. A read uses a mark too, so that `audit` gets heads that lead to exactly its seals.

## What it gave

Three runs each, of about a minute, on a machine with 32 cores. The old release had it alone, and the three loads of the new one ran
side by side. Times are in seconds.

| | Failed | Median | 90th percentile | Worst |
|---|---|---|---|---|
| b56996e, apart | 10 of 39 | 0.3 to 0.4 | 5.6 to 11.7 | 5.6 to 11.8 |
| b56996e, shared | 10 of 40 | 0.3 to 0.5 | 5.3 to 14.4 | 5.3 to 14.4 |
| 49e4da4, apart | 0 of 78 | 0.8 to 1.2 | 1.8 to 2.0 | 2.2 to 3.7 |
| 49e4da4, shared | 0 of 72 | 1.0 to 1.4 | 1.9 to 2.0 | 3.2 to 8.0 |
| 49e4da4, both, with a third of the load | 0 of 162 | 0.8 to 1.2 | 1.7 to 2.6 | 1.7 to 4.4 |
| 49e4da4, both, if the busy ones are read only once | 0 of 184 | 0.5 to 1.0 | 1.5 to 1.8 | 1.8 to 3.2 |

**So no quiet read fails now, but about one in ten still takes over 2 s.** The old medians are low because those servers all but
stopped sealing, and most of their answers came in the first seconds. That collapse was a storm, which [doors](doors.md) ended. With
the new reader and the old data path, a third of the quiet reads still failed, so the gain is not the reader's alone.

| Change | By itself |
|---|---|
| Small analyses have threads of their own | At 22fea3d, 15 of 120 quiet reads failed without it, and 1 of 137 with it. |
| Histograms are merged in batches | A seal of 87 small histograms takes 1.1 ms, not 2.3. Three large ones take 0.14 ms either way. |
| A gap of 2 ms between stretches of taking in | With the batches, the 90th percentile of the request alone fell from 0.9 and 1.3 s to 0.4 and 0.6 s, in one run on a loaded machine. For the whole command, three runs show no gain beyond their noise. |
| The publisher takes in its backlog before it cuts | It spares the work that is done twice after a cut, but three runs show no gain in quiet reads beyond their noise. |
| One look at the heads for a read, and no forecast for the standing | The worst 90th percentile fell from 5.4 s to 2.0 s, but the earlier runs also had to wait for their cores. |
| Python switching threads every 0.3 ms, not 5 | The worst read took 1.9 to 4.5 s, against 2.2 to 8.0 s, with the same medians. That is within the noise, so it is left out. |

## Wrong guesses

- **We first timed only the request for the results,** which met the target: 1.8 s at worst. The command also asks where the
  experiment stands, which asks every shard's owner, and that took 10 s. An owner yielded to its event loop after each shard, and a
  busy owner's turns are long. It now yields after 2,000 streams, and the two requests go side by side. The same slowness made
  `status` call a busy server down, so it now has a state of its own.
- **Stretches of 16 kB with gaps were worse than no gaps.** Each gap hands the interpreter to an analysis for 5 ms, so the busy
  experiments fell behind for good, and a quarter of their reads failed. Stretches of 128 kB keep up.

## What was left

Taking in, analysis and the API shared one interpreter on each server, and this load filled it. A quiet read still waited up to 1.5 s for
such a server's report on its shards. The wide experiments' own reads took up to 9 s, since large analyses take turns, and 3 of 44 failed.
[The reader](reader-process.md) came next.
