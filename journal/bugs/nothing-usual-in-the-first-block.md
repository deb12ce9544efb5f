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

**What is left.** If the only minute before the start holds a huge stray value, its level is believed. A minute's total cannot show that, and to doubt every single minute would
suspend everybody who follows the manual. Storing squares by the minute would mend it.

**Tests.** `tests/halting/test_cannot_judge.py`. `test_harm_in_the_first_block_is_suspended_though_the_only_minute_before_has_a_stray` is expected to fail.
