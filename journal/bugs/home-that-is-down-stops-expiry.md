# While a home was down, nothing expired anywhere

## Found by

A model tester that followed up other testers' leads.

## How it showed

With one home's servers killed, another region sealed 58 blocks in 90 s, and none expired.

## Cause

Retention reads every log to learn what it needs, and gave up the round if one could not be read.

## Fix

Each round notes the shards that need only their home's packs. If only such logs cannot be read, that home keeps the expiry that it had, and the rest go on.
Servers of 0.8.0 would ignore that hold, so none is made while the install has one.

## Test

`test_other_regions_packs_expire_while_a_home_is_down` in `tests/backup/test_repairs_in_turn.py`, which also brings the home back.
