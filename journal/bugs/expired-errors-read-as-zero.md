# Errors in a series that expires read as 0

## Found by

Model testers of leads.

## How it showed

A treatment that failed 2% of requests shipped, with its guardrail at 0 points.

## Cause

A series that came back gave only a baseline, which held all its errors.

## Fix

A second such return refuses the ratio from that source. [Counting from 0 was wrong](../a-reading-covers-a-span.md#series-that-expire).

## Test

`test_or_else_their_ratio_is_refused_and_does_not_read_as_zero` in `tests/agent/series/test_hard_cases.py`.
