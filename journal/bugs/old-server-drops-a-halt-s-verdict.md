# An old server's write drops a halt's verdict

**Found by** a model reviewer of the manual.

**How it showed.** A test stores a halted history as an earlier release would. From 0.5.0 the verdict is gone. From 0.6.0 one that was `withheld` becomes `worse` or `harmful`.
It was not run on real old servers. By 0.6.0's code, only a `set-aside` through such a server rewrites a halted history. The halt itself stays.

**Cause.** Those releases drop the fields that they do not know.

**Fix.** A history with a halting verdict is stored in format 2, which those releases refuse. Only a server that has moved on judges, and by then no old one owns a shard, so no grant is lost.
A second key would have had to go into backups too. A verdict that 0.7.0 stored keeps format 1, which is safe among programs that are one release old at most.

**Test.** `test_a_halt_s_verdict_outlasts_an_old_server_s_write`.
