# One of three zones can get most of etcd's seats (open)

## Found by

A model tester of the promises under faults.

## How it showed

Five servers took the zones a, a, a, b and c from their machines, as the chart's pods do. Without zone a, nothing was acknowledged. `wait` had warned of it.

## Cause

Seats are dealt when the bundles are made, before such zones are known.

## Fix

None yet. Giving the zones to `switchback kubernetes --zones` avoids it. A fix needs launchers that agree to move seats without new bundles. But `wait`, `recover` and `remove` take the seats from the install's folder, and would all have to change with them.

The chart cannot prevent it either. A hard spread would leave pods pending on nodes with no zone, and it has the soft one already. Neither way was built.

## Test

`test_pods_that_take_their_zones_from_their_nodes_can_lose_any_one_of_three` in `tests/deploy/test_tolerance.py` is expected to fail.
