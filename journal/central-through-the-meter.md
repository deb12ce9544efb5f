# A central store goes through the meter of any source

## Problem

The reader of a central store had counters and gauges of its own. So each rule that scraping had gained was missing there. Testers found
nine faults in a day: 26 crashes in washouts shipped, a gauge of 15 read as 60, errors in an overflow series were unseen, a ratio of 5 read
as 4.44, and dips of two requests were named as 80 million lost. One live probe sealed a late cluster's blocks empty.

## Options

| Option | Why not, or why |
|---|---|
| Mend each fault in the store's own code | Nine copies of rules, and the next rule would be missed again. |
| A stream for each process | Thousands of streams, each with a socket and a spool |
| **A `Meter` for each process, and one stream** | Stored samples are put together into the pages that were scraped. The store's own counters and gauges are deleted. |

With one stream, a span with no count is the whole cluster's loss. So each gets a count from its process's pace, and a death is sent
as a death of a named process. A ratio of two jobs is now refused, as it is for two scraped sources. Spreading both sides over one time was not tried.

It costs more. `python -m benchmarks.central --seconds 80`, with 100,000 series of histograms, took 36% of a core and 436 MB, where it took 21% and 388 MB.
That is one run of each, on different days, at a load of 20 to 40. Every total of 9,969,055 requests was right. Counters were not measured again.

## Late, or gone

The newest sample of any series used to move the watermark. Now each measured process holds it until there is evidence of its end.

| Evidence | Finding |
|---|---|
| Any live series of the cluster | That was the loss. |
| Any live measured series | It still loses a late job, or a late shard of Prometheus. |
| A staleness marker alone | Exact, but pushed and imported series have none, and each deploy would hold blocks up for `missing_after`. |
| **A marker, or live samples under the same labels but for `instance` and `pod`** | What is left is scrapers that share a job and have no label of their own. |

Tried on Prometheus 2.42 and VictoriaMetrics 1.79, scraping every second: 12 s after a target left the list, an instant query of `up` lacked it in both.
Prometheus left the marker out of a range, and VictoriaMetrics gave it as NaN. An imported `up` that simply stopped was still in VictoriaMetrics'
answer 100 s later, with `step=5m`. So the instant query is what is used. Partial answers were not tried on a real cluster of either.

## Deaths and deploys

A pod that is being deployed over stops listening while it is still listed, so its `up` is 0. Taking each 0 for a death would make every
deploy a row of deaths. A deploy starts the replacement first, and a crash cannot, so the order decides. A process that leaves with its `up` at 1
has the same samples whether it was deployed over or evicted. Those stay vanishings, which are now tested in washouts too if they are replaced.

## Wrong guesses

- **A process's last sample ends what it vouches for.** Its end is known only a wait later, and meanwhile its successor's renamed numerator read as 0. It now vouches for no name once it has missed a scrape.
- **Stopping the agent named only the time since its last reading.** It named all the time since its start, in every open block. The suite for all sources showed that on its first run.
- **One missed sample of a series with no `up` is an absence.** That excluded the interval in which one replica took over from another. It takes two.
- **A new histogram could join its process late.** In a new store it waits for its parts, while counters beside it were read, so its first two minutes were lost. Its process now waits with it.
- **A sample is at or before its scrape's time.** The benchmark's pages date their own a few milliseconds later, and now and then exactly then. Those looked absent, and a block was named `uncertain`. A scrape now takes the samples of a quarter interval after it.
