# With no boot id, a kill lost rows and was no death

**Found by** a model tester of deployments.

**How it showed.** Under systemd's `ProcSubset=pid`, an app was killed and started again. None of its last 500 rows were stored, and no death was counted.

**Cause.** That setting hides the boot's id, without which no adopter could prove a death. A relay and an agent made the opposite mistake, and took every boot for the same one.

**Fix.** Nodes, relays and agents then name the boot by its machine and its date, which is the wall clock less the boot clock. A step of the wall clock passes for a reboot, so rows are
named as lost and never counted twice. A file in `/dev/shm` was rejected, since systemd and containers delete or replace that between two processes.
A neighbour that sees the id knows that name too. The reverse is open: one that cannot see it takes a neighbour's kill for a reboot.

**Tests.** `tests/node/test_sandboxes.py`.
