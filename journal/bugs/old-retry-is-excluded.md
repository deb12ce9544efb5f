# A retry of a forgotten call counted twice

**How it showed.** A shard remembers 57,344 calls. A retry to another agent after that many was stored again. Its seal named it, but the estimate had its rows twice.

**Fix.** The owner logs such a batch with `may_repeat`, and its rows are excluded as `retry`. The record decides, so a refold, an export and an audit all agree without the table of calls.
Only a call's first batch used to be named, since that made its id known. An excluded call's id now stays unknown.

**Cost.** A first copy that comes over 57,344 calls late is excluded too. Dropping it would lose rows that were confirmed, and a larger table only moves the limit.

**Test.** `test_an_old_retry_counts_once`.
