# A damaged leader and its copy outvoted the last sound member

**Found by** a model tester of the operator's tools.

**How it showed.** One bit flipped in the database of etcd's leader, and another server rebooted. Within five minutes all three had the bad bit, and the experiment could not be read.

**Cause.** The returning member was filled from the leader. Members were compared by numbers alone, so the sound one differed from two, and was replaced.

**Fix.** The comparison also lists the keys that match no checksum. Members with such a key that another lacks cannot outvote it. A member that finds a sounder one makes that the leader,
and is then replaced, if the others are a quorum. A new member compares as soon as it has caught up, so the damage spreads no further.
Damaged members go one at a time, by name. A second model tester suspected that two could otherwise stop together.

**Test.** `tests/deploy/test_comparing.py`.
