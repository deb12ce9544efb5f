# A majority of etcd's members can return with empty disks, and nobody is told (open)

**Found by** a model tester, as a lead from reading the code.

**How it showed.** We reproduced it on the rule for starting alone, and not on real servers. With three of five disks empty, an empty member completes the quorum
of the other two. A write that only the three had, such as a halt while their zone was cut off, is then gone.

**Cause.** The rule takes the freshest of all the logs to have every commit. That holds only while a minority has forgotten.

**Fix.** None yet, and none was built. No disk has such a write, so nothing can bring it back. But the members could wait for `recover`, which would say to repeat recent halts and revocations.

**Test.** `test_an_emptied_majority_waits_for_an_operator_s_word` is expected to fail.
