# Short, healthy jobs passed for a hang

**Found by** a model tester of the fixes to the harm watch.

**How it showed.** One job after another served 300 requests and closed in order. In one run of two, treatment was suspended, because "many requests vanished".

**Cause.** Our own fix for a load that ends in order. It ignored the traffic of each look at which the cluster was empty. A job's requests come as it closes, so its silent seconds were charged and never paid back.

**Fix.** Such a look is ignored only if it brings no requests.

**Test.** `test_short_jobs_get_credit_for_the_requests_that_come_as_they_close` in `tests/halting/test_orderly_end.py`.
