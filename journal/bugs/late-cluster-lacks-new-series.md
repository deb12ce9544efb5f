# A late cluster sealed without its new series

## Found by

Model testers of existing metrics.

## How it showed

After remote write was cut for 70 s, blocks had no errors for 220, and under half of their requests. Nothing was named.

## Cause

`--samples-within` was measured in the samples' time, which a backlog passes at once.

## Fix

No watermark passes a sample until the store has shown it for that long, and a backlog is not read until then.

## Test

`test_a_late_store_gives_the_same_seals` in `tests/contracts/sources/test_drawn.py`.
