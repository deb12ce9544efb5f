# `status` hung the owners while 100 experiments were paused and ingest was behind

**Found by** two runs of nine servers in [recovery at full size](../recovery-at-full-size.md).

**How it showed.** About half a minute after `pause --all`, ingest fell to a fifth. Half of the owners did not answer their servers for 15 s, and were killed.

**Cause.** A receipt that waits in a batch counts, so a report decoded each stream's last waiting batch. It did so again for each stop: half a million times in an owner with 5,500 streams.

**Fix.** A report decodes it once, and counts stops as work when it decides to let other tasks run.

**Test.** `test_a_report_reads_a_stream_s_waiting_batch_once_however_many_stops_there_are`, in `tests/server/test_quick_failover.py`.
