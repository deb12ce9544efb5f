# `halt` named a replaced agent long after its lease had ended

**Found by** [the check of halts](../many-halts.md).

**How it showed.** An agent was replaced without its folder, while servers were paused in turn on a busy machine. With a lease of 30 s, `halt` still exited with 1 after 67 s.

**Cause.** The lease was compared with the agent's silence, which counts only the time in which the cluster's owner worked.

**Fix.** It is also cleared when the halt's last lease ends by fleet time, as a node is.

**Test.** `test_a_replaced_agent_is_named_until_its_lease_ends_though_its_owner_was_away`.
