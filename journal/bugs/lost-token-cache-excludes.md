# A lost cache excludes its cluster, though its forks sent tokens

**Found by** a model tester of the core.

**How it showed.** After a prefork cache's machine was lost, no row was included until it was marked gone. 0.6.0 goes on counting.

**Cause.** The parent never replies, so it is taken for a cache that sends no tokens, and such a cache's silence now excludes.

**Fix.** Whether a token has been read is one byte that a cache shares with all its forks, with or without `on_flip`. That covers spare workers too.

A cache that is lost before it has read any token sends the same bytes as one that never will. The manual says how to tell the servers at once.

**Test.** `test_a_cache_whose_forks_send_tokens_need_not_vouch`.
