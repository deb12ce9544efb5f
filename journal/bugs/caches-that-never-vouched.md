# Two kinds of cache served control, and their cluster's rows counted as treatment

**Found by** model testers of the core and of the clients.

**How it showed.** Cache workers were recycled while the servers were down, and up to 1,380 rows that they served on control were included. And a cache with no `on_flip` and no tokens
obeyed a halt file, while every row of two treatment blocks was included.

**Cause.** The ledger doubts a cache from its first report. A cache made none without fleet time, nor without a callback.

**Fix.** Every cache spools a report as it starts, on its own clock, which [format 6](../format-6.md) shifts as it does rows. One with no `on_flip` gets one that does nothing, so a single rule
covers all caches and their forks. It still applies only the experiments that it asks for.

**Cost.** One more batch for each cache. One that ends in an outage takes 8 s over it. A lasting fork of a cache with no `on_flip` now has a stream of its own.

**What failed.** Model testers found two faults in the first version, for caches with no `on_flip`. One that forks for each connection never served treatment, so forks again
begin with their parent's grant. And a stopping one vouched for the arm that it no longer handed out, so its vouches now end as it begins to exit.

**Tests.** `tests/node/test_unvouched_caches.py`.
