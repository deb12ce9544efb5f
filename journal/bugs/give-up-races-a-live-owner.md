# `give-up` never finished if a page of tallies was lost

## Found by

A model tester of the fixes to the core.

## How it showed

One page of a waiting block's tallies was damaged. The cluster stopped sealing, and `give-up --force` did not end.

## Cause

It took the shard for one that cannot go on, and made it a new checkpoint. But the owner still committed, so its head had always moved by the time that was ready.

## Fix

For such a page it only names the block as lost, which needs no head. The owner drops the block, and stops asking for the page. The cluster's other blocks are no longer lost with it. The block is not worked out again from its raw measurements, though they may be there.

## Test

`test_only_its_pair_is_lost_however_slow_the_command_is` in `tests/backup/test_lost_tallies.py`.
