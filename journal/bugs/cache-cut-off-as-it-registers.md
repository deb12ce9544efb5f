# A cache that was cut off before its first report excluded nothing

**Found by** a model tester of the core.

**How it showed.** A cache's link was cut as its first grant arrived. It served control once its lease had ended. Every seal named it missing, yet 486 rows counted as treatment.

**Cause.** The ledger doubted a cache only from its first report, which waits for four round trips.

**Fix.** The `Join` of a cache that has sent no batch says `must_vouch`, and the cache is doubted from its birth. Its first report replaces that. So does a batch that moves its watermark
with no report, as a cache of 0.6.0 with no `on_flip` sends. The rule follows from the new field, so older logs replay as they did.

**Cost.** A cache that vanishes in those few round trips must be marked, even if it would have sent tokens.

**Tests.** `test_a_cache_that_is_cut_off_before_its_first_report_is_unconfirmed`, and `test_a_cache_that_is_cut_off_with_its_first_grant_excludes_its_cluster` on simulated servers.
