# A term of a sum that no process has read as 0

**Found by** a model tester of the clients and connectors.

**How it showed.** With `queue_ready + queue_delay`, where the app had `queue_delayed`, a fiftyfold queue shipped, and `create --check` passed.

**Cause.** Only a ratio's terms were each checked. A sum of gauges or histograms went by its best.

**Fix.** Every metric's terms are checked. A sum is named `uncertain` until some source of that agent has shown each name. A ratio's marker would have let one agent vouch for another, but it changes the plans of stored experiments. So a sum over services that different agents read is now withheld, as such a ratio was. That is an expected failure, and needs a marker for each term.

**What failed.** The values were first made invalid. A model tester showed that a limit on such a sum then went blind.

**Test.** `test_a_term_of_a_sum_is_a_zero_only_once_some_source_has_shown_its_name`.
