# A damaged checkpoint fails some scans of sound blocks (open)

## Found by

A model tester of the operator's tools.

## How it showed

`wait` said that data was lost, and that `audit` names the blocks. `audit` passed, as the rows were sound, but `audit --block` failed for three of them. With the log's newest state or step damaged, every `export` failed.

## Cause

A replay read only the state that it began from, and tried no other. An export also reads the end of the log, to hold back other experiments' open blocks.

## Fix

A replay now begins from an earlier checkpoint for each state that it cannot read.

Still open: an export that cannot read the end of the log. To hold back every other metric would be safe, but would replace a fuller earlier export.

Having `audit` read every state was tried and taken back: it fails an experiment whose rows and seals are whole, which
`test_damage_to_raw_rows_leaves_a_backup_of_all_else` rules out.

## Test

`test_a_block_is_audited_though_the_checkpoint_before_it_is_lost` in `tests/reports/test_audit.py`.
`test_sound_blocks_are_exported_though_the_end_of_the_log_is_lost` in `tests/reports/test_export.py` is expected to fail.
