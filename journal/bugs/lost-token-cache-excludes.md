# A lost cache excludes its cluster, though its forks sent tokens

**Found by** a model tester of the core.

**How it showed.** After a prefork cache's machine was lost, no row was included until it was marked gone. 0.6.0 goes on counting.

**Cause.** The parent never replies, so it is taken for a cache that sends no tokens, and such a cache's silence now excludes.

**Fix.** None yet. A fork's use of tokens could reach its parent through their shared board. `status` names the cache meanwhile.

**Test.** `test_a_cache_whose_forks_send_tokens_need_not_vouch`, an expected failure.
