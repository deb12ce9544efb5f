# Crashes shipped behind an exporter, behind a Collector, and under a lasting id

**Found by** a model tester of the connectors.

**How it showed.** A treatment killed a process in every one of its blocks, no seal named a death, and the verdict was "Ship it". It took an exporter
whose `NAME_up` has a label, a Collector that passes on `up`, or an OTLP process that restarts under its id while only gauges or deltas are read.

**Cause.** The agent read only a bare, scraped `NAME_up`, and saw a restart only in cumulative series that a metric reads.

**Fix.** `servers.py` reads every `up`, scraped or exported, by one rule. Where an exporter has several servers, the labels that tell its `up`s apart
choose the dead one's series. One that was never up is a spare, or else it would withhold every run. `Starts` sees a restart in the series that no metric
reads. It believes only a start that has once been kept, since some producers begin afresh in each export. A gap in a busy process's deltas is a death
if its own connection broke too.

A model tester of the fix found that a bare `up` on Prometheus's `/federate` was still ignored. It is heeded if it has an `instance` label, which an app's own has not.

A process with only gauges has died if a connection that it had kept breaks, and its next export is late. A job that has exported only once is named `uncertain` for 2 s if its connection closes within that time.
It has died if its service exports so often that any crash would do that, or if its series were just old enough for that service's timer to be due. Its blocks still wait for three intervals. The rule first covered three exports, and a model tester showed that it hid a crash after the third. One just after the first is still no death if its series began late, since Python dates
a series from its first use. To call each a death would withhold every fleet of short jobs.

**Behind a Collector no fix is possible,** since only times are left. Each case has an expected failure.

| The bytes | The fault | The healthy fleet |
|---|---|---|
| Gauges at 30, 47 and 57 s | A restart at 37 s | An export that took 7 s. Python's SDK begins its wait after each. |
| Deltas until 30 s, and again from 32 s | A restart | A `force_flush` at 32 s that had nothing to send. The gap is named `uncertain`. |
| One export, and no more | A crash before the second | A job that shut down. It is named dead, which can only withhold. |

**Test.** `tests/agent/series/test_source_deaths.py`.
