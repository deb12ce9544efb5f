# A disk that `recover` left out leads at the next restart

**Found by** a model tester of the fixes to storage.

**How it showed.** The server returned before its seat was vacated, and was refused. When all three restarted, its etcd went first, and no read was answered for at least 50 s.

**Cause.** `recover` keeps the cluster's id, and nothing records the refusal, so the highest term wins.

**Fix.** A member that starts on `recover`'s word writes a dated key. Launchers find it in each disk's database and log (`deploy/etcd/epoch_markers.py`).
A log that is fresher than another, and lacks a key which that has applied, went on apart. It does not start, and the others treat it as damaged.

Vacating the seats at once was not built. The disk that was left out does not know of that, so it would still start first, and the others would take their seats from its list.
A note in the data folder would not change in one step with the log.

**What is left.** The key reaches a database up to a second after it is committed. Once the others have passed the disk, it is refilled like any old one.

**Test.** `test_a_disk_that_recover_left_out_does_not_lead_at_the_next_restart`.
