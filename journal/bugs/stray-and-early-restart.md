# A stray value in a watch's first look delayed a suspension

**Found by** a model fixer of the harm watch.

**How it showed.** `test_no_limit_outlier_value_or_restart_turns_a_suspension_into_none` failed on 4 of 3,000 fresh seeds: 5001139, 5001277, 5001740 and 5002979.

**Cause.** In each, the stray was in a watch's first look. In three, that was control's first, with nothing usual yet. It was learned whole, and the sound looks after it were
clipped towards it, so three times the latency ran on. Two of those need no restart. In the fourth, the look was the first after a restart. A good thing has the benefit of its very first lump, and the
stored levels did not tell "no lumps" from "not known". So the stray passed for a lump, and harm ran for 170 s in place of 40.

**Fix.** One look that rests on a few values sets nothing usual. On control it is passed over, until three looks have shown whether the metric has lumps. A watch that takes over is told that a good thing has none.

| | Before | After |
|---|---|---|
| The property fails | 4 of 3,000 seeds | None of those, and 0 of 3,000 from 6,000,000 |
| False halts in 200 runs of two hours, with blocks of two minutes | 0 | 0 |
| False suspensions in those: of a cost; of a good thing | 39; 8 | 39; 0 |
| False suspensions in the first six minutes of 1,200 runs, two thirds with a restart: of a cost; of a good thing | 79; 39 | 91; 13 |

In the long runs, each request has 0.3, and one in 1,500 has 1,500 more. The short runs have that, the same with 700, lumps alone, and a lognormal with a sigma of 2.5. Five cases of the calibration, on three seeds, gave the same figures before and after.

**What failed.** The first version passed over treatment's first looks too, and carried "no lumps" over for costs as well. A cost with a lump in every 700 was then suspended in 19 of 40 runs that began on treatment, against 14, and in 5 with an early restart, against 1.

**What is left.** A cost that has both a steady part and rare large lumps is often suspended once in its first minutes, as it was before: with a lump in every 1,500, in 14 of 100 runs, and in 47 after a restart (before, 13 and 40). It resumes.

**Tests.** Those four seeds, `test_an_outlier_value_in_the_first_look_at_control_does_not_become_usual` and the one after it, in `tests/halting/test_blind_spots.py`.
