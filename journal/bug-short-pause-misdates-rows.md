# After a short pause of a server's machine, rows were included in the wrong block

**Found by** a model tester of the fixes to the servers.

**How it showed.** A server's virtual machine stood still for 1.8 s. Nodes with right clocks then confirmed the last block's arm up to 0.6 s
into the next, and 200 of 22,242 included rows were wrong.

**Cause.** Until the server had heard the others, its door gave a time that was behind. A node took that for a step, and the same door bore
it out. An owner on that machine also dated other doors' rows no later than its own time.

**Fix.** Once a node's time is put back by over 0.1 s, the rows that it has not cut are in doubt, and no round trip in the next 4 s bears a
batch out. An owner leaves a batch for up to 5 s if its door had it at a time that the owner has not reached.

**What did not work, and what is left.** Such nodes still serve the last arm for that moment. Their rows are excluded as `clock`.

**Tests.** `test_no_row_is_included_in_the_wrong_block_after_a_short_pause_of_a_door_s_machine` in `tests/server/test_lost_time.py`.
The test after it shows what is left, and is expected to fail.
