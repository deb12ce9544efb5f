# The baggage of a caller that has reached no server is ignored (open)

**Found by** a model tester of the clients.

**How it showed.** Two services had a credential each. The caller started in a cut and ran control, and the other included 276 of its requests as treatment.

**Cause.** With no grant, a node signs with its own token, which the other cannot check.

**Fix.** None yet. The two share no secret, so today that member is one that any outsider could send, to have requests excluded at will. The install's certificate is no secret either.
Each `client.toml` would need a key of the install's, or each grant one for every credential.

**Test.** `test_a_caller_with_no_grant_and_its_own_token_is_believed`, which is expected to fail.
