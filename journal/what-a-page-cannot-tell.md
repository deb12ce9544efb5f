# What one page or export cannot tell

[One rule for increases](one-rule-for-increases.md) left three silent errors, each with a caveat in the manual. This entry replaces what it says of them.
For each, the question was where else the missing fact exists.

## Workers that answer by turns

A step from one worker's count to another's has the same bytes as a burst. The fact exists only in later readings, when the count falls back.

| Option | Why not |
|---|---|
| Refuse every leap | Drops every real burst, and the first interval of a storm |
| Take the increase back in the ledger | A second kind of refold, and too late once the block has sealed |
| Trust only two readings on one connection | A proxy breaks that, and gunicorn and the stock Python client close every connection |
| Probe on several connections at once | Not needed. See below. |
| Let a leap wait for what follows | Chosen |

Only a leap in the number of measurements waits, so errors among the usual requests reach the harm watch at once. It counts when the pace goes on, or after 30 s unless it
fell back or stands alone. A new target needs just one more reading, since a deploy must not look like traffic that vanished.

These are runs that ever stored more than was served, of 100, with four modelled workers and no start time. "Stays" is the chance that a scrape goes to the last worker without a draw.

| Pasts up to | Stays | Before | Waiting, and refusing a lone leap of 10 times | And of 4 times, if traffic never pauses |
|---|---|---|---|---|
| 100,000 | 0.8 | 24 | 1 | 0 |
| 100,000 | 0.97 | 50, by up to 75,722 | 1, by 251 | 0 |
| 100,000 | 0.995 | 20 | 0 | 0 |
| 2,000 | 0.8 | 11 | 4 | 0 |
| 2,000 | 0.97 | 6 | 4 | 1, by 645 |
| 2,000 | 0.995 | 4 | 1 | 0 |

The last column was chosen after seeing the one before it, on the same seeds. What is left cannot be closed: a step within the usual pace, that never falls back, is traffic.

I had expected real servers to be sticky. They are not: nine scrapes in a row, on new connections, reached several of four workers in 30 tries of 30 for gunicorn (sync and threaded),
uvicorn, uWSGI and Granian. Three did in 27 to 30, and four at once in only 24 to 30.

The hunt found the opposite error too. Workers that share the traffic evenly never fall between scrapes that are 10 s apart, and a kept connection reads just one of them, so a quarter
was counted and nothing named. A new pod's first probes see only zeros. So they are repeated at its first increase, and two follow every 8th reading, or every 64th if its start time is fine enough
to tell workers apart. Forked workers that export one OTLP series with one start are the same case. There a leap waits only if it outruns the series' own mean pace since it began.

My first version judged the whole page by its largest metric, and an old test showed that a counter of bytes then cost another metric its interval.

## Two names for one server

| Evidence | Good for | Fault |
|---|---|---|
| Counts that interleave at the usual scrapes | Nothing | By arithmetic, evenly balanced servers at 1,000 requests a second differ by about 9,000 after a day, and one interval is 10,000 |
| The same start time | Finding candidates | Node rounds it to a second, and a deploy starts many pods in one |
| The run id in `NAME_instance_info` | Redis and Valkey, across agents too | Other exporters have none |
| A census: read all look-alikes at once, twice | Any exporter with `NAME_up`, and any process with its CPU time | Two scrapes of each for every newcomer. One agent only. |

The last two were built. In a census every counter on the page is evidence, wanted or not, and one that does not fit parts the two. A match on fewer than four different values still counts once,
but is named missing. Two bare pages with equal counts stay two servers, since nothing says otherwise, and that is how evenly loaded pods look.

The ledger gives a run id to the first stream that claims it, as it does a name. Naming the stream after the server was simpler, but seals would have lost the target's address. A second stream
for the claim would have halved every share of loss.

The first name in order used to count, so a newcomer could displace the name that was counting, and the time between them was not named. Now the one that counts goes on, and has the labels of both.

At first a stream ran its readings together until its claim was answered. On a busy machine that took two seconds, and an interval crossed into the next block. Now the rows wait, each with its own times.

Three more cases of this kind had been counted twice or invented: a young process that moves to a new address, a resource that gains an attribute in a Collector, and a new server behind an old exporter.

## Deaths and lost deltas

A process with only deltas sends nothing while idle, and a lost export leaves the same gap. The old rule guessed idle. The fact exists in the connection: an SDK's request that fails is
refused by the agent, or breaks the connection. So a gap on one unbroken connection from an SDK is idle, and any other is named. The price is that such a process, behind a Collector,
is named for every idle interval, until it exports one gauge. The agent closed idle connections after 20 s, a third of the SDKs' interval, so the OTLP port now keeps them for ten minutes.

| Was unseen | Now seen by |
|---|---|
| A lost flush, shorter than half an interval | A series whose deltas otherwise meet exactly |
| One lost request of a split export | A gap in a metric that had been in eight exports in a row |
| A crash while idle, or after a flush | The connection closing later than the last export, or earlier flushes |
| A restart with no start time | A refused connection, or every counter beginning again |
| A dead server behind a live exporter, which was only loss, and for only 64 readings | `NAME_up`, unless the counts still move, as an app's own count of errors does |

## Cost

A profile of the agent with 100 targets of 5,000 wanted lines had 13% in making a new pair of edges for every bucket, and in collecting them. These are three runs of `benchmarks/series.py`, with all four
versions at once on a busy machine. Each row adds to the one above.

| Change | Share of a core | Memory |
|---|---|---|
| None | 45.2, 40.2, 45.2% | 229 MB |
| Histograms share their edges | 38.7, 31.8, 37.0% | 181 MB |
| Fewer steps for a known line, and for buckets that are as before | 34.8, 31.7, 36.5% | 181 MB |
| A higher threshold for the garbage collector. Not kept, since it is within the noise. | 34.9, 28.7, 35.3% | 180 MB |

On a quiet machine the result is 29.6, 25.0 and 29.7%. Release 0.3 had 26 to 28%, which was not measured side by side. Over half is still the loop over lines. Reading a page by a cached layout would cut that, and was not tried.

## What could not be done

Neither Debian nor conda-forge has an OpenTelemetry Collector, so it is still imitated.

Release 0.3 counted the first value of a series with no `_created`, and its tests demanded that. The rule forbids it, since an exporter's late series looks the same. The tests now demand
everything else exactly, and that nothing more is named.

`halt` could exit with 0 while a dead agent's lease still runs, since a live one would restore control when it ends. But with the default lease, a pager would then be told for 15 minutes that
all is well while treatment is on. It still exits with 1.
