# A disk that `recover` left out leads at the next restart

**Found by** a model tester of the fixes to storage.

**How it showed.** The server returned before its seat was vacated, and was refused. When all three restarted, its etcd went first, and no read was answered for at least 50 s.

**Cause.** `recover` keeps the cluster's id, and nothing records the refusal, so the highest term wins.

**Fix.** None yet. `recover` could vacate such seats at once.

**Test.** None yet.
