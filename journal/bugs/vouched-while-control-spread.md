# An agent vouched for treatment while its own control was spreading

**Found by** a model tester's script for [an earlier fault](old-reading-taken-for-a-finished-change.md), in one run of seven, on a busy machine.

**How it showed.** After an agent's restart, 1 of a treatment block's 489 included rows had been served on control.

**Cause.** A new agent applies control until the ledger has its pending restore, and a stopping one applies it for good. A slow target prints the old value meanwhile, which is
the scheduled treatment. Two such readings in a row made a vouch. On an idle machine the ledger answers between the first and the second, so there is none.
An agent in another folder holds control for far longer, and vouched for all of that rollout: 311 of 2,280 rows were wrong.

**Fix.** No experiment is vouched for while one of its settings has a write that is not serving. That replaces the narrower rule for a write that undoes another.

**Test.** The first two in `tests/agent/test_vouching.py`, which compare each vouch with what a modelled pool served.
