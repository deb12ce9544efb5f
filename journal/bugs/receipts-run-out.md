# After a storm of alerts, `pause` and `halt` blamed a healthy node

## Found by

A model tester of limits.

## How it showed

With 40 experiments and 30 alerts, both exited with 1, and advised marking a connected node as gone.

## Cause

A node sends 1,024 receipts at most, and it sent the first by name.

## Fix

It sends its halts, and then the pauses that it heard of last. Those are what a command waits for.

**Still open:** a node that hears of over 1,024 at once cannot tell which are the latest. The alarm then lasts for a lease.

## Test

`test_the_receipts_that_are_left_out_are_those_of_the_oldest_pauses`. The open part is `test_a_node_has_a_receipt_for_every_stop_that_it_has_heard_of`.
