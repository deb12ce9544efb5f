# Harm that the counts of deaths and requests miss

**Found by** reading the journal.

**How it showed.** A death at every flip ships amid 30 others a block. So does a hang in one hold that is no longer than the lulls under control, in an app that always leaves a few requests unrecorded. A process that hangs from its first request is in no count, and nor are the open requests of a killed one's last 13 s.

**Cause.** Deaths are compared by whole blocks, and a lull by its length. A node counts only once it has recorded, and only as of its last batch.

**Fix.** Deaths that keep time with the flips are [compared by themselves](../blind-spots.md#deaths-at-a-flip). One that keeps no time is still drowned amid dozens, and must be.
Control's lulls excuse none that begins with more deaths, or more unrecorded requests, than control ever had.

**Test.** `tests/analysis/test_unseen_harm.py`, and `tests/node/test_uncounted_hangs.py` for the node's counts. The expected failure for lulls had no hung request in it: its seals were those
of `test_a_lull_in_a_hold_is_idle_if_control_has_the_like`, which must ship. It now has eight, and fails without the fix.
