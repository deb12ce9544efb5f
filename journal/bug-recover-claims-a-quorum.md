# `recover` claimed a quorum that never came

**Found by** a model tester of the doors.

**How it showed.** `recover` printed "etcd has a quorum again" and exited with 0, and nothing was ever acknowledged.

**Cause.** It returned as soon as any launcher waited for nothing, which is also true of a running member with no leader. The voters were a
dead server and one survivor, and the third had no vote.

**Fix.** It succeeds only once etcd has taken a write. Otherwise it fails, with each member's reason and the step that mends it. One bad
link no longer leads to that state: see [the other bug](bug-one-launcher-unseats-a-healthy-member.md).

**What is left.** Two faults can still lead there, and `recover` then fails. etcd's `--force-new-cluster` was considered and not tried. It drops
the entries that a member has not yet seen committed, which can be acknowledged writes. A test is expected to fail.

**Tests.** `test_recover_claims_only_a_quorum_that_takes_a_write` in `tests/deploy/test_stuck.py`.
