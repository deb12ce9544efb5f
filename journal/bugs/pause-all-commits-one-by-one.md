# `pause --all` took 22 s to commit with 100 experiments

## Found by

A model tester of pauses, halts and credentials.

## How it showed

Nodes were on control in half a second, but the command waited 22 s on a busy machine.

## Cause

Each experiment's pause took three calls to etcd, and a new grant for every node. The loop that retries stops raced the route for each.

## Fix

The pauses that wait are committed together, in a few transactions.

## Test

`test_a_pause_of_many_experiments_takes_few_writes`
