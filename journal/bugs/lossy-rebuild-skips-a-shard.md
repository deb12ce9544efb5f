# After `rebuild --accept-loss`, a split cluster's seals skipped a shard

## Found by

The seeded simulation of repairs, in its first dozen seeds.

## How it showed

Every later seal had about a sixth of its rows, and named nobody as missing.

## Cause

The step that split a shard was lost, and the new shard's log was left. So both held the same range. Nodes went to the new shard, and seals were merged from the old one.

## Fix

A restore or rebuild gives each shard the range up to the next one that exists.

## Test

`test_a_lost_split_leaves_no_shard_out_of_the_seals` in `tests/backup/test_repairs_in_turn.py`.
