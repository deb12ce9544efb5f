# The weights were not the fleet's

**Who found it.** A model tester of verdicts, on a real server or with files.

**How it showed.** A cluster that an edit added for the last fifth of a run had 18% of the say, and its loss shipped. A cluster of 2 pods counted as much as one of 38. Under a daily cycle, percentages held the truth in 7 runs of 24.

**Cause.** A cluster counted only for its time in the run, a gauge had one count for each tick, and control's level came from the short pairs' hours.

**Fix.** A cluster counts as if it had always been listed, in the holds too, and the check `joined` waits for its first short pairs. A mean of gauges counts each cluster for its series. One that an edit removed still counts for its time, or removing it would clear its harm, and the check `left` keeps its gain from hiding a loss. Control is the mean of its own blocks, by hour of the day.

**Tests.** The tests under "The weights are not the fleet's" in `tests/analysis/test_against_a_launch.py`, and `test_a_mean_of_gauges_counts_each_cluster_for_its_series`.
