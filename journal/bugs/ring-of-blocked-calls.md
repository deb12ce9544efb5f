# A ring of blocked calls stops all acknowledgements

**Found by** a model tester of the core, with lasting cuts between real servers.

**How it showed.** s1 could not call s2, nor s2 s3, nor s3 s1, though every pair could still connect the other way. Nothing was acknowledged for the minute that this lasted.
Acknowledgements resumed at the heal, and `audit` passed.

**Cause.** etcd loses its quorum. It seems to keep writing to the connections from before the cut, whose packets vanish with no error: when we reset them during the cut,
it took writes again within 3 s. The simulator has no such etcd, and there the servers work through a ring of blocked calls.

**Fix.** etcd writes on the connections that it accepts, and has no flag for their timeout. So the launcher copies its child's sockets with `pidfd_getfd`, and sets `TCP_USER_TIMEOUT`
to 5 s. That also ends the blocked write which held up [vacating a seat](../vacant-seats.md). Restarting a member was not built, since it would wait for launchers that it cannot call.
Nor was a proxy, which would put Python in every commit.

**What is left.** That call needs Linux 5.6, and a container's seccomp profile may forbid it. The launcher then logs so, and both faults remain. Docker's default profile allows it with `SYS_PTRACE`, which the chart adds under `servers.allowPtrace`.
That is off by default, since Pod Security's baseline refuses such a pod. It has not been run under a real container runtime. To inject the call with `ptrace` needs no capability, but code for each processor, and was not built. A ring that drops every packet is another matter, since no two servers can then talk at all.

**Test.** `test_etcd_takes_writes_though_each_server_cannot_call_the_next`. `test_etcd_outlasts_a_ring_in_a_container` and `test_etcd_commits_while_an_etcd_member_is_vacated_in_a_container` are expected to fail.
