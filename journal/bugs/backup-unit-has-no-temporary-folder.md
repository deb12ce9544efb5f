# The backup unit failed once its folder had many packs

## Found by

A model tester of reported faults.

## How it showed

With the mounts that the unit in `examples/systemd` asks for, `backup` failed past about 280,000 packs.

## Cause

Its list of packs then spills into a temporary file, and the unit had no folder that could take one.

## Fix

The unit has `PrivateTmp=yes`, as the others do.

## Test

`test_every_unit_with_a_read_only_system_has_a_folder_for_temporary_files` in `tests/backup/test_repairs_in_turn.py`.
