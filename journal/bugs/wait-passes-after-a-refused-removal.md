# `wait` passed while the last copies were on servers that were meant to go

## Found by

A model tester of the servers' core.

## How it showed

A rack of four was cut off, and `remove` refused to take it out, since it had the only copies of some packs. The rack came back, `wait` said that the install was whole, and the rack was wiped. `audit` then failed.

## Cause

Nothing remembered the refused removal. The rack was still part of the install, so `wait` counted its copies. It was reported as a regression, but 0.7.0's `wait` says the same. In one run of 0.7.0 the rows outlasted the wipe all the same, probably because repair made spare copies as the rack came back.

## Fix

`remove` notes its servers in the install's folder until it has finished. While that note is there, `wait` walks the logs without them, and fails if anything is lacking. It costs that one walk.

## Test

`test_wait_fails_while_they_have_the_only_copies` in `tests/deploy/test_what_wait_counts.py`.
