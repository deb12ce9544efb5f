# One bad byte in a lost block stopped the whole export

## Found by

A model tester of the fixes to storage.

## How it showed

A backup lacked one step of an open block. After the restore, `audit` passed every seal, but `export` wrote no file.

## Cause

The export had begun to read the rows of lost blocks, and a failure there ended the cluster's whole scan.

## Fix

The scan finishes both files, and its last event says why rows may be missing. The fault may pass, so the command still tries the other servers
for as long as before. Then it keeps the files, and fails with the reason. That shard's lost rows after the gap are left out too, since the
missing step may name their streams.

A log whose end is lost is exported likewise, as far as its newest checkpoint. Only the end tells which blocks of other experiments are open, so all that is theirs is held back.
If the checkpoint's own chapter is lost, nothing leads to the earlier steps, and the export still fails.

## Test

`test_damage_in_a_lost_block_is_named_and_spares_the_sealed_ones` in `tests/reports/test_export.py`, and `tests/reports/test_incomplete_export.py`.
