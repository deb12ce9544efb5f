# A slow Valkey had its healthy agent killed

**Found by** a model tester of clients and connectors.

**How it showed.** Commands of 2.5 s, each within `--timeout`, made the watchdog take the agent for hung.

**Cause.** A reading that connects anew makes several calls, and the watchdog heard nothing between them.

**Fix.** The agent beats while it waits for a reading, for as long as all its calls can take. A reading that hangs beyond its own timeouts is so noticed that much later.

**Test.** `test_the_watchdog_hears_from_an_agent_that_waits_for_a_slow_reading`.
