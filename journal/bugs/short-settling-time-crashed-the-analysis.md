# A short `settles_within` crashed the analysis, and a clear loss kept running

**Who found it.** A model tester of verdicts, on a real server.

**How it showed.** With hourly blocks, no washout and `settles_within = "2m"`, `results` failed once an effect was clear. A loss of 5% did not halt itself, and `status` said only that its verdict was still being worked out.

**Cause.** The holds are asked after whole multiples of the time to settle, and six of those rounded to no blocks at all. The server that judges with nobody asking wrote the crash to its log, and nowhere else.

**Fix.** The analysis counts the time to settle as at least one block, in the one place that turns it into blocks. Holds can show nothing that is shorter.

Any other crash is now news too. It stands as a verdict of `withheld`, whose first line says that the analysis failed and that no loss would halt the run. So `status`, the list, the gauge and the webhook all tell of it.
It is never kept as the answer for those seals, so a failure that passes delays a halt only until the next try. A crash does not itself halt the run, since a halt is final and the run may be sound.

An analysis that no server has the memory for is not yet told of in this way.

**Tests.** `tests/analysis/test_any_file.py` draws legal files, odd values, lost blocks and pauses, and looks five times at each. Before the fix, 14 of 600 crashed, all in this way. After it none did, and nor did 1,000 more with neighbours, edits, set-asides, halts or a plan.
`test_a_crash_of_the_analysis_is_urgent_news_once_and_the_loss_halts_when_it_ends` is in `tests/halting/test_halting_verdict.py`.
