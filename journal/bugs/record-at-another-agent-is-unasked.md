# Rows that are evaluated at one agent and recorded at another count as lacking the arm

**Found by** a model tester of the core.

**How it showed.** A client evaluated at one agent, and spread its record calls over two. A sound verdict was withheld, where 0.6.0 gives it.

**Cause.** An agent reports only its own evaluations, and format 6 applies that to all its rows.

**Fix.** Each signed stamp says whether its client had asked for that experiment, and the agent that records it takes that over. Taking any stamp for an ask would let one
experiment's flag vouch for another's. The field is appended to the stamp, so agents of 0.6.0 still read it during an upgrade.

**Test.** `test_rows_that_were_evaluated_at_another_agent_have_asked`.
