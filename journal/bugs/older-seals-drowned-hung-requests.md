# Older seals drowned requests that hung until a flip

**Found by** reading the journal.

**How it showed.** Beside a cold start whose own requests were `mixed`, such hangs shipped if 0.5.0 had sealed from 8 to 20 of a run's 48 blocks. With more, `unwatched` withheld it.

**Cause.** Those seals do not say which arm began a request, so treatment's cold start was charged to control. That hid what the newer seals told.

**Fix.** The blocks since the upgrade are also judged alone.

**Test.** `test_a_cold_start_that_is_mixed_itself_hides_no_hung_requests`, for 0 to 48 older blocks. Its old case had seals that report deaths and no arms, which no release wrote.
