# Under OpenFeature, rows vanished while a relay was away

**Found by** a model tester of the clients.

**How it showed.** A relay was away for 9 s. 263 of 2,990 measurements were in no block, and no seal named anybody.

**Cause.** With no table no flag is found, and a failed evaluation gave no `stamp`, so `track` recorded nothing. So it was too before a node's first grant, and for a flag of another type.

**Fix.** Every evaluation pins a request. Its row is excluded as `no_stamp` if there was no grant, and as `mixed` if the type was wrong.
At first, other providers' flags then pushed slow requests out of the provider's memory, as a model tester of this fix found. Requests that found no flag now have a memory of their own.

**Test.** `test_a_request_whose_evaluation_failed_is_stored`.
