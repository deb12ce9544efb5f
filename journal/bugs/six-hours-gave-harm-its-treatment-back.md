# Harm that outlasted six suspended hours got its treatment back

**Found by** reading the manual.

**How it showed.** Half of all requests still failed six hours after treatment was withdrawn. It resumed, the level became usual, and the suspicion was dropped.

**Cause.** Whatever lasted so long was taken for an unrelated change. A treatment that has broken something for good looks the same.

**Fix.** Clusters whose harm is severe, which is past a limit or ten times as bad, stay suspended until it ends or an edit accepts the level. The others resume. The end of such harm is no evidence.
A watch gives up on no suspension in its first ten minutes, and uses stored levels of any age while one is in force, since the seals may hold only harm.

**What stays.** Harm of two to ten times still resumes after six hours, and so does lost traffic. Real metrics double for good, and clusters are drained. A limit makes any level severe.

**What failed.** We kept every cluster suspended while its metric stayed twice as bad. These are 8 harmless runs of 14 days, on the same seeds, in which latency follows
server metrics from the Numenta Anomaly Benchmark (`halting/recorded --first-seed 3000000 --seeds 8`).

| | Resume after six hours | Stay suspended |
|---|---|---|
| Halted | 0 | 0 |
| A cluster stayed suspended for days, until the end | 0 | 2, for 73 and 287 hours |
| Requests suspended in those two | 1% and 11% | 10% and 25% |

Such a run stays `undecided` for as long, and loses the pairs of that time. That is a false halt in all but name, in a quarter of these runs, where 1% is promised. So it was undone.

**An older test.** It asked that a lasting threefold change resume within 1,000 s, and halved traffic within 1,200 s. Harm that takes twenty minutes to heal sends the same numbers for that long, and ran for
[141 hours](../stay-on-control.md) under that rule. So those limits cannot come back beside `test_harm_that_takes_twenty_minutes_to_heal_does_not_get_its_treatment_back`.

**Tests.** The last three in `tests/halting/test_suspending.py`, of which that on lesser harm is expected to fail, and `test_an_edit_that_accepts_a_lasting_level_lifts_its_suspension`.
