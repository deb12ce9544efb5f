# A node's own suspension had two names

**Found by** CI, which failed `tests/agent/series/test_cut_off_agent.py` by chance.

**How it showed.** An agent that was cut off saw half of all requests fail, against a `halt_above` of 5%, and restored control. Afterwards the history usually said that the limit was broken.
Now and then it said "at least twice as bad". The odds against treatment add up only under one rule, so that name also wasted a trial.

**Cause.** The node told only the metric. The watch guessed the rule from which of its own thresholds was nearest at that moment. That changes as soon as it has learned what is usual,
which took about as long as the test waited before it stopped the server. The guess could also never name a limit on a metric's good side.

**Fix.** The node tells the mean that it measured. The suspension is for the limit that this mean is past, and otherwise for the default rule, as with harm that the servers see themselves.
A node of 0.8.0 tells no mean, and the threshold of its grant stands in. No seal depends on the new field.

**Test.** `test_what_the_node_measured_names_the_rule_whatever_the_watch_has_learned` in `tests/halting/test_own_watch.py`. The live test now runs at both moments, with and without a learned level.
