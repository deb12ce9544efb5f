# Default settings suspended a healthy run

## Found by

Model testers of existing metrics, leads and scale.

## How it showed

An export once a minute, a young Prometheus, a series that left and a load that ended in order each passed for vanished traffic. `status` also called each block of a healthy central store urgent.

## Cause

The watch took any 45 s for a silence, and a first reading for 30 s of traffic. It never asked whether anybody was left.

## Fix

[Each source says when its next reading is due](../a-reading-covers-a-span.md#silence), and no time counts in a cluster that has ended in order.

## Test

`test_a_healthy_fleet_is_never_suspended_however_seldom_it_is_read` in `tests/contracts/sources/test_drawn.py`, and `tests/halting/test_orderly_end.py`.
