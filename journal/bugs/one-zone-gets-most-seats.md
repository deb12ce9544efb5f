# One of three zones can get most of etcd's seats

## Found by

A model tester of the promises under faults.

## How it showed

Five servers took the zones a, a, a, b and c from their machines, as the chart's pods do. Without zone a, nothing was acknowledged. `wait` had warned of it.

## Cause

Seats are dealt when the bundles are made, before such zones are known.

## Fix

With over three servers, `switchback kubernetes` is refused until it is told the pods' zones, or that there are none. Servers that run in other zones than their bundles say can still gather the seats, and `wait` and `status` say so. To mend that by itself needs launchers that agree to move seats without new bundles. But `wait`, `recover` and `remove` take the seats from the install's folder, and would all have to change with them.

The chart cannot prevent it either. A hard spread would leave pods pending on nodes with no zone, and it has the soft one already. Neither way was built.

## Test

`test_over_three_pods_must_be_given_their_zones_and_can_then_lose_any_one_of_three`.
