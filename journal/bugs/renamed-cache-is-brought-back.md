# A cache that was replaced at once under a new name excluded its cluster

**Found by** the project's own tests, which kept it as an expected failure.

**How it showed.** A cache and its agent stopped, and within 15 s others started at the same address, under a new name. The old name needed an agent again, until somebody retired it.

**Cause.** To the old watchdog, the cache had only restarted.

**Fix.** The watchdog says which run of the server answers (`returned_as`). The ledger retires the old name once an agent of another name reads that very run, whichever of them speaks first.
A name that still owes control stays.

**Test.** `test_a_cache_that_is_replaced_at_once_under_a_new_name_stays_retired`, and `test_a_cache_that_came_back_is_retired_only_if_another_name_has_it`.
