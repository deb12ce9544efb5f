# A client's death was dropped, or moved to a later block

**Found by** a model tester of the fixes, and one of reboots.

**How it showed.** A named client was killed, and its agent was down for 14 s, all within one block. A block of another experiment began meanwhile. The first experiment's seal had no death, and said `unwatched`.
After a reboot, three deaths under treatment counted in the next block, on control.

**Cause.** The ledger dated no death before the stream that reports it. So a new agent [dropped one that would move to a later block](client-killed-with-its-agent.md), for all experiments at once.
A time before the boot was raised to the boot, which hid the move from that rule.

**Fix.** A death keeps its true time. The agent marks one from before its stream as inherited, and from format 7 the ledger counts it in each open block that holds it.
The agent's rule is deleted, and so is its limit of five minutes, which had the same reason.

The ledger could not tell such a death by the stream's birth, because late rows move that back. Starting the stream at the oldest client's last call would also make the block wait
for the death. But it would list the agent in blocks that it never saw, and enrol its target there. A block that has sealed names the last agent as `lost` or `unwatched`.

**Test.** `test_an_inherited_death_counts_in_each_open_block_that_holds_it_and_in_no_other`, `test_a_client_that_was_taken_over_is_a_death_at_its_own_time` and `test_a_reboot_does_not_move_a_death`.
