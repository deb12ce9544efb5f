# A driver's restart left apps' requests included as treatment

## Found by

A model tester of the clients.

## How it showed

The only node with `on_flip` got SIGTERM in a treatment block, and its successor came 6 s later. About 1,140 of 2,910 included
treatment rows had been served on control, and the seal had no doubt.

## Cause

A restore made a doubt only for drivers on other machines. Nothing asked whether anybody had the arm applied, and apps were never told.

## Fix

Drivers now follow the rule of agents. Each batch vouches for the spans in which the due arm was applied. Once an experiment has had a
driver, an instant counts only if some driver vouched for it and every live one did. This needed ledger format 4.

The rule covers shared nodes, and those with `role="cache"` that hand out no tokens. A cache that stamps its replies needs none of it.

## What is left

The ledger cannot tell whether two drivers drive one thing or two. If they drive two, and one leaves for good or returns under another
name, the other's word stands for both. A driver that returns under its own name answers for the gap, in the blocks that are still open.

## Test

`tests/agent/test_true_settings.py`, in which every request records the settings that served it, and `tests/ledger/test_drivers.py`.
