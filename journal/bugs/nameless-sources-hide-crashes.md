# Sources that did not say who they were hid crashes

## Found by

Model testers of existing metrics and leads.

## How it showed

Stored series with no `instance`, a fleet that exported one resource, and a start time written as `1.8E9` each hid every crash.

## Cause

The first two passed for one process. The third was read up to its `E`, so it never changed.

## Fix

A store's `service.instance.id` names a process, and series with no name are refused. So is a resource that comes over two open connections with no id. The whole number is parsed.

## Test

`test_processes_that_export_one_resource_are_refused` in `tests/contracts/sources/test_sources.py`, and `tests/agent/series/test_hard_cases.py`.
