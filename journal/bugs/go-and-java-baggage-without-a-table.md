# Go and Java depended on the newest relay, and on a request before it went

**Found by** two model testers, of clients and of upgrades. None of this was released.

| How it showed | Cause | Fix |
|---|---|---|
| Under a relay of 0.8.0, Java ran control for good, and no log said why. | It took a table with no `fingerprints` for malformed. | The field may be absent. |
| Under such a relay, Go made every request that it passed on `mixed`. | It signed an empty list, which says that nothing is confirmed. | With no fingerprints, neither sends a member. |
| A service whose relay died before its first request sent no baggage, so its control counted as its callee's treatment. | Only a request read the keys. | Each welcome and poll reads them. |

**Tests.** `tests/relay/test_baggage.py`.
