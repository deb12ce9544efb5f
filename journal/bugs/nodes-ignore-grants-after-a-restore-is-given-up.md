# Running nodes ignored every grant after a restore was given up

## Found by

A model tester of the operator's tools.

## How it showed

The data folder from before a restore was put back, as the runbook allows. Nodes reconnected, but went on serving the treatment of an experiment
that the install no longer had, and never ran a new one.

## Cause

A restore makes revisions count on from its time, and a node drops a grant with a lower revision than it holds. It also keeps every halt, and a
restore halts everything.

## Fix

A grant names the `init` or restore that opened the install, in a new last field, `opening`. Revisions and halts hold only within one opening. An
agent's memory of past blocks follows: once a halt is undone, only what it read before that stays excluded.

Raising the server's revisions instead would have mended older nodes too. But a server cannot know that it was gone back to, and the halts would have stayed.
So nodes and agents of 0.6.0 or earlier still need a restart.

## Test

`test_a_node_follows_the_install_back_from_a_restore_that_is_given_up` in `tests/node/test_stamps.py`, and `tests/agent/series/test_halt_undone.py`.
