# `pause --all` took 22 s to commit with 100 experiments

## Found by

A model tester of pauses, halts and credentials.

## How it showed

Nodes were on control in half a second, but the command waited 22 s on a busy machine.

## Cause

Each experiment's pause took three calls to etcd, and a new grant for every node. The loop that retries stops raced the route for each.

## Fix

The pauses that wait are committed together, in a few transactions. With three servers and 100 experiments, `POST /v1/pause` took 0.85, 0.20 and 0.25 s. In 0.8.0 it gave up after 6 s in all three tries. `resume --all` still goes one by one, and takes about 4 s.

## Test

`test_a_pause_of_many_experiments_takes_few_writes`
