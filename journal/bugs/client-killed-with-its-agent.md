# A named client that was killed with its agent was no death

**Found by** a model tester of the core.

**How it showed.** Eight such kills gave no death, and nobody was `unwatched`. The agent's own lost spans still withheld the verdict.

**Cause.** An agent handed its clients' names over only at an orderly stop. Each handover also dated them anew, by that stop.

**Fix.** Each watched client has a file in the agent's folder, which is dated before each of its calls is answered, and removed when it closes or is reported dead.
The next agent takes over those of the last five minutes, however the last one ended, and gives each 15 s to call.

One file of all the names would be rewritten for each new client, which is quadratic. Dating it by the agent's last look, up to a second early,
would put a crash at a flip in the block before.

**What failed.** A death is never dated before the stream that reports it. With agents that restarted faster than the 15 s of silence, five of eight deaths under treatment
were reported by the last, and counted in a control block. So one whose last sign of life is in another block than the agent's start is now dropped. The last agent is named there, as `lost` or `unwatched`.

A model tester then saw such kills ship, where a restart took half a block. The likely cause is that the time of discovery moved each death's latest date into the next block.
A client's death now lies within 15 s of its last sign of life, whenever it is reported.

Eight kills gave seven deaths in some runs. In the one that logged it, the eighth client had been killed before its agent had taken any call of its.

**Cost.** Three system calls for each call of a named client. Nothing is synced, so a power cut can lose the last seconds' changes, in a span that is named `lost`.

**Test.** `test_a_client_that_is_killed_with_its_agent_is_a_death_at_its_last_sign_of_life`, and those beside it.
