# The only server refused its latest data as an older copy

## Found by

A model tester of the fixes to storage.

## How it showed

In two ways. A server awaited a restore, the backup was refused, and the data folder was put back. Or an install went back to 0.6.0 by that
release's `restore`, and was upgraded again. Both remedies that the refusal named would have lost data.

## Cause

The bundle's `had-revision` did not name its store. An empty store that awaited a restore raised it, and 0.6.0 leaves it in place while the
restored store counts from 1.

## Fix

The note now holds the revision that grants carry. Every restore and `init`, also those of 0.6.0, makes that count on from its time in microseconds.
So a later store is ahead of the note, and [the folder from before a restore](folder-from-before-a-restore-served.md) is behind it. A store that is not open
neither reads nor writes the note. This costs one more small read in each transaction, and two in a commit.

## Test

The two tests `test_the_latest_data_is_served_after_a_restore_...` in `tests/storage/test_damaged_sqlite.py`.
