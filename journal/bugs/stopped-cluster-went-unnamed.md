# A cluster that had stopped could go unnamed

**Found by** one failure of `test_each_mishap_gets_its_own_verdict` on a busy machine.

**How it showed.** A verdict did not say that one cluster had reported nothing for six blocks. In other runs it dated that four blocks late.

**Cause.** A silence is named only until its stream leaves the roster. So that block did not count as wholly lost, and the run's last two must.

**Fix.** A block with no measurements, whose nodes were all silent from its start, is lost.

**Test.** `test_the_block_in_which_a_stopped_cluster_s_nodes_leave_the_roster_is_lost_too`.
