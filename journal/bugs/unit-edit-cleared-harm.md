# An edit of a guardrail's unit turned `harmful` into "Ship it"

**Found by** a model tester of the core.

**How it showed.** A fraction fell from 0.970 to 0.964, and was `harmful` with `auto_halt = false`. An edit gave it `unit = "share"`, and the run shipped with no note of the edit.

**Cause.** Since rates of successes are judged by their failures, the unit chooses the default margin. The rule for edits still took a unit for something that is only shown.

**Fix.** `Metric.rate_unit` is the one thing that both ask. An edit that changes it is announced, and the run is judged both ways. Of a metric's other fields, only `counter` changed what is measured
and went unannounced, so it now counts as a redefinition too.

**Tests.** `test_harm_to_a_rate_of_successes_is_not_cleared_by_another_unit`, `test_reading_a_counter_another_way_could_flatter`.
