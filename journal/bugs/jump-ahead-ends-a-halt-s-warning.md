# After a jump ahead, `halt` exited with 0 over a cut-off node on treatment

**Found by** a model tester of the operator's tools.

**How it showed.** Fleet time was 20 minutes behind, and `halt` named a cut-off node. After `clock --accept` it exited with 0. The node served 596 requests on treatment in the next 20 s.
A jump past a planned end hid such a node too.

**Cause.** Servers date the end of a lease, and of an experiment, in fleet time, which jumped. A cut-off node counts both on its own clock, which did not.

**Fix.** Before a jump, each experiment that is not over notes in its history when the last lease from before the jump runs out. Until then its end is not taken on the servers' word.
A node is named, and stays on the roster, unless it has a receipt for the halt, or its watermark shows that its own clock has passed the end. The number of blocks does not change.

**What was tried first.** 1d271828 refused the jump while a halt was unconfirmed. That left out planned ends, and a halt just after the jump. Refusing a jump for any silent node would
miss one that had only just been cut off, and a large fleet always has one.

**Cost.** One more field in a history, and one write for each live experiment before a jump. A server of 0.6.0 drops the field if it writes that history.

**Test.** `test_a_cut_off_node_is_named_after_a_jump_past_the_planned_end` in `tests/halting/test_jump_ahead.py`, `test_halt_names_a_frozen_node_after_clock_accept`, and `test_status_names_a_node_that_missed_a_jump_past_the_planned_end`.
