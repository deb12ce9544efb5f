# The data folder from before a restore was served as current

## Found by

A model tester of the fixes to removal, waiting and older metadata.

## How it showed

It was put back after a restore in place. A revoked token worked, and a halted experiment gave treatment.

## Cause

A restored store counted its revisions from 1, so the old one was above the note.

## Fix

The note counts on across restores. At first an empty store did so from its start, which [refused sound data](latest-data-refused.md).

## Test

`test_the_data_folder_from_before_a_restore_is_an_older_copy` in `tests/storage/test_damaged_sqlite.py`.
