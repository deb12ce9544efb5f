# Refused watches wedged the agent for good

**Found by** a model tester of the agent's targets.

**How it showed.** After about a hundred refused watches of pods, every call to the API server timed out, though the right had been given back. `halt` could not set control.

**Cause.** The Kubernetes client does not close the response of a refused watch, and its pool has a hundred connections.

**Fix.** The agent's handler of a watch's errors closes the response.

**Test.** `test_refused_watches_use_up_no_connections`.
