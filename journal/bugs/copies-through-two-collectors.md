# An export that came through two Collectors was counted twice

## Found by

A model tester of the connectors that measure. It was repeated with the stock Python and Node.js SDKs, behind imitated Collectors.

## How it showed

Two Collectors each added an attribute of their own, and cut the export at different places. Each block had 600 for 300, and named nothing.
So did uncut copies from a process with no `service.instance.id`.

## Cause

Two resources were taken for one process only if they had an instance id and a whole request was identical. Once joined, they were never parted.

## Fix

What does not come straight from an SDK is compared point by point, within a service and instance.

| Two resources have a point with the same times | They are |
|---|---|
| With different values | Never copies. If they had been joined, they are parted, and that time is named. |
| With one count | Unknown. The later point is named and not counted, and so are their equal gauges. |

An equal point with an instance id and a fine time was first taken to show one process. A model tester of the fixes showed that this halved, in silence,
equal gauges that one Collector had made two resources of. So that was undone.

A wholly identical request still joins two names. If their times are rounded, they are parted once their timers are seen to be a moment apart.
The agent keeps the last 200,000 points, and a copy that lags by more is not recognised.

## What no reader can tell

| The bytes | The fault | The healthy fleet |
|---|---|---|
| Two resources with no id differ in one attribute, and share a start or a gauge's time, in whole milliseconds. | One process behind two Collectors | Two Node.js workers that began together, and differ in `process.pid`. Among 40 that start within a second, some two do so more often than not. |
| One resource sends the same points twice. | Two providers | A retry, which the protocol requires |
| One resource gives a gauge, or a counter that never falls, three times within 20 ms. | Three workers | One process that flushes after each job |

To name the one is to name the other, so `create --check` warns of every source that has no id.

## Test

`tests/agent/series/test_copies.py`.
