# `plan --prometheus` said that a native histogram is no histogram

**Found by** a model tester of the connectors.

**How it showed.** It told the user to check that the name was a counter's or a histogram's, which it was.

**Cause.** It reads `_sum` and `_count`, and a native histogram is stored without them.

**Fix.** The refusal says what is needed. Reading native histograms would be a new feature, and an agent could not scrape one for the run either.

**Test.** The refusals in `tests/agent/series/test_plan_and_quantiles.py`.
