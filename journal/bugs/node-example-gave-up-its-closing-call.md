# The Node.js example gave up its closing call

**Found by** a model tester of the clients and connectors.

**How it showed.** It was stopped just after its agent, and the next agent counted a death. By its code, it also dropped a batch after a 408.

**Cause.** It took an absent agent to have forgotten it, but an agent leaves its clients to the next. No release did.

**Fix.** It retries after a 408, and its closing call for 10 s. If no agent is back by then, the ending is still a death: a crash at that time would look the same. The tester's script starts the next agent only after the app has ended, and so still counts one.

**Test.** `test_the_node_example_sends_its_last_rows_and_its_closing_call_again`.
