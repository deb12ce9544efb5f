# A flipped bit in a killed node's page is counted as a value

## Found by

A model tester of suspected losses.

## How it showed

One of 100 values of 12.5 was included as 819,200, and `audit` passed.

## Cause

Rows had no checksum until they were cut into a batch.

## Fix

A page keeps a running checksum, in one word with the length that it covers, so a kill cannot tear it. A child's slot keeps two in turn, since it may be sealed in the middle of a write.
Rows that fail are given up, and the seal names their span. The words sit in a note, so a node of 0.6.0 can still deliver the page.

One flipped bit now costs all the rows since the last cut. In three alternating runs, `begin` and `record` took 362, 358 and 361 ns before, and 358, 368 and 367 ns after.
A child's write to a slot took 1.8, 1.7 and 1.7 µs before, and 3.2, 3.3 and 3.4 µs after.

## Test

`test_a_flipped_bit_in_a_row_is_noticed` and `test_no_flipped_bit_changes_a_row_or_loses_one_in_silence`.
