# The baggage of a caller that has reached no server is ignored

**Found by** a model tester of the clients.

**How it showed.** Two services had a credential each. The caller started in a cut and ran control, and the other included 276 of its requests as treatment.

**Cause.** With no grant, a node signs with its own token, which the other cannot check.

**Fix.** Such a node also signs with a key that follows from its cluster and its token's digest. Where a cluster has several credentials, each grant has all their keys.

| Other option | Why not |
|---|---|
| Believe an unsigned member that confirms nothing | Any outsider could have requests excluded at will. |
| A key of the install's in each `client.toml` | Files that are already deployed would lack it. |

**Cost.** 18 bytes in a grant for each credential, and as many hashes for a member that is forged. Whoever can read the metadata can make these keys, and so have requests excluded.

**What failed.** The new key at first replaced the token's. A model tester showed that nodes of 0.6.0 and new ones then ignored each other, even with one credential. So the second tag
follows the empty stamps, where 0.6.0 finds an unreadable token and excludes the request.

**Test.** `test_a_caller_with_no_grant_is_believed_only_if_its_token_works_for_the_cluster`.
