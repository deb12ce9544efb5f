# A hung `--read` outlived its killed agent

**Found by** a model tester of clients and connectors.

**How it showed.** It held a lock that `--apply` needs, so neither the watchdog nor the next agent could restore control.

**Cause.** Only `--apply` ran in a process group that is killed with the agent.

**Fix.** Both do. Each reading starts one more small process.

**Test.** `test_a_hung_read_ends_with_its_agent`.
