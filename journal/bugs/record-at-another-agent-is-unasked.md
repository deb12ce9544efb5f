# Rows that are evaluated at one agent and recorded at another count as lacking the arm

**Found by** a model tester of the core.

**How it showed.** A client evaluated at one agent, and spread its record calls over two. A sound verdict was withheld, where 0.6.0 gives it.

**Cause.** An agent reports only its own evaluations, and format 6 applies that to all its rows.

**Fix.** None yet. The signed stamp could carry what was asked. Taking any stamp for an ask would let one experiment's flag vouch for another's.

**Test.** None yet.
