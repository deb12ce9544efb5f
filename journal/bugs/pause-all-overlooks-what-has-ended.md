# `pause --all` overlooked a cache that an ended experiment had left on treatment

## Found by

A model tester of pauses, halts and credentials.

## How it showed

Once a halted experiment's leases had run out, `pause --all` exited with 0 while its cache was on treatment.

## Cause

It asked only about the experiments that it had paused.

## Fix

With no name, it also asks what experiments that are over have left behind, by the reading that `status` uses.

## Test

`test_a_pause_of_everything_names_what_an_ended_experiment_has_left`
