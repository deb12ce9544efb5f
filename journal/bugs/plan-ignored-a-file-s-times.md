# `plan` took a length that its file's times rule out

**Found by** a model tester of the clients and connectors.

**How it showed.** For numbered blocks whose times were 5 minutes apart, `--history-block 1h` planned 153 days, where 20 were right.

**Cause.** `analyze` and `plan` each checked the length, and only one looked at such times.

**Fix.** Both ask the grid.

**Test.** `test_they_bound_a_plan_s_history_too`.
