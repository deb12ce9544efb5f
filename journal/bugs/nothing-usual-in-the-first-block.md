# Harm in the first block was missed if nothing usual was known

**Found by** reading the manual, and by a property test of the harm watch.

**How it showed.** Fifty times the latency was not suspended if the nodes started with the experiment. Existing metrics are never read before the start, so they always had this hole.

**Cause.** The first level that was seen became usual until control corrected it, a block later.

**Fix.** A service that was always that slow sends the same numbers, so only control can tell. A cluster that has shown a metric only under treatment is suspended once for two minutes,
after 75 s, which a limit needs to show that it was broken from the start. That suspension casts no suspicion. It is by cluster and metric, so it also covers nodes that start in a later
block. The time before the start is read again after 15 s, so nodes that are a few seconds older than the experiment are spared. On a real server, five times the latency ran for
116 s in all, where it ran for the hour.

**What failed.** Leaving the two minutes to the usual learning. They were averaged with treatment's 75 s, and threefold harm stayed under the bar. Control is now compared with treatment's own level.

**Cost.** A sound run that begins so shows one suspension, and can lose its first pair. Four tests of such runs now expect it.

**What is left.** A first block of under 195 s runs to its end, since the schedule brings control as soon. We took that exception out, and counted the seconds of fiftyfold latency until the halt:

| Block | As it is | Without the exception |
|---|---|---|
| 80 s | 180 | 170 |
| 120 s | 225 | 180 |
| 180 s | 285 | 180 |

Each sound run that began so then had a suspension, which at 80 s reached into its second pair, and three tests of sound runs failed. That was not worth under two minutes of harm, so it was undone.
[A stray value before the start](stray-before-the-start.md) has its own page.

**Tests.** `tests/halting/test_cannot_judge.py`. `test_harm_in_a_first_block_of_two_minutes_is_suspended_though_nothing_usual_is_known` is expected to fail.
