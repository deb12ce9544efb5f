# A cache's child that runs a slow `preexec_fn` counts as a death

**Found by** a model tester of the clients.

**How it showed.** Blocks began during a `preexec_fn` of 0.4 s, and six of them had five false deaths.

**Cause.** A cache's child starts a stream as its parent moves on. `subprocess` then calls `exec` from C, which leaves the spool as a kill would.

**Fix.** A child whose stack shows that `subprocess` forked it is bound to run a program, so it starts no thread and follows no flip. Excusing every cache's child would hide real deaths.
A `preexec_fn` under uvloop is not recognised. A cache with no `on_flip` no longer gives its children a thread at all.

**Test.** `test_a_cache_s_child_that_runs_a_program_after_a_slow_preexec_fn_is_no_death`.
