# An old Sentinel primary serves the clients that are cut off with it

**Found by** the developers.

**How it shows.** A partition leaves a primary and some clients on one side, and the Sentinels and the agent on the other. The Sentinels promote a replica, and the agent
retires the old primary. That keeps the arm which it had, and the requests that it serves are included under whichever arm is due.

**Cause.** Nothing says which server a request used, and a server that the deployment did not list was taken to have served nothing.

**The first fix.** The agent keeps the last reading of each server that its Sentinels give up. If the same process returns with other counts of lookups, its absence is
not excused, and is in doubt in every block that is still open. If the clients were cut off from Switchback's servers too, those blocks have waited for them.
Counting goes on by itself afterwards.

**Cost.** A busy primary that was only paused also returns with more lookups than at its last reading. The open blocks then lose its whole absence, where they lost 12 s of it.

**What that left open.** A block that seals before the server returns includes its requests. So does any block if the server restarts before it returns, if it
took only writes, or if the agent restarts meanwhile.

The agent cannot know in time. A lost machine and a partition give it the same silence, and the same answers from the Sentinels. The clients are not ours, and do not say
which server they used. Valkey has no setting that lapses, and `min-replicas-to-write` stops only writes. A seal never changes, so later evidence comes too late.

**What was tried.** We built the safe side: a server that was serving, and fell silent on an open connection, was not retired. With a real Sentinel and a stopped
primary it excluded every block until the primary returned or `--retire` was run. But a lost primary is the ordinary failover, which the agent is promised to follow
by itself, so we took it out again. It would also have missed a firewall that refuses.

**The safe side, after all.** A model tester of the promises then got `no_difference` for a true loss of 10%. So a server is not retired if it had clients, and a call on an open connection
timed out. Its cluster is excluded, and `status` says why, until it returns or `--retire` is run. That is the price of losing a primary's machine. These go on counting by themselves:

- A process that ends or crashes, since that closes the agent's connection.
- A replica that has served no lookup, such as a primary that has handed over.
- A server of a Valkey cluster without `cluster-allow-reads-when-down`, which stops serving when it is cut off.

A firewall that resets open connections and then refuses new ones sends the bytes of a crash. Excluding for that would end the counting at every deploy that replaces a server, so seals only name it as `unreached`.

**Tests.** `tests/agent/test_cut_off_primary.py`, and `test_a_primary_that_may_only_be_cut_off_excludes_its_cluster`.
