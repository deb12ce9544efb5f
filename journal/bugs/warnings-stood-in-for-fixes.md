# Three warnings stood in for fixes

**Who found it.** A model reviewer of the promises, from our own calibration, and a model tester of stops.

**How it showed.** Runs of three to seven days shipped rare stalls in up to 53%, and `plan` advised such lengths. Behind a shared autoscaler, `matched` was wrong in 90%. A pause could swallow the longest hold.

**Cause.** Each got only a clause in the first line.

**Fix.** Without `settles_within`, nothing ships before 11 days of real running, under `matched`, or after a longest hold that was mostly paused. `create` says so, and `plan` advises no such run. We did not add flips of the whole fleet to `matched`, since short ones cannot show an autoscaler, and long ones are the default schedule.

**Tests.** The tests under "A warning stands in for a fix" in `tests/analysis/test_against_a_launch.py`, and `test_a_plan_with_no_word_on_settling_advises_no_run_that_could_not_ship`.
