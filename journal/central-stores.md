# Measuring from a central store

## Problem

Many teams have their metrics only in one Prometheus. Scraping its `/federate` page worked, but the whole store was one source, so
replacing one pod every 25 s withheld the verdict. The aim was 100,000 series in 40 clusters on under a core.

## Options

Only the last row was built, so the others have no numbers.

| Option | Why not, or why |
|---|---|
| `increase()` for each block | It extrapolates, VictoriaMetrics' reaches back before the window, and neither names what vanished. |
| Remote read | VictoriaMetrics does not serve it. |
| A `Meter` and a stream for each pod | Thousands of streams, and rules for shared addresses and leaps that a store's labels make needless |
| Staleness markers, to know that a series has ended | Prometheus leaves them out of a range, and pushed series have none. |
| Count only samples that are a whole wait old | The simplest. But the harm watch judges rows as they arrive, and would see each suspension two minutes late. |
| **Count samples as they come, and keep the watermark one wait behind the cluster's newest** | One bound from the user explains late samples, vanishings and outages. Each reading fetches about nine samples of a series, to use one. |

## Numbers

`python -m benchmarks.central --seconds 80`, with Prometheus 2.42 scraping 1,000 pods every 15 s, in clusters of uneven size, at 200,000
requests a second. One run of each, on a machine with a load of 30 to 50. Every block's count and sum was right.

| 100,000 series of | Agent | Memory |
|---|---|---|
| Counters | 29% of a core | 436 MB |
| Classic histograms | 21% | 388 MB |
| Counters, all in one cluster | 22% | 652 MB |

Labels are parsed once, and found again by their bytes. What that gains by itself was not measured.

## What the stores do

| Matter | Finding | From | So |
|---|---|---|---|
| A range's start | Prometheus 2 includes it, and 3 does not. | Its migration guide | Ask for more, and drop what has been taken. Prometheus 3 was not to be had for a test. |
| `le` | Prometheus 3 stores `1` as `1.0`. | The same | Edges are numbers. |
| Dots in names | Prometheus 3 may keep them. | The same | Names match either way. Labels are spelt as the store lists them. |
| Errors | 400 and 422 are refusals, and 503 is a timeout. `warnings` come with whatever data was collected. | Its API page | Any warning voids the answer. `infos` do not. |
| Native histograms | Each bucket comes with its edges. | The same | `Point.minus` already follows buckets that merge. |
| Partial answers | VictoriaMetrics' cluster marks them `isPartial`, and takes `deny_partial_response=1`. | Its manual | Both are used, and `nocache=1`. |
| Staleness | VictoriaMetrics 1.79 gives a marker as `"NaN"`. | Tried | A NaN is no sample. |
| `-search.latencyOffset` | It did not apply to a raw range. Samples showed within a second, but a new series took 10 s. | Tried | The manual says to allow for that. |
| Thanos's `partial_response=false` | Not checked | | Its warnings void an answer anyway. |

## Wrong guesses

- **A plain `uncertain` span would do for a vanished pod.** With no count, it is the whole cluster's loss. And the ledger joins spans that
  touch, so steady churn would give every block the run's whole count. Spans now have counts, and are cut at each edge.
- **Rounding each piece's count up was harmless.** A new pod's first few requests, shared over five short blocks, became at least five. One
  run on VictoriaMetrics showed 4.1% missing against 5.7%, and was withheld. Counts are now shared out exactly. That the rounding caused the gap
  was not shown: the check for missing data also has its own false alarms, and with 4 s blocks one scrape is a large share.
- **A sum and a count make a histogram.** When its buckets came later, it seemed to fall, and was named as vanished, in all five seeds of a test.
  A new histogram now waits until it has as many parts as an older one of its name, or for one wait.
- **A gauge is present if it has a live series.** Samples run ahead of the watermark, so the last 40 s of an outage went unnamed. Empty ticks are now named.

The rule for deaths, which fires at four against none, was not used for vanishings, which are common. They get the sign test alone, at 0.5% for each arm.

## What an independent check found

| Find | Fate |
|---|---|
| A pair of replicas counted twice. | Each process is read from one replica, until another has scraped it twice since. Merging all their samples was rejected, since two close scrapes can be out of order, which reads as a restart. With real remote write, killing either of two lost nothing. |
| The time before a cluster was found went unnamed. | It is named, and clusters are listed at each reading. |
| An outage of 65 s suspended treatment after 47 s, "because many requests vanished". It resumed 13 s after the end. | The suspension stays, since stopping the watch's clock would leave harm unwatched. The reason is still wrong. |
| The example rests on targets that flip within its washout of 1.5 s. | Open. Four runs of four were `better` on a quiet machine. Of twelve at loads of up to 140 on 32 cores, four were withheld for unconfirmed targets, and one was undecided. |

## Tests changed

`test_copies.py` and `test_outages.py` patch `CLOSE_TIMEOUT_S` in `sources.py`, where it has moved.

## Examples on a busy machine

The example said `better` in 4 of 4 quiet runs, and 7 of 12 at loads of up to 140 on 32 cores. Four were withheld, rightly, since their targets went
unconfirmed. It now has blocks of 6 s with a washout of 3 s, where it had 4 s and 1.5 s. One of the next three runs was still `undecided`, with a short-run effect
of -20.2, give or take 0.7. The likely cause is the test of `settles_within`, which objects by chance at the 5% level and then triples what it saw.

For a while, the tests of this example and of Go's ran up to three experiments, going on after one with no verdict. That was **weaker** about how often
a verdict comes. Each now runs one.

`test_what_cannot_be_read_has_no_number_and_status_says_why` failed once in a full run, when its counter was doubted as a leap. Its page counted by the wall clock, so
a stall of the machine is the likely cause. The page was then made to count at most half a second between two reads.
An independent check found that this eased the workload and hid a bug. A slow answer has the count of when it was asked for, but the next increase was weighed by the time since it arrived.
So steady traffic lost the stall's requests. It is now weighed from the asking, against the median gap, and the page counts by the wall clock again.
Either page failed the test if the agent was paused for 5 s, since that time is rightly named. So the test now notes when its page is read, and excuses only a span in which it was not. A second independent check agreed.
