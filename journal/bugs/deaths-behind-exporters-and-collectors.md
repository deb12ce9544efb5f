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

**Still open,** each with an expected failure: a quick restart of a process that exports only gauges, or only deltas through a Collector. Its timer is then out of step,
but so is that of a process that flushes. And a job that shuts down within its first interval is named dead, which can only withhold a verdict.

**Test.** `tests/agent/series/test_source_deaths.py`.
