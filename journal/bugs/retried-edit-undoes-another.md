# A retried edit undid one that was made in between

**Found by** a model tester of the core.

**How it showed.** A retry with the same `request` and bytes put back an earlier webhook, or earlier arms.

**Cause.** The webhook moved before the retry was recognized. And a request with no coin is given the latest one, after which it no longer matched its own version.

**Fix.** A retry is recognized first, whatever its coin. An edit of only the webhook makes no version, so the history keeps the last 100 such requests.
A server of 0.6.0 ignores them, and drops them when it writes that history.

**Test.** `tests/schedule/test_crossed_requests.py`.
