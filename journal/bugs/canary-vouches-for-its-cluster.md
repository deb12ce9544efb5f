# One canary vouches for its cluster

A model tester of verdicts found it. A setting that is 50% slower reached one node with 5% of the traffic, and got `no_difference`.

## Cause

A seal says only whether any node asked for the arm.

## Fix

A seal of [format 6](../format-6.md) counts the measurements of streams that never asked, and those count as lacking the setting.

A model tester of the fix killed a node that only measured. Its salvaged rows came with no report, passed for having asked, and so got a sound run withheld. Such rows now count as neither.

A stream is the unit. So an agent's clients, or the children that share a parent's stream, still ask for each other. So does one cache among several.

## Tests

`tests/ledger/test_appliers.py` and `tests/analysis/test_partly_applied.py`.
