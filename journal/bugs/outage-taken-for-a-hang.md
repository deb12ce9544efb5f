# An outage of etcd was taken for hung requests

**Found by** a model tester of the harm watch.

**How it showed.** With etcd down for 170 s, a busy node used up its credit while quiet ones were still heard. A harmless experiment was suspended for vanished
traffic.

**Cause.** The first fix for harm without a quorum ran a shard's clock while any node was heard.

**Fix.** It runs only while all are, and none has left. A node's credit is judged with the batches in the stuck commit too, which a first try missed. A node that has called again, and so can send nothing, counts as unheard, so its shard is withheld after
45 s.

**Test.** `test_without_a_quorum_traffic_is_judged_only_while_every_node_is_heard`, in `tests/halting/test_watch_health.py`.
