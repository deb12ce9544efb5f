# Behind `/federate`, a crash that missed a scrape was no death

**Found by** a model tester of clients and connectors.

**How it showed.** With a real Prometheus, and no `up` on the page, ten kills under treatment were named only `uncertain`.

**Cause.** A start time was compared only with the last page's. A failed scrape takes an instance off the page, so it came back as a replica that joins.
Two jobs with one `instance` also shared one start.

**Fix.** Starts are kept by instance and job, and for as long as a series that has gone.

That made a death of a replica that is scaled in, and out again under its name, as a treatment with fewer replicas does at each flip. A model reader of the fix suspected it.
Prometheus keeps a crashed target's `up` on the page, as 0, and drops that of one that leaves its list. So an instance whose `up` has been gone for over a minute is forgotten,
as a scraped target is. With no `up`, the two have the same bytes, and within a block the safe side is a death.

**Test.** `test_a_restart_that_misses_a_scrape_of_a_federating_prometheus_is_a_death`, and those after it. `test_a_federated_replica_that_is_scaled_in_and_later_out_under_its_name_has_not_died` is expected to fail with no `up`.
