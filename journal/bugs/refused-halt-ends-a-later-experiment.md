# A refused halt ended an experiment that was made later

**Found by** a model tester of the core.

**How it showed.** `halt x` was refused, since there was no `x`. A server that was cut off had taken it too, and committed it on its return, against the `x` that had been made and run since.

**Cause.** A server with no quorum keeps a halt of a name that it does not know, since the experiment may be newer than its last read.

**Fix.** Such a halt is marked as blind, and holds only for an experiment that existed when it was asked for. The commit, the owners' grants and the doors all
use that one test. Where the dates are within a second, or only a wall clock can date the halt, it holds. A new halt of the name replaces a blind one.

**What is left.** Until it reads the catalog again, the cut-off server cannot tell the two cases apart, so nodes that reach it run control, and their rows are excluded.

**Tests.** `test_a_halt_that_waited_on_a_cut_off_server_ends_no_experiment_that_was_made_since` and `test_nodes_are_told_of_such_a_halt_only_if_its_experiment_existed`.
