# Format 6: seals say who lacked the arm, and who went unwatched

## Problem

Five wrong answers could be mended only by changing what a seal holds: [a canary](bugs/canary-vouches-for-its-cluster.md), [a late agent](bugs/block-seals-before-its-agent.md),
[unnamed clients](bugs/unnamed-clients-pass-for-watched.md), [an agent's last stop](bugs/crash-that-stops-its-agent.md) and [a cut-off cache](bugs/cut-off-cache-stops-excluding.md).
A replay must give an old block its old digest, so they share one `Upgrade`, by [the rules for adding](wire-and-ledger-plan.md#rules-for-adding).

Every field is appended, so a state of format 5 needs no conversion. A block keeps the format in which it was opened. The rule for silent caches follows the ledger's format at the `Mark`.

## Which rows lack the arm

| Option | Outcome |
|---|---|
| Count the nodes that never asked | Not built. An idle node would weigh as much as a busy one. |
| Count all their rows | Not built. It withholds every run in which a backend applies the setting and a frontend measures it. |
| Let a node that asks and records nothing stand for all | Not built. A canary's idle parent with `on_flip` is such a node. |
| Count their rows only for a metric that asking nodes record too | Chosen. A cache or an agent still stands for its cluster. |

Two services that record one metric, of which only one needs the setting, send the same bytes as an unfinished deploy. They are withheld too, and the advice says what lifts that.

The first version read agents and caches off the roster as a block closed. The property test of splits failed, because a full roster drops streams that have closed. So the tally notes them then too.

## A late agent

The plan was that `Open` would list the settings that need a target. No server knows those before an agent has called, so the analysis compares a cluster's seals instead.

## Cost

Servers of 0.6.0 cannot read the new states and seals, so there is no way back, and stored summaries are made again. An unnamed call's batch grows by 19 bytes.
Streams that have asked for different experiments are summed apart.

## Checks

`tests/upgrade` opens a data folder of 0.6.0, with nodes that never asked and a cache that fell silent, and audits it. One upgrade of three servers from 0.6.0 under load,
with a kill in the middle, changed no seal, and a backup of 0.6.0 was then restored.
