# The promise check saw values of another time in a scraped block

**Found by** our own promise check, once, at a load of up to 130. That record was not kept.

**How it showed.** A block's sum of `work` was not its count times the block's own value.

**Likely cause.** The check's service. Python's Prometheus client reads a histogram's buckets and then its sum, and `observe` adds to the sum and then to a bucket.
A thread switch between the two gives a page whose sum is ahead of its count. If that page is the first or last of a kept window, the agent's exact totals show it.

| Trial, with no agent | Pages or blocks | Wrong |
|---|---|---|
| The service is frozen across the washout's end. This was our first guess. | 400 | 0 |
| It shares one core with three busy processes. | 8,439 | 5 |
| The same, with the fix | 19,799 | 0 |

A run has about a hundred such pages, so one run in 17 would fail at that load. We read the agent's paths for restarts, probes and gauges, and found no other cause.
Without the record, that is not proof.

**Fix.** The service holds one lock while it counts a request, and while it makes a page. The check's demands are unchanged. For a real service, a torn page moves
one request's value into the interval before its own.
