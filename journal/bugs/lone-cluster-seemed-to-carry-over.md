# A cluster that was left alone seemed to have carry-over

We found it while measuring how often sound runs are withheld, after a model tester had one in 14. With `settles_within`, and one of two clusters removed
for most of the run, `long_holds` objected in 23% of sound runs, where its level is 0.5%. The coin was `independent`.

## Cause

That check compares each cluster with the fleet. A cluster that runs alone is the fleet, so those blocks had no residual, and the noise was understated.

## Fix

The comparison uses only blocks in which two clusters ran, and needs twelve. That case is now at 0.7%. If the cluster returns after half of the run, the
check still objects in 1% to 5%, by the coin, where it was 4% to 7%. We did not find that part's cause. Giving those blocks no weight, but keeping them, left 16%.

The tester's run was chance. Of 210 healthy experiments on a real server, `carry_over` withheld 5, `long_holds` 3 and `previous_arm` 1. Simulated runs of the
same size gave 3.6%, and those checks' levels add up to 3%.

## Tests

`test_a_cluster_that_is_left_alone_seldom_seems_to_have_carry_over` in `tests/analysis/test_long_run_effect.py`.
