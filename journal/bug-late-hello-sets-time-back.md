# After a reboot, late Hellos set fleet time back

**Found by** a model tester of the core.

**How it showed.** Every clock was right. A server rebooted, and the nodes' first bytes were 0.4 s late, as after a lost packet. Fleet time resumed 0.4 s
behind, and all 8,000 rows of the outage were excluded as `clock`.

**Cause.** A node's word on the time is only a lower bound, and was taken as exact.

**Fix.** A Hello is written after its handshake has begun, which bounds its delay. If the wall clocks lie within that bound for all the nodes that count, they are believed.

**Test.** `test_nor_do_hellos_that_a_lost_packet_holds_up_after_a_reboot` in `tests/server/test_time_under_faults.py`.
