# Harm that creeps or heals slowly runs for hours

**Found by** the developers, in the calibration. It is still open.

**How it shows.** A hang or a threefold slowdown that creeps up over an hour, or a slowdown that takes five minutes to heal, does over an hour of
harm in all before the halt.

**Cause.** Creeping harm spends most of each spell under the bar, and a halt needs several spells. A slow recovery says little about its cause, so it needs more.

**What was done.** Nothing in the rule. The calibration had stopped holding creeping harm to the hour, and does so again, so these cases show as misses.

**Test.** `test_harm_that_creeps_or_heals_slowly_runs_for_at_most_an_hour`, in `tests/halting/test_slow_harm.py`, is expected to fail.
