# The chart's lone server served a snapshot of its volume

**Found by** a model tester of the operator's tools.

**How it showed.** With `servers.count` at 1, a snapshot was put back. 58 of 62 seals changed, and a halt and a revocation were undone.

**Cause.** The note that [tells an older copy](older-metadata-served.md) was in an `emptyDir`, which ends with the pod.

**Fix.** A lone server's work folder is a claim of its own. Its settings, with the servers' token, are therefore on a disk, as they are on a real machine.

**Test.** `test_a_lone_server_s_notes_outlast_its_pod`.
