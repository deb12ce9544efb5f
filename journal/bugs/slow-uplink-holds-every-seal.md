# A node on a slow uplink never delivered its backlog, and held every seal

**Found by** a model tester who checked the clients' record.

**How it showed.** At 30 kB a second, a burst of 500 kB never arrived. Its cluster sealed nothing, past `missing_after` and even after a
mark.

**Cause.** The node allowed for a megabit a second, and then called again and began the batch anew. Each Hello counted as being heard.

**Fix.** A node that gives up on a large batch allows four times as long for the next, up to 64 times. A door counts part of a batch as a
sign of life. Only three Hellos in a row end a stream's silence, or a mark, with no batch between. With one, seed 5255 of the simulation
named a stream in the very step that took its adopter's second try.

**Tests.** `test_a_burst_gets_through_an_uplink_far_slower_than_a_megabit` in `tests/node/test_slow_links.py`, and
`test_a_node_that_registers_again_and_again_and_never_reports_is_named` in `tests/server/test_half_failed.py`.

**Later: seed 289** named a stream in the step that took its adopter's Hello. That was its fourth, but the first had gone to an owner that
crashed, and the heir counted it while replaying the log. The count now starts anew when a shard resumes. A higher limit would still have
charged nodes for the servers' faults. A fourth Hello with no batch and no outage still ends no silence, by design, and the checker would
still object if that node lived.
