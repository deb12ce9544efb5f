# One lost seal makes every later experiment of its cluster unreadable (open)

**Found by** a model tester of the operator's tools.

**How it showed.** A bit flipped in a lone server's seal that no summary covered, as none does after a restore. `results`, `audit` and `export` then failed for a new experiment on that cluster too.

**Cause.** A cluster has one chain of reports, and the reader follows it back to its cursor or not at all.

**Fix.** None yet, and none was built. The reader could go on from the link after the gap, but must then note the gap in the stored summaries, and refuse every experiment that began before it.
Without that note, those would get a verdict from only some of their seals.

**Test.** `test_a_lost_seal_spares_a_later_experiment_of_its_cluster` is expected to fail.
