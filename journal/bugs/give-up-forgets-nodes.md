# `give-up` forgot a node that was cut off

## Found by

A model tester of the operator's tools.

## How it showed

`pause --all` and `halt` exited with 0 while the node ran treatment. Later blocks sealed without naming it, and its rows were late.

## Cause

It marked every stream as gone. Where the checkpoint was lost or old, it did not even know them.

## Fix

`backup/rosters.py` works out the roster from the steps that are left, and one entry stands for any node that only the lost steps knew. After a rollback, `halt` confirms nothing for one lease.

## Test

`test_after_a_give_up_no_seal_omits_a_node_that_is_cut_off` and `test_a_node_that_only_a_lost_step_knew_is_named_and_owes_a_receipt_for_one_lease` in `tests/backup/test_repairs_in_turn.py`.
