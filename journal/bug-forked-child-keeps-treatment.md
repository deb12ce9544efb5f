# A child that was forked under treatment kept the setting for good

## Found by

A model tester of the clients.

## How it showed

A worker with its own copy of a setting stayed on treatment after the experiment's end, after a halt, and with the halt file in place.

## Cause

The child forgot what its parent had applied, and ran no `on_flip` at all until it used the node.

## Fix

A child inherits the controls that its parent owes. It starts its own stream after 0.4 s, whether or not it uses the node, and restores
control if it has no grant 0.4 s later. That also mends a driver that daemonizes.

Starting at the fork itself was rejected: every brief helper of a shared driver would then restore control at its exit, and exclude the
cluster. A child that `on_flip` itself forks does not start by itself, or each would fork another.

## Test

`test_a_child_that_begins_no_request_still_leaves_the_treatment_that_it_was_born_with` in `tests/node/test_on_flip_endings.py`.
