# `rebuild` did not miss the packs of a short last start

## Found by

A model tester of `rebuild`, who saw it once.

## How it showed

All packs since the last start were deleted. `rebuild --disks-are-current` exited with 0, and seals changed.

## Cause

The index was saved at the start, and then every 15 s. So nothing on the disk had heard of those packs. This cause fits the sighting and repeats in the simulation, but the tester's run was not kept.

## Fix

The index is saved in the round after a new pack appears.

## Test

`test_a_rebuild_misses_all_the_packs_of_a_short_last_start` in `tests/backup/test_repairs_in_turn.py`.
