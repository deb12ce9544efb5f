# A metric whose values all turned to `None` suspended nothing

**Found by** a model tester of the harm watch's fixes.

**How it showed.** Under treatment every latency was `None`. The verdict was withheld, but treatment ran on, and no limit could be broken.

**Cause.** A look with no values counted for nothing. An earlier try counted `None` with the infinite values, and halted a better cache that had fewer misses to time.

**Fix.** The running totals count the rows that name a metric, and the share that has a value is watched. The bar is a hundredth of the usual share. Such a suspension stands in the way of
shipping like any other, but never halts, since a perfect cache looks the same. Where another would halt, it lasts six hours. A metric that has only `None` without treatment too
is left alone for twelve hours, so one that has values now and then costs one suspension of under half an hour. On a real server, treatment was withdrawn after 41 s.

**What is left.** A metric that is left out of `record` altogether is not counted, since a job that has ended looks the same. The verdict's checks cover it.

**Tests.** `test_a_metric_whose_values_all_turn_to_none_suspends`, and those with a guardrail in `tests/halting/test_cannot_judge.py`.
