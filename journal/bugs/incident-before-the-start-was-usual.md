# An incident before the start, or the harm itself, was taken for usual

**Found by** model testers of the harm watch.

**How it showed.** A fourfold slowdown was never suspended if an incident had filled most of the ten minutes before the start, or if an edit added the
metric while treatment was slowing it. For a mean that should be high, four bad minutes of the ten were enough.

**Cause.** Those ten minutes were all that was known. What was usual then moved only as an hour's mean does. And high minutes were left out as blips,
even where high is good.

**Fix.** The ten minutes are also judged against the hour before the start, which stands in if none of them is left. A mean that should be high is judged
by its median. And in the first half hour on control, 30 s that are twice as good as usual replace it.

That better time may be the odd one, as when an outage fails requests quickly. So may the earlier hour, if the metric has changed for good.
Harm against such a level does not count as severe, and costs 15 minutes and not six hours.

If control is bad by the new level, the old one returns for good, and that spell is no evidence. No ten minutes of the earlier hour outweigh the latest.

**What lost.** A correction that could not be undone: a model tester of the fix showed that one good minute on control then got a harmless treatment suspended.
Letting treatment correct it too: a change that halves a metric would make control look harmed. Judging by the smoothed level: one burst of a good thing held it up for minutes.

**Cost.** A metric that has doubled for good in the 40 minutes before the start gets a suspension of 15 minutes. The reader keeps twenty minutes of totals for each cluster, where it kept ten.

**Tests.** Those on the time before the start and the first control block, in `tests/halting/test_after_incidents.py`.

**A lull.** A model tester of the fixes showed that a lull which ends with the block on control suspended a harmless treatment. Now the old level returns if treatment is back within a quarter of it, and control
had kept to it for most of its time. That holds once, and not if treatment ran first, whose harm may have been healing. Harm of just an incident's size, after an incident that filled most of the first block, is
then found a block later. The tests are `test_a_lull_that_ends_with_a_block_on_control_suspends_nothing` and the one after it.
