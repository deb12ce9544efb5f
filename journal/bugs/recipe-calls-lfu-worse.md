# The manual's recipe called LFU worse where it gains 5.7 points

**Found by** a model tester who followed the manual as a cache engineer.

**How it showed.** A Valkey of 12 MB had 57.1% hits under LRU and 62.8% under LFU. The two-minute recipe said "Do not ship. Treatment is worse", and no check objected.

**Cause.** The recipe stated a washout and a `settles_within` of 3 s. That cache takes 7 s to turn its keys over, and LFU is behind for the first two such times. Nothing measured that.

**Fix.** The agent measures the turnover. The servers refuse a file that does not allow for it, and the agent vouches for no flip that has not had its turnovers.
No recipe for a user's own system states a time to settle. [The entry on turnover](../turnover.md) has the measurements.

**Tests.** `tests/agent/test_turnover.py`.
