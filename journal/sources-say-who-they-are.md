# Count only sources that say who they are

**The problem.** Seven known faults of existing metrics had one cause. A source gave no start time or id, so a restart, a second process or a
dropped delta had the bytes of ordinary traffic. The agent guessed from leaps and copies, `create --check` only warned, and each guess left a case that it missed.

## Who gives no identity

This list came first, since a refusal is only fair if each common source keeps a way in. "Read" means the project's own issues or code, or code that
uses it. "Recalled" was not checked again. Only the Python clients and Gunicorn were run.

| Source | What it gives | How we know | Its way in |
|---|---|---|---|
| Python's Prometheus client | A start, in the default registry on Linux. Otherwise `_created`. | Ran | As it is |
| The same, in multiprocess mode | Nothing | Ran | The recipe for workers |
| Micrometer | `process.start.time` | Read | As it is |
| Go's, Java's and .NET's clients, prom-client's default metrics, exporters written in Go | A start | Recalled | As it is |
| Ruby's and Rust's clients | Nothing. Each has an open request for a process collector. | Read | One gauge |
| PHP's client, Kong, other pages made in Lua | Nothing | Recalled | One gauge, or a central store |
| HAProxy | `haproxy_process_start_time_seconds` | Read | A prefix is now taken |
| Envoy, and so Istio | `envoy_server_uptime` | Read | An uptime is now taken |
| RabbitMQ | No start, by its own issue 4539. An uptime. | The uptime's name is recalled | The same |
| ClickHouse | An uptime | Recalled | The same |
| kube-state-metrics, and the kubelet's cAdvisor page | Nothing | Recalled | Their series name what they describe |
| OpenTelemetry for Python from 1.45, .NET, and the Java agent | An id | Ran the first, read the others | As it is |
| OpenTelemetry for Go, Node.js and Rust | An id only behind a flag or a detector | Read | Straight to the agent, or one variable |
| A Collector's Prometheus receiver | An id and `up`, and perhaps no starts | Recalled | `up` is taken |
| A Collector's other receivers | Mostly no id | Recalled | A resource processor sets one |

The plain rule, a start time or a run id, would have refused Envoy, HAProxy, cAdvisor and the manual's own example of a cost. Hence the prefix, the four
uptimes, and the two kinds of series that describe something else. The uptimes are a closed list, since `node_uptime_seconds` is a machine's.

## What was chosen

`identity.py` has the rule, and marks a page's metrics as unidentified. The meter makes those invalid and names them, and the check refuses them.
A central store never marks a page, since its `up` says who each target is.

Deleted: the judging of leaps (`spikes.py` became `pasts.py`, which keeps only first values), the search for one process under two names with no id,
and `/federate` without `up`. `namesakes.py` and the gaps in `cadence.py` stay. We had hoped to delete them, but an SDK's own connection can break too.

| Option | Why not |
|---|---|
| Refuse a source behind a Collector from its first export with no dated counter | A new pod has no counter until it serves, so every deploy would make gauges invalid. It gets three exports. |
| An option that vouches for an anonymous page | It would keep all the guesses. The central store is the way in. |
| A start time with `multiprocess_mode="max"`, set by each worker | It still works, but each recycled worker is a death, and costs an interval. |

## Workers

Only a supervisor can tell a crash from recycling, so it counts crashes in `process_crashes_total`. We ran the manual's recipe under Gunicorn 27.0.1. Six recycled
workers and a reload counted 0, and each kill counted 1. Our first recipe missed a timeout, since that worker catches its own abort and exits with 0. Hence `worker_abort`.

## Other rules that the suite brought

| Fault | Rule |
|---|---|
| A failed scrape was excused for an interval and 5 s. | Each is an outage, once the target has answered. The grace was for scaling in, where it never answers again. |
| An SDK's outage was unseen for three exports. | On its own connection, a steady timer that is 10 s late is one. Behind a Collector we left it: a restart of the Collector would be a death of every source. |
| An eviction in a block's last moments was no death, since its replacement came in the next. | They pair across a flip within a tenth of a block, and the block waits. A whole minute would pair scaling in with the other arm's scaling out. |
| A dead container's last sample stood until it left the page: 160 for 100. | It is absent after three of its own intervals. To name each would withhold sound runs under cAdvisor, so it is named only if no sibling goes on, or if it comes back. |
| A sidecar's orderly end was a death, and so was any agent's, for a lease. | A source that lives is `uncertain` until it is read. One on loopback that has just stopped is `uncertain` until then. |
| A server that restarted between two scrapes of its exporter was only `uncertain`. | With no run id, it has died if all its counters begin again. |

## What stays

Forked workers behind a Collector that share one id and their starts still pass for one process. That source says who it is, and is wrong. Telling them
by their timers [named most of a healthy process's requests](same-bytes.md), and evenly staggered timers are the bytes of one.

## Sound runs that are withheld

We drew 40 sound runs of 16 blocks on virtual time, with the suite's scraped driver, a real ledger and the real analysis. Each had three processes with up to three
outages of 2 to 12 s at random times. Half of the processes were redeployed, and half of the runs restarted their agent.

| | Withheld |
|---|---|
| Before | 1 of 40, for deaths |
| After | 0 of 40 |

Those sources all said who they were. A run on a source that does not is now always withheld, until it is given its one setting.
