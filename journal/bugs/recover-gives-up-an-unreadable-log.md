# `recover` gave up the only fresh log, if its server could not read it

**Found by** a model tester of the operator's tools, in [the fix for a full disk](recover-gives-up-a-full-disk.md).

**How it showed.** One server was stale, one had lost its disk, and the third had restarted with `etcd` closed to its user. `recover` went on "without" the third. All 8 seals changed, 1,456 rows were absent, and a halt and a revocation were undone.

**Cause.** The launcher answered 500 when asked for its log, so it passed for a server that was gone. By reading, a log folder that could not be listed even passed for an empty disk, since `glob` hides that error.

**Fix.** The launcher reports the log as unreadable. That counts as damaged, and as perhaps the freshest. So nobody passes over it unless a majority of sound disks has data, and `recover` names the server and the error.

**Test.** `test_recover_refuses_to_leave_out_a_log_that_its_server_cannot_read`.
