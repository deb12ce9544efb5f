# About 250 OTLP exporters stopped an agent that could open 1,024 files

**Found by** a model tester of clients and connectors.

**How it showed.** The agent exited with 1, and its cluster was excluded.

**Cause.** Each exporter takes four or five descriptors, and the port took 1,000 whatever the limit.

**Fix.** It takes as many as the limit allows. The rest are refused, and their time is named. Scraped targets are not counted against that.

**Test.** `test_a_port_takes_no_more_exporters_than_it_has_descriptors_for`.
