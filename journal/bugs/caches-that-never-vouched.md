# Two kinds of cache served control, and their cluster's rows counted as treatment

**Found by** model testers of the core and of the clients.

**How it showed.** Cache workers were recycled while the servers were down, and up to 1,380 rows that they served on control were included. And a cache with no `on_flip` and no tokens
obeyed a halt file, while every row of two treatment blocks was included.

**Cause.** The ledger doubts a cache from its first report. A cache made none without fleet time, nor without a callback.

**Fix.** Every cache spools a report as it starts, on its own clock, which [format 6](../format-6.md) shifts as it does rows. With no `on_flip`, what it serves follows from its grant and the time alone,
so `Vouching` works its spans out from those. Its forks use the same grant, or else start a stream of their own before they answer.

**Cost.** One more batch for each cache. One that ends in an outage takes 8 s over it, and follows its schedule meanwhile, without hearing of a halt.

**What failed.** The first version gave such a cache a callback that did nothing, and model testers found four faults in that. A cache that forks for each connection never served treatment.
A stopping one vouched for an arm that it no longer handed out. [A lost one excluded its cluster](lost-token-cache-excludes.md). And `halt` said that it applied settings with `on_flip`.
By the code, it also vouched past its lease if its thread was stalled.

Ending the vouches as it began to exit still left a few rows under the wrong arm: those that it served on control between leaving the roster and ending. So it now keeps its arms.

**Tests.** `tests/node/test_unvouched_caches.py`.
