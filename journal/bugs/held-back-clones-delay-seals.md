# Open: clones delay a cluster that is catching up, one after another

**Found by** the simulation's seed 339. Five blocks had not sealed 40 s after the faults ended. The last of them was some 3 s away, at the pace of the others.

**Cause.** A shard with too many open blocks holds back batches. It learns that a stream has a clone only when it takes that stream's batches. The clone then goes on as a new stream,
which blocks wait for, and after whose report they wait for newborn nodes. That was about 7 s for each clone, in turn. The seed has five clones, and room for 3 summaries where a real shard has 8,192.

The seed began to fail when held-back streams came to count as heard. That adds records to the log, so the seed draws other faults: before, it had three clones and shorter outages.
The trace shows no wait that those records cause. To undo that fix would only hide this, and would name live nodes as missing again.

**Partly fixed.** A clone's new stream now reports as soon as it has a grant, where it waited about 3 s for its turn. Seed 339 passes every check again,
with its limit unchanged. Clones are still found in turn, and each costs the wait for newborn nodes. Taking a contested stream's batches at once would end that. But one stream can fill
every open block, and the limit is what keeps a checkpoint inside a segment.

**Tests.** In `tests/simulation/test_one_speaker.py`: `test_a_clone_s_new_stream_reports_without_waiting_for_its_turn`, and
`test_a_cluster_that_is_far_behind_finds_its_clones_together`, which is expected to fail. It draws no faults, so no other change can make it pass by chance.
