# A server with `--work-dir` forgot that it had had data

## Found by

A model tester of the operator's tools.

## How it showed

A server ran with `--work-dir /run/switchback`, and rebooted without its data disk. It started a new install, which acknowledged
and discarded 1,500 spooled rows.

## Cause

The note that says that a server has had data was in the work folder, which a reboot empties.

## Fix

The note goes in the bundle itself if the server can write there. If it cannot, only a work folder that lasts can hold it, and the
manual says so.

## Test

`test_a_server_with_a_work_dir_knows_after_a_reboot_that_it_had_data` in `tests/deploy/test_folders.py`.
