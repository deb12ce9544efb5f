# A door that was out of descriptors got healthy nodes named missing

**Found by** a model tester of the system's limits.

**How it showed.** Three servers could each open 512 files, and had 1,200 nodes. One was killed. The nodes that no door could accept were named
`silent` in the seals, and their rows came late.

**Cause.** A door counted as crowded only while its own waiting room had callers. Those that it could not accept stayed in the kernel's queue,
unseen. Such a door could not have called a new owner either.

**Fix.** No caller is kept out in secret. A door keeps some descriptors from nodes. When only those are left, it accepts each caller, notes its cluster, and
hangs up, so the node tries another door. The cluster's seals wait, whichever owner has them, and the log says why. If `accept` fails anyway, or the
door is over a second behind with its reading, every cluster waits. `accept` fails for want of a descriptor even with no caller, so the door looks whether there is one.

**Tests.** The last three in `tests/server/test_busy_door.py`, and `test_it_is_not_missing_or_gone_and_nothing_is_late` in `tests/server/test_crowded_door.py`.
