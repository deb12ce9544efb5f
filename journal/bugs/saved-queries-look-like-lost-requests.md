# A change that saves queries is said to lose requests

**Found by** a model tester of the clients and connectors.

**How it showed.** With a guardrail of errors per database query, a treatment that made two queries for three was withheld for lost traffic. With one for twenty it was suspended.

**Cause.** Series do not say which of them count requests, so the metric with the most measurements stands for those.

**Fix.** None yet. Going by the primary metric would miss a treatment that drops the requests which that does not cover. The manual says to divide by requests.

**Test.** `test_a_treatment_that_saves_queries_has_not_lost_requests`, an expected failure.

**The harm watch** is fixed. It follows the primary's own count beside the busiest, and traffic is lost only if both fall, in the looks and in the seals. The primary alone would not do, since a better cache
has fewer misses to time. A primary of under 1.2 a second is too rare to clear anything. The cost: a hang in a busier service that the primary does not cover looks like saved work, and suspends nothing, as was always so for the SDK.
The tests are in `tests/halting/test_saved_work.py`.
