# Another experiment's block edge drops a client's death (open)

**Found by** a model tester of the fixes.

**How it showed.** A named client was killed, and its agent was down for 14 s, all within one block. A block of another experiment began meanwhile. The first experiment's seal had no death, and said `unwatched`.

**Cause.** A new agent cannot date a death before its own start, so it [drops one that would move to a later block](client-killed-with-its-agent.md). One report serves all experiments, so any one's edge drops it for all.

**Why it is open.** No fix was built. It needs a death that names its experiments, which changes the wire. Undoing the rule would be worse: it kept treatment's deaths from being charged to control.

**Test.** `test_a_client_that_was_taken_over_is_a_death_though_a_neighbour_s_block_has_ended` is expected to fail.
