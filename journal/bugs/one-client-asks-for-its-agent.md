# One client's evaluation vouched for every client of its agent

**Found by** a model tester of the clients.

**How it showed.** A setting that made requests 50% slower got `no_difference`. Only a canary read it, and shared its agent with the other client. One `curl` before the start did the same.

**Cause.** An agent reported what it had ever been asked for, and that stood for all its rows.

**Fix.** It keeps what each named client has asked for, from its stamps and its evaluations. A call's batch has `rows_asked` if that is less than the agent's own. An evaluation before the start counts for nothing.

If no client that records asks, one evaluation by hand during the run still passes. So does a backend that applies the setting for others to measure, and the agent cannot tell them apart.

**Tests.** `test_a_client_that_asks_speaks_only_for_itself` and `test_a_look_before_the_start_is_no_ask`.
