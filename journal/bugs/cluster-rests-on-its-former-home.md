# A cluster that had left its home still stopped with it

## Found by

A model tester of the core under faults.

## How it showed

Eight clusters were taken out of a home, and `wait` said that they would outlast that region. The region was killed, and they stopped.

## Cause

A new owner reads the checkpoint and the steps since. Those stayed in the former home for up to 64 commits, and an idle cluster makes none.

## Fix

An owner whose log rests on another home takes a checkpoint in its next step. The assigner gives such shards an owner even if nothing else needs one, and `wait` waits until none is left. It costs one checkpoint for each shard that moves, and the assigner reads the heads every 5 s until they have.

## Test

`test_whether_it_is_busy_or_idle_or_has_no_owner` in `tests/simulation/test_leaving_a_home.py`.
