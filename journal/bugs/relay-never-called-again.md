# A relay never called the servers again (open, and seen once)

**Found by** a model tester of the core, in a run with nine servers in far regions, under faults of servers, processes, links and homes.

**How it showed.** One relay was paused for 18 s, while two servers were down and its cluster changed homes. In the 200 s after all had healed, it had no answer, and logged nothing.
Its client ran on under the old grant, 22,305 rows waited, and so did 211 blocks. No acknowledged row was lost. One try with nine paused relays did not repeat it.

**Cause.** Unknown. Two readings of the link and the dialer found none. Nothing watched the link's task, so an error in it would have looked just like this.

**What changed.** `Link.run` now logs such an error. There is no test, since nothing repeats it.
