# Summaries: no server needs every seal

## The problem

Any server must answer `blocks` and `results` for any cluster, and never with a stale or wrong answer. The seals lie on one
backward-linked chain for each shard. At tenfold there are 4 million, of about 7 kB each. A server's disk may be empty, rolled back or
corrupt when it starts.

The first design had every server copy every seal into an index on its own disk, and save each analysis panel beside it. It was right,
and quick after a restart. But at tenfold each server held 10.5 GB of index and 2.8 GB of panels, took 18 minutes to rebuild the index,
and needed 300 CPU-s for a first `results` from an empty disk with just one experiment. Half of its code asked how far a local file
could be trusted: checksums, cursors, generations, marks, and an overflow in memory for a full disk.

## Options

`benchmarks/reports.py --rebuild`: one experiment of 400 clusters by 1,008 blocks. A new process with an empty disk reads from a peer
over TLS. The machine was shared, at a load of 13 to 55, so compare the CPU column.

| Option | First `results`, CPU-s | Stored once | Outcome |
|---|---|---|---|
| An index on each server (59b281b) | 301, as recorded then | 1.3 GB on every server | Before. |
| Follow only what is asked for, from the seals | 67 to 80 | Nothing | This is the chosen design with no summary yet. A link holds all ten experiments' seals, so tenfold would fetch 28 GB. |
| A summary for each shard | 11.9 to 12.8 | 366 MB | Lost. |
| **Summaries across clusters, by one publisher** (ecb470d) | 6.9 to 8.0 | 236 MB | Chosen. |

The third row is the chosen code with `MAX_REPORTS = 999` and one chain at a time, which gives chunks of about one cluster each. So it has
no commit of its own. It is that option at its best: a shard's owner would write many small summaries, not one for two weeks. It loses
because histograms are most of a seal, and only a writer that sees all clusters can merge them. It would also have put analysis on the write path.

## What made it simple

**The publisher is only an accelerator.** A reader takes the heads and the summaries' key in one transaction, and follows the chains for
the rest itself. So nothing waits for the publisher, a seal is readable as soon as it is committed, and two publishers do no harm.

**One cursor for each shard, not one for each experiment.** A publisher for each experiment was the first idea. But a late note can come
at any time, so a finished experiment's reader would have had to walk every later link for ever. And ten publishers would each decode
the same links.

**Summaries are segments.** They are replicated, repaired and checked by digest like any other, so the question of trusting a local file
is gone, with its 21 damage tests.

**Merging is exact.** A pair's histograms are scaled before they are added, so their sums depended on the order, and servers could differ
in the last bit. Scaled counts are now rounded to 1,024ths. That also lets a panel take in the newest seals for one answer and give them
back, so it never has to know where a later chunk will end.

A chain is found backwards and taken in forwards, so a failure leaves a prefix. A pair that straddles two chunks costs one more fetch of
its first seal. Storing those histograms in the index instead would have written about 5 GB at tenfold that is read once.

## At tenfold

`python benchmarks/reports.py --experiments 10`: 4,032,000 seals, published block by block, at a load of 20 to 55.

| | Before | Now |
|---|---|---|
| First `results` on an empty disk | 18 minutes, and then 121 s | 8.1, 9.7 and 9.6 s |
| Another experiment's first `results` | | 2.8 to 5.7 s |
| Memory after all ten, and a listing | not run | 1.3 GB at its peak |
| On disk | 13 GB on every server | 2.0 GB, in three copies |
| Following one block | 0.94 s on every server, and the panels | 1.7 CPU-s on one server |
| A page of 1,000 blocks | 0.13 s | 1.3 s for the first, and then 0.09 s |

The first `results` is a worst case: it meets a whole block of 4,000 seals that is not summarized yet, which lasts some ten seconds in
every twenty minutes. With one experiment it split into 3 s for those seals, 2.4 s for the chunks and 2.6 s for the analysis.

## The steady cost

Two installs of three servers ran side by side, with 40 clusters in 20-minute blocks and little traffic. In one, the publisher, the harm
watch and the announcer never started. Over three minutes it used 0.0066, 0.0068 and 0.0058 of a core less, etcd included. That is all
polling: a block's 40 seals take 20 ms. The announcer used to analyze whenever any seal came, and now does once a pair is sealed
everywhere. The harm watch takes a sealed block's totals from its line, and fetches the seal only for a limit, in its last minute.

On three real servers with 2 s blocks, every server showed each of 1,440 seals at most 0.33 s after it was made, polled every 0.15 s, and
4.3 s after its block's end.

## Wrong guesses

- That the new code would be much smaller. The index, the panel files, the model and the panels had 784 lines, and the follower, the
  reader, the summaries and `log/reports.py` have about 760. The panel grew by 100, to be made of parts. What went is state, not lines.
- That every link holds a report. Links that carry only totals by the minute were added meanwhile. They counted for nothing, so on an
  install with no experiment they would have piled up unsummarized for ever.
- A first benchmark repeated 61 seals, and its summaries compressed to a fifth of their real size.

## Open

- Memory grows with the experiment that is being analyzed, by about 2 kB a seal at the peak. So 2 GB holds up to some 700,000 seals in one
  experiment, not at every size.
- A backup leaves summaries out, so a tenfold restore or upgrade spends 11 to 30 minutes before its first `results`.
- A summary whose every copy is lost fails its reads, as a lost seal does. Only a restore makes it again.
- Rosters are still stored in every seal. Readers no longer fetch them, except for one block's story.
