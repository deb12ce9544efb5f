# A ratio of series ignored its `unit`

**Found by** a model tester of the clients and connectors.

**How it showed.** `NAME_seconds_sum` per `NAME_seconds_count`, with `unit = "ms"`, sealed 400 ms as 0.4. It stayed inside its margin and its limit, and shipped.

**Cause.** Only histograms and gauges were converted.

**Fix.** Whatever `series` reads is converted, unless it is a histogram's count.

**Test.** `test_a_ratio_s_numerator_is_converted_to_its_unit`.
