# A long request across an agent's flip can be included under the other arm

**Found by** the developers. It is still open.

**How it shows.** A request begins in a new block, uses the cache before the agent has flipped it, and ends over 100 ms after the flip was read back. If that is past the
washout, it is included. Likewise, a primary on the wrong side of a Sentinel partition goes on serving the clients that are cut off with it.

**Cause.** A measurement has only the time at which it ended, so a doubt cannot tell which requests began inside it. Nothing says which server a request used.

**What was considered.** A longer margin only moves the edge. A node cannot exclude such a request itself, since it never hears when a cache was flipped. A real fix
stores how long each request took, which changes the batch and the segment. Keeping a departed primary in doubt would exclude its cluster after every failover, until
someone retired it. `halt` does now name such a server.

**Test.** `test_a_long_request_that_used_the_cache_before_its_flip_is_excluded`, in `tests/agent/test_owed_control.py`, is expected to fail.
