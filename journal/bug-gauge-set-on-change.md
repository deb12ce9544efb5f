# A gauge that is exported only when set dropped out of the sum, and NaN read as 0

## Found by

A model tester of the connectors that measure.

## How it showed

Two pools of 10 summed to 9.5, with nothing named. A NaN, which Node's JSON writes as null, gave 380 values of 0.

## Cause

An overdue gauge was ended with no doubt. A point's two value fields were added without asking whether either was set.

## Fix

A gauge that a live source stops giving is named `uncertain` until it is back, unless it was 0, and `status` says how to
mend that. So is one that is refused. A point with no value is invalid in a gauge, and refused in a counter.

Letting the last value stand was rejected. It is right for a gauge that is set, and wrong for an observed one whose
series has gone, and OTLP does not say which it is. The price is that such a series is named for as long as its process
exports.

## Test

`test_a_gauge_that_a_live_source_no_longer_exports_is_named_until_it_is_back` and the two after it, in
`tests/agent/series/test_gauges.py`.
