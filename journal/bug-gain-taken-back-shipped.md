# A gain that a launch takes back could ship in a fifth of runs

The project's own calibration had shown it, and the manual admitted it. A model reviewer listed it as a bug.

## Cause

A wide bound on the launch was narrowed by up to 0.5% of control, to reach the targets for power. Its stated chance of 6% then held only for
a loss of 0.5%, and was up to 22% for no gain at all.

## Fix

The narrowing is gone. On four clusters at 20/5, a gain that is taken back exactly went from 16% wrong to 10% in the same 100 runs, and
`split-blame` from 10% to 2%. Gains of 1% and 2% were found in 32% and 71%, where they had been in 47% and 82%. The targets for power stay,
and [the method](../docs/method.md#calibration) shows the misses.

## What is still open

A gain that is taken back exactly still ships in more than the bound's 6% on some fleets, since a few holds know their own noise poorly.
A stricter bound would cost several more points of power, and was not tried.

A leak that takes two days, in a fleet that restarts weekly, ships when the restart splits the one hold that is long enough. The data is
then the same as a sound change's, so no analysis can tell. Only a longer run can, and the first line names the time that it covers.

## Tests

In `tests/analysis/test_bound.py`, `test_a_gain_that_a_launch_takes_back_exactly_seldom_ships`, and the expected failure
`test_a_leak_that_a_weekly_restart_hides_is_not_shipped`. Two tests there demanded the narrowing. One now demands 6% at any noise, and the
other went with the sentence that it tested.
