# Harm that the counts of deaths and requests miss

**Found by** reading the journal.

**How it showed.** A death at every flip ships amid 30 others a block. So does a hang in one hold that is no longer than the lulls under control, in an app that always leaves a few requests unrecorded. A process that hangs from its first request is in no count, and nor are the open requests of a killed one's last 13 s.

**Cause.** Deaths are compared by whole blocks, and a lull by its length. A node counts only once it has recorded, and only as of its last batch.

**Fix.** Deaths in a block's first minute are now [compared by themselves](../blind-spots.md#deaths-at-a-flip), which finds them in 100 pairs amid 12 others a block. A short run with more churn, a later death and all the rest stay open.

**Test.** `test_a_death_at_every_flip_does_not_ship_amid_churn` passes. The other tests in `tests/analysis/test_unseen_harm.py` are expected to fail, as are both in `tests/node/test_uncounted_hangs.py`.
