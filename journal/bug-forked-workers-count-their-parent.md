# Forked workers counted their parent's past again, or gave one gauge for all

## Found by

A model tester of the connectors that measure. It was repeated with the stock Python SDK, in releases 1.27 and 1.45.

## How it showed

A parent counted 40 and forked three workers, which served 300. The block had 460, and named nothing. In 1.27 the workers keep
their parent's resource, and four gauges of 5 summed to 5.

## Cause

A child goes on from its parent's counts, with their starts, and each new series was counted from 0. A gauge is known only by its
labels, so each worker's sample replaced the last.

## Fix

Among an agent's exporters, only the first to give a series with a given start is counted from 0. Another's first value waits for up to two of its
exports. It counts if the eldest of them had counted nothing, as after `add(0)`, and is otherwise named. This holds for Python and Ruby, and for an
unnamed SDK whose start is finer than a millisecond. Two Node.js processes share a start by chance.

Several processes are known to share a resource if a series returns to a connection that it had left, or if a counter's points of different starts
interleave. Their gauges are then named and not counted, and so are counters that share a start across such connections.

The agent keeps up to 200,000 starts. Children's first deltas are named even if their parent was idle, since it then exports nothing to show that.

## What is still open

Through a Collector, workers under one resource that have only gauges, or count in step from one start, have the bytes of one process that flushes.
Their gauge is not named if all their counters began in the parent. An SDK that sends no `User-Agent` of its own, as 1.27, is taken for a Collector.
One's lost delta has those of an idle worker. A worker's own child is taken for its sibling, so its first value counts if their eldest had counted nothing.

## Test

`tests/agent/series/test_forks.py`.
