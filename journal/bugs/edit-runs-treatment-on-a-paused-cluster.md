# An edit ran treatment on a paused cluster

## Found by

A model tester of pauses, halts and credentials.

## How it showed

After `pause --cluster 'eu-*'`, an `apply` added eu-1 to an experiment, and treatment ran there.

## Cause

A pause was stored only where its pattern matched.

## Fix

Every live history keeps [the patterns that it does not match yet](../one-reading-of-a-stop.md), and an edit wakes them.

## Test

`test_a_cluster_that_an_edit_adds_stays_paused`, and `tests/simulation/test_on_call.py`
