# An old server's write drops a halt's verdict (open)

**Found by** a model reviewer of the manual.

**How it showed.** A test stores a halted history as an earlier release would. From 0.5.0 the verdict is gone. From 0.6.0 one that was `withheld` becomes `worse` or `harmful`.
It was not run on real old servers. By 0.6.0's code, only a `set-aside` through such a server rewrites a halted history. The halt itself stays.

**Cause.** Those releases drop the fields that they do not know.

**Fix.** None yet, and none was built. A new format would make an old server stop serving the halted experiment's grants. A second key would have to go into backups too.

**Test.** `test_a_halt_s_verdict_outlasts_an_old_server_s_write` is expected to fail.
