# A cluster that had left its home still stopped with it

## Found by

A model tester of the core under faults.

## How it showed

Eight clusters were taken out of a home, and `wait` said that they would outlast that region. The region was killed, and they stopped.

## Cause

A new owner reads the checkpoint and the steps since. Those stayed in the former home for up to 64 commits, and an idle cluster makes none.

## Fix

An owner whose log rests on another home takes a checkpoint in its next step. The assigner gives such shards an owner even if nothing else needs one, and `wait` waits until none is left. It costs one checkpoint for each shard that moves, and the assigner reads the heads every 5 s until they have.

At first `wait` also waited in the middle of an upgrade, for a checkpoint that no server of 0.8.0 takes, so the upgrade could not go on. A model tester of upgrades found that. It now names those clusters and passes, until the new servers own the shards.

## Test

`test_whether_it_is_busy_or_idle_or_has_no_owner` in `tests/simulation/test_leaving_a_home.py`, and `test_wait_awaits_a_log_that_rests_on_a_former_home_unless_old_servers_own_it` in `tests/deploy/test_what_wait_counts.py`.
