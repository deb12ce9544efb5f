# A busy server was still taken for dead while all were busy

**Found by** two runs of nine servers in [recovery at full size](../recovery-at-full-size.md).

**How it showed.** About 10 s after a restart of all, with every machine full, the assigner was found dead, and was back within 3 s. Its 46 shards moved, and about 100 more moved to even that out.

**Cause.** A server that is behind gets only a quarter of its slack once it misses a call. When all machines are full, a missed call says little. The assigner's process has the most to do, so it was the first to miss.
In one run, `pause --all` also worked out the costs of 100 experiments in one turn of another server's loop. The others then said that they could not call it, and it lost its shards too.

**Fix.** While most servers ask for slack, a silent one gets all of its own, or of theirs. That is capped by the time that the install's nodes take to reconnect, so a small install fails over as before. A pause yields between experiments.
The logs did not say how much slack was asked for, and starving every simulated server did not bring the verdict about. So the rule is shown as a function, and we inferred that it covers those runs.
It is not the whole cure: in one of eleven later runs, a server that runs etcd was found dead for 2 s, half a minute after a zone's loss.

**Test.** `test_while_most_are_busy_a_silent_server_keeps_its_shards_for_longer`, in `tests/server/test_quick_failover.py`.
