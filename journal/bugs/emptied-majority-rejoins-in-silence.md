# A majority of etcd's members returned with empty disks, and nobody was told

**Found by** a model tester, as a lead from reading the code.

**How it showed.** On the rule for starting. With three of five disks empty, an empty member completed the quorum
of the other two. A write that only the three had, such as a halt while their zone was cut off, was then gone.

**Cause.** The rule takes the freshest of all the logs to have every commit. That holds only while a minority has forgotten.

**Fix.** If most voters have no log, no quorum forms until a disk is back or an operator runs `recover`. The reason says to repeat recent halts and revocations, since nothing can bring them back. Only voters count, as the running member knows them, so a first start or new seats never wait: every election had a majority with logs. On real servers, two of three and three of five waited, and `recover` kept what the rest had.

**Cost.** An install that loses most disks at once no longer heals without an operator.

**Test.** `test_an_emptied_majority_waits_for_an_operator_s_word` and `test_members_that_have_yet_to_take_their_etcd_members_are_no_emptied_majority`. The test of every order of starts now gives the operator's word where most disks are empty.
