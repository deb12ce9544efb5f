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
series has gone, and OTLP does not say which it is.

A model tester of the fixes showed the price: one deleted queue was named in every later block. A cumulative SDK exports
a gauge again whether or not it was set, so there a series that is absent has gone. It is no longer named if others of
its name are still given, and the exports have cumulative counters and no deltas. For Python the version says so
instead: 1.45 keeps a gauge that was set, and 1.44 does not.

With deltas the two cases are the same bytes, as `tests/agent/series/test_same_bytes.py` shows with the stock SDK, so
they are still named. So is a gauge with no series left, whose callback may be failing. Ending the doubt after five
minutes, or for a series that had been in every export, was rejected: a pool whose size stops changing would again drop
out of the sum in silence. A Collector that makes deltas cumulative hides the evidence.

## Test

`test_a_gauge_that_a_live_source_no_longer_exports_is_named_until_it_is_back` and the five after it, in
`tests/agent/series/test_gauges.py`.
