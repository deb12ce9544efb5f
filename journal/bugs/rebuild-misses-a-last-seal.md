# `rebuild` sealed the last published block again

## Found by

The seeded simulation of repairs, in its first dozen seeds.

## How it showed

etcd was lost with a log's last step, just after that had sealed a block. `rebuild` raised no doubt, and the block got another seal.

## Cause

A seal's receipt is stored with the next commit. Until then, seals with no step looked like a commit that a crash had cut short, since the two were stored side by side.

## Fix

Seals are stored only after their step, so seals with no step prove a loss, and `rebuild` refuses.

## Test

`test_a_rebuild_misses_a_step_whose_seals_have_no_receipt_yet` in `tests/backup/test_repairs_in_turn.py`.
