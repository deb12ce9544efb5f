# Crashes behind `/federate` were no deaths

**Found by** a model tester of clients and connectors.

**How it showed.** Eight kills on treatment, each between two of Prometheus's scrapes, shipped.

**Cause.** A new start was a restart only if it came after the last reading. A federated sample is older than its reading.

The same tester showed that a replica which joined was a death, since the page's latest start stood for all of it.

**Fix.** Each `instance` on such a page has its own start, which is compared with the last page's.

**Test.** `test_a_restart_between_two_scrapes_of_a_federating_prometheus_is_a_death`, and the one after it.
