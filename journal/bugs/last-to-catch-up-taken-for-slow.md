# The last servers to catch up were taken for slow, and three of six then got twice the work

**Found by** the run of nine servers in [recovery at full size](../recovery-at-full-size.md).

**How it showed.** All servers restarted, and caught up. A zone was lost 50 s later. Three of the six that were left then fell behind for good, beside three that were a third idle, and the worst wait was 139 s.

**Cause.** A server that lagged while most kept up had its work counted double for ten minutes. At the end of any common backlog, that is true of whichever finish last. Four of nine were so marked in one second,
and 89 shards moved. After the zone's loss the marked were half of all, and no other could be marked until they were fewer, so nothing corrected it.

**Fix.** Nobody counts as slow while most lag, or for 20 s after. A step is smaller the fewer keep up, and any server can take one, so a wrong verdict is evened out. No shard is moved to an owner that lags.

**Test.** `test_the_last_to_catch_up_still_take_their_part_of_a_lost_zone` and `test_servers_of_uneven_speed_come_to_keep_up_if_together_they_can`, in `tests/server/test_assigner.py`.
