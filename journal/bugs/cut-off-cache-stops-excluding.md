# A cache that is cut off for long stops excluding its cluster

## Found by

A model tester of the core.

## How it showed

A cache with `on_flip` was cut off for longer than `lease` and `missing_after`. It served control, and the app's rows counted as treatment.

## Cause

A stream that leaves the roster by silence is taken to have stopped serving.

## Fix

From [format 6](../format-6.md), its cluster stays unconfirmed until it reports again, its spool is delivered, or an operator marks it. `status` gives the command.

The first version covered only a cache that had heard of an experiment. A model tester of the fix cut one off just before `create`.

The cost is that a cache whose machine has vanished must be marked, as an agent's target must be retired. A restore's marks exclude nothing, since the lost history saw most of those streams close.

## Test

`test_a_cache_that_may_only_be_cut_off_stays_unconfirmed`.
