# The shortest lease expires on a healthy install

## Found by

A model tester of the core.

## How it showed

With `lease = "1s"`, a connected node ran 15% of its requests on control as `expired`, and the verdict was withheld.

## Cause

A lease runs from its server's last read of the catalog, which comes with the heartbeat, once a second. A door may also hold a node's renewal for a second.

## Fix

While an experiment with a lease of under 3 s runs, servers beat five times a second, and owners send its nodes a grant after each read, unasked.
Faster heartbeats alone still left such a lease expired in most blocks. To refuse it would have broken files that the reference allows.
The cost falls only on installs with such an experiment.

## Test

`test_a_connected_node_never_finds_its_lease_expired`.
