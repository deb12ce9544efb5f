# A cache's child that runs a slow `preexec_fn` counts as a death (open)

**Found by** a model tester of the clients.

**How it showed.** Blocks began during a `preexec_fn` of 0.4 s, and six of them had five false deaths.

**Cause.** A cache's child starts a stream as its parent moves on. `subprocess` then calls `exec` from C, which leaves the spool as a kill would.

**Fix.** None yet. A cache's child may serve without ever using the node, so to excuse it would hide real deaths.

**Test.** `test_a_cache_s_child_that_runs_a_program_after_a_slow_preexec_fn_is_no_death`, which is expected to fail.
