# After a jump ahead, `halt` exited with 0 over a cut-off node on treatment

**The fix below, 1d271828, is not shipped.** It gave `routes` an argument that `test_set_back.py` does not pass.

**Found by** a model tester of the operator's tools.

**How it showed.** Fleet time was 20 minutes behind, and `halt` named a cut-off node. After `clock --accept` it exited with 0. The node served 596 requests on treatment in the next 20 s.

**Cause.** Servers date the end of a lease in fleet time, which jumped. A cut-off node counts it on its own clock, which did not.

**Fix.** `clock --accept` refuses a jump ahead while a halt is unconfirmed and its leases run. `create` already made none before then. So the jump can wait for one lease, unless the node is marked gone.

**What was not done.** Moving the end of the leases with the jump would change how many blocks a halted experiment has, and needs a new stored field.

**Still open.** A jump can bring a running experiment's planned end forward. A cut-off node then follows its schedule until that end comes on its own clock, or its lease ends, while `halt` says that the experiment has finished. Nodes give no receipt for a jump or a planned end. Refusing every such jump would undo the documented way to skip blocks. No fix was built. Halting before the jump avoids it.

**Not traced.** In 3 of 20 runs of a test on real processes, the first `halt` exited with 0 over a frozen node, before any jump. Each came in block 0, just after the node froze and the server's wall clock stepped a day ahead. That test is not in the suite.

**Test.** `test_time_jumps_ahead_only_once_a_halt_is_confirmed_or_its_leases_have_ended`, in `tests/reports/test_receipts.py`, and the expected failure `test_a_cut_off_node_is_named_after_a_jump_past_the_planned_end`, in `tests/halting/test_jump_ahead.py`.
