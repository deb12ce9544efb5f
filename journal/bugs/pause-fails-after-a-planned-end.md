# `pause --all` failed after an experiment's planned end

## Found by

A model tester of the core under faults.

## How it showed

The command exited with 1 on a server error, though the pause was in force.

## Cause

The server's last read still had the ended experiment. The pause's own commit dropped it, and the answer then looked it up there.

## Fix

All that the answer needs of that read is noted when the pause is asked for.

## Test

`test_a_pause_is_answered_after_an_experiment_s_planned_end` in `tests/halting/test_late_requests.py`.
