# A crash just after a flip was charged to control

## Found by

Model testers of existing metrics.

## How it showed

An app crashed a second after each flip to treatment. All five deaths counted under control, and it shipped.

## Cause

A death was taken to come within 10.5 s of the last sign of life, and the scrapes were 15 s apart.

## Fix

A source's death may lie anywhere until it is next heard of.

## Test

`test_a_crash_just_after_a_flip_may_be_the_new_blocks` in `tests/contracts/sources/test_drawn.py`.
