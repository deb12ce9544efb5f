# Behind `/federate`, treatment's crashes were charged to control

**Found by** a model tester of clients and connectors, in the fix for a crash that misses a scrape.

**How it showed.** With no `up` on the page, an app was killed 3 s before the end of each treatment block, and was back 9 s later. One death counted under treatment and four under control, and the check passed.

**Cause.** Only its return shows such a death, and its block had been sealed by then. What was left of the span began with the next block.

**Fix.** The source's watermark waits a minute for an instance that has left the page. Once the watermark has left the block of its last sample, it is forgotten, so a death counts in its own block or in none.
For gauges too, it is now dated by that sample. And a restart of one job no longer marks the series of another on its instance.

**Cost.** A replica that is scaled in can delay a seal by a minute.

**No fix is possible** for one that is back much later, in another block. A treatment that needs fewer replicas has those bytes. Its `up` tells them apart.

**Test.** `test_a_block_waits_for_a_federated_process_that_crashes_just_before_its_end`, and those after it.
`test_a_federated_process_with_no_up_that_is_down_until_well_into_the_next_block_has_died` is expected to fail.
