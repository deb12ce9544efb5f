# A server that could not reach S3 stayed the harm watch

**Found by** a model tester of what the code assumes of etcd, S3, SQLite and Kubernetes.

**How it showed.** The store refused the senior server alone. A treatment five times slower was never suspended, and no verdict was
announced, while the other two servers stored and sealed everything.

**Cause.** Seniority passed on only when a reader kept dying. A watch that could not read the usual levels logged that at debug level,
and learned the harm as usual.

**Fix.** A server whose probe of the bucket fails is junior to any other. If a watch still fails to read or to store for 30 s, for
whatever reason, it tells the owners, which withhold that experiment's treatment and say so in `status`.

**Tests.** `test_a_watch_that_cannot_read_says_so_to_the_owners` and the case `not-judged`, in `tests/halting/test_watch_health.py`.
