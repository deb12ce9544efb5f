# One named client makes all unnamed ones pass for watched

## Found by

A model tester of the newest code.

## How it showed

After one named call, every seal of an agent said `unwatched: 0`, though all its rows came from unnamed clients.

## Cause

Whether a stream reports deaths is one bit, which never goes back.

## Fix

The batch of each unnamed call has the span of its rows, and [format 6](../format-6.md) counts the agent as unwatched in the blocks that it touches. An agent of 0.6.0 sends no span.

## Test

`test_rows_whose_deaths_nobody_reports_make_their_block_unwatched` and `test_only_a_call_with_no_client_s_name_is_unwatched`.
