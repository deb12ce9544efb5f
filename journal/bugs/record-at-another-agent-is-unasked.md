# Rows that are evaluated at one agent and recorded at another count as lacking the arm

**Found by** a model tester of the core.

**How it showed.** A client evaluated at one agent, and spread its record calls over two. A sound verdict was withheld, where 0.6.0 gives it.

**Cause.** An agent reports only its own evaluations, and format 6 applies that to all its rows.

**Fix.** Each signed stamp says whether its client had asked for that experiment, and the agent that records it takes that over. Taking any stamp for an ask would let one
experiment's flag vouch for another's. The field is appended to the stamp, so agents of 0.6.0 still read it during an upgrade.
In three alternate runs on a loaded machine, signing took 3.0, 2.6 and 2.8 µs before, and 3.4, 3.6 and 3.7 µs after. Reading a measurement took 11.1, 9.8 and 9.2 µs, and then 9.4, 10.0 and 10.1 µs.

At first that held for all the agent's unnamed clients from then on. A model tester showed that one retry of a canary's then hid them, so it holds only for that call, or its named client.

**Tests.** `test_rows_that_were_evaluated_at_another_agent_have_asked` and `test_a_retry_asks_only_for_its_own_rows`.
