# `recover` gives up the only fresh disk because it is full

**Found by** a model tester of the operator's tools.

**How it showed.** Of three servers, one had been down, one had lost its disk, and one had restarted on a full disk. `recover` said only that etcd had a quorum again.
Six seals were remade, 851 rows were absent, a halted experiment ran, and a revoked token worked.

**Cause.** Any word from `recover` let launchers pass over every member whose etcd failed to start, even one with the only fresh log.

**Fix.** Unless a majority of sound disks has data, nobody passes over a log that is fresher than all of them, and `recover` refuses. It names the server, and says how to mend it or give it up.

A rule for full disks alone was not built: a wrong owner or a read-only mount fails in the same way.

**Cost.** If that disk is truly damaged, the operator must move its `etcd` folder away.

**Tests.** `test_no_word_passes_over_the_only_fresh_log_while_its_server_answers` and `test_recover_refuses_to_leave_out_the_only_fresh_log`.
