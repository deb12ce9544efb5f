# Samples after a hole, deploys and Ruby passed for faults

## Found by

Model testers of existing metrics.

## How it showed

Good scrapes after an outage were dropped. Half of the deploys under HTTP discovery were deaths. Ruby's SDK was refused as a Collector.

## Cause

A second scraper was judged by the longest recent gap. A URL was read once for each scrape. Only two of the SDKs' names were known.

## Fix

It goes by the usual gap, reads every list each second, and takes every `User-Agent` that begins with `OTel`.

## Test

`tests/agent/series/test_hard_cases.py`, and `test_an_orderly_end_is_no_death_under_a_list_at_a_url` in `tests/contracts/sources/test_sources.py`.
