# One rule for increases

What it says of workers, second names and idle deltas was [later tightened](what-a-page-cannot-tell.md).

## The problem

Release 0.3 counted a new process from zero if `process_start_time_seconds` was recent, a late series from zero always, and a fallen counter as a reset. Each
of those is a guess that is usually right. Faults that people had reported to other tools showed where each is wrong, mostly in silence.

| Case | Counted | Served |
|---|---|---|
| redis_exporter is redeployed before an old cache | 50,300 lookups, hit rate 0.011 | 100, and 0.9 |
| Four gunicorn workers answer one port by turns | 32,651 | 800 |
| A worker of an aggregating process dies | 305,400 as `mixed` | None |
| A Collector drops an attribute | An error rate of 0.5 | 0.1 |

## The rule

An increase is the difference between two values of one series, in one life of one process, each with its own time. A series that says when it began has a
zero then. Everything else is a doubt, with a span, a cause and, where there is one, a bound. Scrapes and exports share that code, which had been two paths.

| For a series that is first seen above zero | For | Against |
|---|---|---|
| Count it if its process is new | Loses nothing for apps | Wrong for every exporter, and nothing on a page says which it is |
| Count it if it is small beside its siblings | Keeps a lazily made error series | A guess, and a small past is still counted in the wrong block |
| Count it only if it says when it began | Never wrong | Clients without `_created` lose each series' first value |

The last was chosen, and the agent now asks for OpenMetrics, where more clients give `_created`. The price is real: an error that is the only one of its series
is not counted, as in Prometheus. It is named, with its count as the bound.

My first draft excluded the whole interval for any doubt, as 0.3 did. A service that makes one new series in most intervals would then have had no data, and one
experiment's bad series would have cost another its own. So a doubt names only the metrics that use the series, and the ledger keeps it by metric. A ratio
turns invalid only if the bound is over a tenth of the interval. A histogram's mean never does, since each series holds both of its sides.

## Workers that answer by turns

A rise from one worker to another looks like traffic, and only a later fall shows it. Holding rows until enough readings have passed would have delayed every new pod's
seals by over a minute. So a first reading, a fall or a tenfold leap is followed by up to eight more scrapes at once, on new connections, and three falls stop the series.

These are runs with an invented increase, of 60 with four modelled workers. "Stays" is the chance that a scrape goes to the worker of the last without a draw.

| Stays | Workers' start times differ | No start time: no extra scrapes | After a first reading or a fall | And after a leap |
|---|---|---|---|---|
| 0 | 0 | 44 | 0 | 0 |
| 0.8 | 0 | 43 | 22 | 13 |
| 0.97 | 0 | 44 | 43 | 40 |

So the start time does most of the work. 0.3 let it move by a second, which hid workers that are forked 10 to 100 ms apart. Now it may move by 5 ms, or by exactly the one
second by which Linux's boot time flips. A page with no start time, from workers that rarely change over, can still invent one increase before it is caught. Refusing every leap
would close that, and would also drop the first interval of a storm of errors.

At first any three falls within 64 readings stopped a series. A seeded world with a reset every 25 readings and no start time then kept 7% of its requests, so they must now be within eight.

## Times

Each increase is stamped by its own two times, and those with the same stamps share rows. Three things went wrong on the way.

- A grant drops a block 10 s after its end, so a sample that is a minute old had no stamp and no rule. The agent now remembers an hour of blocks.
- If errors are sampled 4 s after their requests, the rows were already sent, and the errors waited for requests that came in the next block. Requests now wait one reading.
- A time in seconds where milliseconds are due is in 1970, and would have held every block for ever. It is refused.

OTLP still takes a sample's time as an interval, from its own clock to its arrival. For a scrape that would make every lagging sample `mixed`, so the target's clock is believed as
far as the `Date` of its answer allows.

## Leaving, dying and idling

Every named span counted as a death, so an autoscaler that stopped a pod under treatment withheld the verdict. There are now two reasons, and only `unread` is a death.

A scraped pod that crashes, and one that is stopped just before it leaves the list, both miss their last scrape. Calling both a scale-in would have hidden a treatment
that kills pods. The one that crashed is replaced, so a departure is a death if an arrival comes within a minute of it in the same block.

OTLP has no goodbye, but SDKs export once more on shutdown, ahead of their timer. A fixed test, such as 10% early, would call one orderly stop in ten a death, always under the
same arm, and a long run would notice. So the limit comes from the timer's own jitter. With 300 of the Python SDK's providers at 5 s, on a machine at a load of 40, it was right for
all 300 shutdowns, and for all 300 with the last export removed. A process that flushes by hand and then crashes is taken to have left in order.

A process with only deltas says nothing while idle, which is also how a lost export looks. That cannot be decided. A gap is named if the process has anything cumulative, has just exported
eight times in a row, or comes back out of step with its timer.

## A selector that matches nothing

`code=~"5.."` on a healthy service and on one whose label is `status` both match nothing. The series beside it tell them apart. A misspelt name and a counter that has not counted yet
cannot be told apart in one process.

| For a name that is absent | Why not |
|---|---|
| No value | Only the processes that have had an error would have a rate, which is then too high |
| No value until any of the agent's sources has it | The same, with an agent in each pod |
| Zero, and a second column that marks it | Chosen. The metric is blind only if every measurement is marked. |

## Gauges

| Option | Why not |
|---|---|
| One row for each reading | Weighs a source by how often it is read |
| Value times interval, as a ratio | Loses the intervals that cross a block's edges, so a sum is 1% low when scraped and 7% low over OTLP, by arithmetic |
| One stream that counts the cluster's time | When its agent is scaled in, the others go on, and the sum is too high |
| A row from each source at shared ticks | Chosen |

The independent check found a tick with the next block's value: a slow scrape had begun in one block and ended in the next, and only its beginning was compared.

The analysis divides by the number of ticks, and takes them out of the cluster's traffic, since fewer replicas would otherwise be fewer requests. Another experiment on the cluster
still sees them as measurements, one for each source in 10 s.

## Two names, and secrets

Names that resolve to one address count once, unless their counts show two virtual hosts. One contradicting series was enough at first, and an end-to-end test with another experiment's
mistyped gauge then counted 19,996 for 10,000. Now most of the series that have never fallen must contradict it.

A name keeps a digest of its whole URL, since targets that differ only in a parameter are different sources. A reader could test guesses of a weak token against it.

## Tested against

Prometheus 2.42 scraped the same stock Python clients and a real redis_exporter, through seeded deploys, restarts, late series and relabelling. For eight selectors, the agent, Prometheus's own samples and
the services must agree exactly. Two of the first five seeds found a fault that no other test had: a young target that was relabelled brought its past to its new labels, 1,270 for 964. The suite runs one of those.
 Neither Debian nor conda-forge has an OpenTelemetry Collector, so its batches and splits are imitated, and no Go or Java client was run.
