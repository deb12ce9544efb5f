# A malformed transaction was answered with 500

**Found by** a model tester of the operator's tools.

**How it showed.** `POST /peer/v1/metadata`, which needs the servers' token, answered 500 to a body that it could not decode, or that was past etcd's limits.

**Cause.** The first error is also that of damaged stored data, and the second was taken for a bug in the server.

**Fix.** The route checks the body first, and answers 400 with the reason.

**Test.** `test_a_malformed_transaction_is_the_caller_s_fault` in `tests/backup/test_hard_restores.py`.
