# A confirmed halt was later called unheard

## Found by

A model tester who played a newcomer.

## How it showed

`halt` exited with 0. The agent was then killed and replaced, and `halt` said that the first one had not heard of it.

## Cause

A replaced agent was named whatever it had said.

## Fix

Its receipts stay good.

## Test

`test_a_replaced_agent_that_had_heard_of_the_halt_is_not_named`
