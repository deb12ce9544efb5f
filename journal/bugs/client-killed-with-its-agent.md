# A named client that is killed with its agent is no death (open)

**Found by** a model tester of the core.

**How it showed.** Eight such kills gave no death, and nobody was `unwatched`. The agent's own lost spans still withheld the verdict.

**Cause,** from reading. An agent hands its clients' names over only at an orderly stop.

**Fix and test.** None yet.
