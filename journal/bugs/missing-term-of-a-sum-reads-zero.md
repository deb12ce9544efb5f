# A term of a sum that no process has read as 0

**Found by** a model tester of the clients and connectors.

**How it showed.** With `queue_ready + queue_delay`, where the app had `queue_delayed`, a fiftyfold queue shipped, and `create --check` passed.

**Cause.** Only a ratio's terms were each checked. A sum of gauges or histograms went by its best.

**Fix.** Every metric's terms are checked. Each source reports a bit for every term that its agent has never seen (`lacks`). The ledger names a block's sources `uncertain` if all of them lack one term. A marker column for each term was rejected, since it changes the plans of stored experiments. A split cluster is judged by shard, which can only name more.

**What failed.** The values were first made invalid. A model tester showed that a limit on such a sum then went blind. Next each agent judged alone, which withheld a sound sum over services that different agents read.

**Test.** `test_a_term_of_a_sum_is_a_zero_only_once_some_source_has_shown_its_name`, and the one after it.
