# A standby cluster with no targets was suspended

**Found by** a model tester of the fixes to the harm watch.

**How it showed.** A cluster had its agent and an empty `--discover` list. It was suspended after 76 s, because "all reports stopped".

**Cause.** Our own fix for [a store that was down at the start](store-down-at-the-start.md). It took any cluster with no source for one that is not read.

**Fix.** A list's stream says when it was read without fault and is empty, and a cluster that has only such a list is not missed. That needs the new field `is_empty_list`, since the ledger could not tell a list from an OTLP port at which nothing arrives.

**Cost.** A treatment that empties the list before any request is counted looks the same, and is not suspended, as in 0.8.0. Once traffic has been seen, its loss suspends as before.

**Test.** `test_a_standby_cluster_is_not_suspended_while_its_empty_list_is_read` in `tests/contracts/sources/test_drawn.py`.
