# The Node.js example counted as dead if it stopped while its agent restarted

**Found by** a model tester of the clients.

**Cause.** It tried its closing call once, though [the next agent now remembers it](crash-that-stops-its-agent.md).

**Fix.** It tries for 10 s, and also sends a batch again after a 408. A client that ends while its agent is away for longer leaves what a crash does, as the manual says.

**Test.** `test_the_node_example_says_goodbye_again_until_it_is_heard`.
