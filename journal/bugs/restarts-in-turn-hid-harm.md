# Harm ran on while servers restarted in turn

**Found by** a model tester of promises.

**How it showed.** With a restart every 12 s, ten times the latency ran for all of 520 s, unnamed.

**Cause.** No watch lasted long enough to find it. Owners withhold treatment after three minutes of that, but each new owner counted from nothing.

**Fix.** Each watch stores the count as it begins and as it comes of age, and tells it to the owners. That is three small writes for each watch. A long outage adds at most 90 s, so one restart of everything withholds nothing. On three real servers, treatment was then withdrawn after 161 s.

It still returned for up to 3 s at each change of owner, who granted before the watch had told it. Now an owner that has not been told reads the count before it claims a shard, and every shard is withheld from its first grant. That costs one read for each owner's process. And [each watch leaves its spells to the next](watch-keeps-restarting.md), so the same harm was suspended after 52 s.

**What lost.** Storing the blindness as a suspension, which every owner reads anyway. A watch of 0.6.0 lifts a suspension that it does not know, and a run that ended in one would say that treatment may be harmful.

**Test.** `test_each_watch_leaves_its_count_of_restarts_to_the_next` and `test_a_new_owner_withholds_treatment_on_the_watchs_own_count_of_restarts`, in `tests/halting/test_watch_health.py`. So is `test_a_restarted_owner_serves_no_treatment_while_the_watch_keeps_starting_afresh`.
