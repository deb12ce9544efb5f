# Crashes behind `/federate` were no deaths

**Found by** a model tester of clients and connectors.

**How it showed.** Eight kills on treatment, each between two of Prometheus's scrapes, shipped.

**Cause.** A new start was a restart only if it came after the last reading. A federated sample is older than its reading.

**Fix.** It goes by the last page's own times. A page has only one start, so this sees restarts only where it passes on one process.

**Test.** `test_a_restart_between_two_scrapes_of_a_federating_prometheus_is_a_death`.
