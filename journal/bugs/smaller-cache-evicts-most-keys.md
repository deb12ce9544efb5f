# A smaller cache evicted 73% of its keys without `may_evict`

**Found by** a model tester of the agent's targets.

**How it showed.** With a replication backlog of 32mb, a cut from 100mb to 52mb passed with a warning, and left 17,423 of 64,049 keys.

**Cause.** The room for keys was taken to be the limit less the memory at start-up.

**Fix.** The room is the limit less all that the arm cannot evict: the backlog at its full size, clients' buffers, scripts and a cluster's links.
Under a `volatile` policy that includes keys with no expiry. `INFO` does not give their size, and their count says nothing of it, so they are taken
to be all that the server holds. A full cache with such keys thus needs `may_evict` for any cut. `used_memory_overhead` would not do, since it
includes each key's own overhead, which is half of a cache of small keys.

A tester of the fix found that an arm with a larger backlog did the same. Each arm is now judged with its own.

**Tests.** `test_the_room_for_keys_is_the_limit_less_all_that_cannot_be_evicted` and `test_a_real_servers_backlog_counts`.
