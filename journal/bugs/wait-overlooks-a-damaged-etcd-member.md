# `wait` called an install whole beside a damaged etcd member

**Found by** a model tester, as a lead from reading the code.

**How it showed.** A key that is damaged under a running member goes unseen until the launchers compare, every five minutes. Meanwhile `wait` said "whole", and an operator might empty one of the two sound disks.

**Cause.** `wait` had every pack read, but asked etcd's members only whether they vote.

**Fix.** Unless it is `--quick`, it reads every key from each member at one revision, and waits while they differ.

**Cost.** One read of the metadata from each member. Beside a damaged one, `wait` takes up to five minutes longer.

**Test.** `test_wait_calls_no_install_whole_beside_a_damaged_etcd_member`.
