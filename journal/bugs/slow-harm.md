# Harm that creeps or heals slowly runs for hours

**Found by** the developers, in the calibration. It is fixed for harm that heals slowly, and open for harm that creeps.

**How it shows.** A hang or a threefold slowdown that creeps up over an hour, or a slowdown that takes five minutes to heal, does over an hour of
harm in all before the halt.

**Cause.** Creeping harm spends most of each spell under the bar, and a halt needs several spells. A slow recovery says little about its cause, so it needs more.

**What was done.** Two changes shorten it, and neither reaches the hour. A recovery now counts the whole time since the level left what is usual. And once harm that took an hour to build has ended
with a suspension, its bar stands half as far out while the suspicion does. The least and most minutes of harm in 20 seeds were:

| | Creeping hang | Creeping slowdown | Slow to heal |
|---|---|---|---|
| Before | 61 to 102 | 59 to 230 | 54 to 66 |
| With the first change | 60 to 91 | 57 to 184 | the same |
| With both | 53 to 73 | 45 to 85 | the same |

Five harmless worlds of 100 seeds each had no false halt with both.

**Slow healing.** A trace showed that the ramp's cluster had gathered evidence of 8.3, and the next cluster to flip began again from 1.9. Only a suspension that had outlasted its own healing was carried over, which was only the first.
Now each prompt return after it is carried too, and nothing resumes while another suspension waits out its last calm. The same 20 seeds cost 48 to 54 minutes, of which 30 are the washout.

**What is left.** The first creeping spell alone takes up to 50 minutes to reach the bar, and one spell is no proof. We tried holding traffic to its last hour once it had crept, with no patience for the second spell. On ten seeds
the hang then cost 51 to 68 minutes, and the slowdown 54 to 84, so it was undone. A hang creeps unseen because traffic may halve in an evening. The count of requests that have begun would tell them apart, where apps keep it.

**Test.** `test_harm_that_creeps_or_heals_slowly_runs_for_at_most_an_hour`, in `tests/halting/test_slow_harm.py`, is expected to fail for the two that creep. The test after it holds what was gained.
