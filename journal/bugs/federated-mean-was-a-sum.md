# Behind `/federate`, a gauge's mean was a sum

**Found by** a model tester of clients and connectors.

**How it showed.** A mean that rose from 50 to 60, over fewer replicas, read as 150 to 120, and shipped.

**Cause.** The whole page was one source, whose series add up.

**Fix.** Scraped samples that have their own time and an `instance` give one value for each instance.

**Test.** `test_each_process_on_a_federated_page_has_its_own_value_of_a_gauge`.
