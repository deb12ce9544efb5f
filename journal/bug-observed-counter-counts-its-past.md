# A restart put an observed counter's whole past into one block

## Found by

A model tester of the connectors that measure.

## How it showed

A reporter that exports a cache's hits as an observable counter was restarted. One block had 50,300 lookups for 100.

## Cause

Any start time before a point's end was believed. SDKs date an observed counter from its first collection, or from their
own start, whatever it counts.

## Fix

A counter's first value waits one export if it is too large to be taken on trust, and counts only if its series goes on
at a third of that pace. Otherwise it is named `uncertain`. Too large is over 10 a millisecond in a series under 100 ms
old, or over 1,000 in a first export whose SDK may give its own start.

Refusing every first value would have lost each new process's first interval. Two things cannot be told from the bytes.
A past under those limits is counted as traffic. A real burst over them, with nothing like it in the next export, is
named and not counted.

## Test

`test_an_observed_counter_does_not_bring_its_past` in `tests/agent/series/test_first_values.py`, with
`test_a_new_process_has_its_first_traffic_counted` for the healthy case.
