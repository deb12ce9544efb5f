# The check showed a sum as a mean, and passed a broken limit

## Found by

Model testers of first use.

## How it showed

Four pods of 100 MB read as 100 MB. An error rate of 8% passed beside `halt_above = 0.05`, and the run was suspended for good.

## Cause

The check averaged every reading, and compared none with a limit.

## Fix

It adds up a summed gauge. It refuses a limit that is broken by more than chance, and warns of less.

## Test

`tests/reports/test_check_readings.py`.
