# An upgraded member shut out an old leader that had been out of reach

**Found by** a model tester of the operator's tools, before it was released.

**How it showed.** With the operator's own certificates, the last old server was cut off for 10 s as another was upgraded. That one's etcd never caught up until it was restarted.

**Cause.** A launcher looked only once for members that still show those certificates.

**Fix.** It looks again whenever its member has failed.

**Test.** `test_a_member_that_failed_looks_again_for_those_of_an_earlier_release`.
