# `give-up` crashed on a cluster with 120 experiments

## Found by

A model tester of the operator's tools.

## How it showed

It ended with a traceback, and the cluster never went on.

## Cause

It put every experiment's gap into one transaction.

## Fix

The gaps go in as many transactions as their number and size need, and the heads in the last.

## Test

`test_a_cluster_with_the_most_experiments_can_be_given_up` in `tests/backup/test_repairs_in_turn.py`.
