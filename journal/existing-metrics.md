# Measuring with the counters that apps already export

Its guesses about new processes, resets and bad points were later replaced by [one rule](one-rule-for-increases.md).

## The problem

A team with Go, Java and Node services had to add code to each before its first experiment, though all of them already exported latency and errors.
A counter has no stamp, no finishing time and no acknowledgement. It resets, two readers can read it, and its process comes and goes.

## Rows, or aggregates

| Option | For | Against |
|---|---|---|
| A new kind of record, with counts, sums and buckets | Its cost does not grow with traffic | The fold in C, the refold, `audit`, `export`, lateness, retention and the harm watch would each need a second path |
| The agent expands each interval into rows | None of those changes | Costs something for every request |

Only the second was built, since its cost turned out small. The rows of an interval share one time and have one value for each bucket, so they compress
to almost nothing: 337 bytes for 8,000 rows of three columns, and 1,838 for a million. Making them takes 0.09 CPU-s a million. In the benchmark below, 80,000
a second took the server from 0.9% of a core to 2.2%, with its 100 connections. Past 8 million rows in one interval it declares a drop, which rules out
dividing by a counter of bytes.

I had feared for the sum. Putting each value at its bucket's middle gives a mean that is wrong by an amount that depends on the arm. So all values stand the same
share of the way up their buckets, and the share is solved from the histogram's sum. An unbounded bucket takes what the others cannot hold. A test finds the
sum again to 12 digits.

A ratio of counters becomes one row for each unit of the denominator, so a quiet interval has no more weight than its traffic.

## Quantiles

Made-up values make a quantile look far more exact than it is. When a timeout moves from 105 to 240 ms, inside one bucket, their interval misses the
change. Storing each source's bounds in the experiment would fail at the first deploy that changes them, and for exponential histograms at once. So each row also
carries its bucket's two edges, as two more metrics. The effect's interval runs from treatment's lower edges against control's upper ones, to the reverse.
The unbounded bucket gets an upper edge from the sum. This is as wide as the truth allows: with the usual buckets, a p99 says little, and the docs say so.

## One stream for each source

One stream for the agent would have needed a second roster, of targets. With a stream each, waiting, naming, `gone` and the check on deaths all work as they
do for an app. A stream's watermark stands at its last reading, so a block waits for the reading that completes it.

| Who owns a source | Why not |
|---|---|
| A lock on the agent's disk | Two machines |
| The server refuses a second Hello | A refused stream can never close. Its spool would be retried for ever, and use up the 32 places for adoptions. |
| All join, and the Grant says who owns | Chosen |

The Grant also says from when nobody else has counted. That one number replaces all state on the agent's disk. A process that began after it counts from zero,
an older one gives a baseline, and a delta that began before it is a retry. The price is that an agent's restart loses what was served meanwhile, and names it. Keeping
baselines on disk would save that, but they would have to be written with each batch, and still could not be trusted after another owner.

At first that time was never before the oldest open block, since the roster forgets. The first test with real processes then lost 866 of 3,883 requests, 30 of them
unnamed: its services had started in a block that sealed before they were discovered. Owners are now remembered for ten minutes longer.

An agent that stops in order would leave later blocks looking idle. So it names one lease of the future as missing, and the next owner cuts that short.

## Doubts

A row is timed at its interval's end, so a cache's doubt in the middle of an interval would not touch it. The agent cannot decide, since the cache may have
another agent. Keeping every interval in the ledger would be 12,000 for a block of 100 targets. So it keeps the longest, and lengthens each doubt by that. An interval
far longer than usual is excluded by the agent, so that one stall does not lengthen every doubt.

An interval that crosses the end of the washout was nearly counted as included. Excluding it would put up to a minute of every block among the exclusions, with OTLP's default,
and the checks would take that for loss. It is timed at the washout's last instant instead.

## At the default intervals

The tests compress time. One run did not: Node's stock clients, scraped every 10 s and exporting JSON every minute, cumulative and delta, with three servers of
which one was killed. The seals held all 56,029 requests, and each service's own number of errors. With blocks of two minutes, only the last few seconds' export
was included for OTLP: the others crossed a block's start or its washout's end. So blocks must be several exports long, as real ones are.

## Speed

CPU for one reading of 5,000 lines, on a machine at a load of 50. `benchmarks/series.py` gives the agent's whole cost.

| Reading the text format | ms |
|---|---|
| The official parser on the whole body | 194 to 244 |
| The official parser only for a line whose name and labels are new | 23 |
| The same, with one object for a histogram's ten lines | 11 |

The worst gap was a target that puts timestamps on its lines, as cAdvisor does. Those lines always looked new. The agent took 66% of a core, and its last 100 scrapes
queued past their timeout, so it counted 1,808,000 of 2,400,000. Looking past the timestamp made that 31%, with all counted. Readings now also take turns, so that a
hundred at once cannot keep the cache from being polled.

OTLP in JSON is now the worst, at three times protobuf, because the official JSON parser is written in Python. It is spared the metrics that nobody wants.

## Read against the specifications

Read: Prometheus's pages on the text format, HTTP discovery, the query API and `histogram_quantile`; OTLP's specification of its HTTP transport; OpenTelemetry's metrics
data model, on single writers, temporality, resets and overlap. Tried: the stock Python and Node clients of both, and a real Prometheus for `plan`.
File discovery was checked only against others' examples, and exponential buckets only against the Python SDK's output. No Go or Java client, and no Collector, was run.

| Assumption | Holds? | What the code does |
|---|---|---|
| A line is a series, a space and a number | No. There may be tabs, a trailing comma, a timestamp, and spaces and braces inside labels. | Anything but the plain form goes to the official parser |
| A histogram's `+Inf` bucket equals its count | Required | It takes the bucket, and refuses buckets that are not cumulative |
| The first bucket begins at 0 | Only as `histogram_quantile`'s convention | The same convention. The sum is exact either way. |
| A failed discovery keeps the last targets | Yes, and they are not kept over a restart | The same, and the span is named |
| A range query may have any length | No. There are limits on points and samples, and `warnings` can mean a partial answer. | It asks a day at a time, and refuses warnings |
| A cumulative point counts from its start | Not if its start equals its time, or is absent | That is a baseline |
| A series has one writer | Required, but the model expects it to be broken | A series is kept by its start as well, so two are both counted |
| A delta is sent once | No. The protocol chooses duplicates over loss. | A span that is already covered is not counted |
| Ids in JSON are base64, as in protobuf's mapping | No, they are hex | They happen to parse, and are not used |
| A body is at most 4 MiB, as for record calls | The protocol recommends 20 MiB, after decompression | 20 MiB |
| Exporters retry any error | Only 429, 502, 503 and 504 | 503 for all that can pass. Errors are a `Status`, in the request's encoding. |
| Dropping a bad point is a partial success | It may be | Not used. A ratio with one side dropped would be wrong, so the whole export is refused. |
