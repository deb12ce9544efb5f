# One refused or long query stopped every experiment

## Found by

Model testers of existing metrics and deployments.

## How it showed

A pattern that Prometheus refused, or a URL over a proxy's 8 KiB, left a healthy neighbour's blocks empty.

## Cause

All of a cluster's names were in one selector, and any refusal failed the whole reading.

## Fix

A query's names take 4 KiB at most. After a refusal each metric is asked for alone, and only those that are refused are named. POST was rejected, since some proxies pass only GET.

## Test

`test_a_query_that_is_refused_costs_only_its_own_metric` in `tests/contracts/sources/test_central.py`, and `tests/agent/series/test_hard_cases.py`.
