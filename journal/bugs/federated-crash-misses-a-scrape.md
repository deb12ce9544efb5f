# Behind `/federate`, a crash that missed a scrape was no death

**Found by** a model tester of clients and connectors.

**How it showed.** With a real Prometheus, and no `up` on the page, ten kills under treatment were named only `uncertain`.

**Cause.** A start time was compared only with the last page's. A failed scrape takes an instance off the page, so it came back as a replica that joins.
Two jobs with one `instance` also shared one start.

**Fix.** Starts are kept by instance and job, and for as long as a series that has gone. A replica that is scaled in, and out again under its name within that time, is a death too.

**Test.** `test_a_restart_that_misses_a_scrape_of_a_federating_prometheus_is_a_death`, and the two after it.
