# Pausing a harmful experiment halts a harmless neighbour

## Found by

A model tester of stops.

## How it showed

Two experiments began together, and one failed 30% of requests. The other had a limit on that metric, and was suspended. A person paused the first, and the errors ended.
The second was then halted, as having broken its limit from the start.

## Cause

The watch asked whether a neighbour's treatment had ended with the harm. That knew of halts and schedules, but not of pauses.

## Fix

A cluster that is paused is not scheduled to run treatment.

## Test

`tests/halting/test_stopped_neighbours.py`.
