# A leftover note opened an install that lacked its disks

## Found by

A model tester of the promises under faults.

## How it showed

An install was first opened from a copy of its folder. Later it started without its volume, and `status` from the first folder opened it. It acknowledged 2,000 rows, which were gone once the volume was back.

## Cause

Every command took the file `uninitialized` as proof that the install was new.

## Fix

Only `init` opens an install that `bundle` or `kubernetes` made. Those write no note, and `wait` ignores an old one. `up` still opens the
install that it makes: its servers run from that very folder, which notes that they had data, so it refuses to start them without.

Two tries kept `wait` as a way to open one, and failed. Having other commands delete the note leaves it in a folder that never saw the install open.
Tying the note to one folder does not help, since the first folder's is the stale one.

The cost is one more step in each script that makes an install on real machines.

## Test

`test_an_install_that_was_initialized_from_elsewhere_is_not_opened_again_by_its_folder` in `tests/deploy/test_missing_disk.py`.
