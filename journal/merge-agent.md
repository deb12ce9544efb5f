# Merging the agent

0.7.0 is the base. The parked work (bd0dd2e5) adds the central store, the Kubernetes driver, cost metrics, restarts for slow targets and candidates.

## Decisions

- **`series/timers.py` stays out.** It told several writers by the rhythm of their points, and so took a healthy process that flushes on a schedule for two.
  The parked work's other rules for copies stay, since they name what was miscounted in silence: they end three strict expected failures in `test_copies.py`.
  They now go by starts in nanoseconds, as 0.7.0 does.
- **A page that may be cut** hides counters as well as gauges. 0.7.0 had ported only the half for gauges. Both halves are in.
- **Signed stamps.** Both sides appended fields to a carried stamp, at the same place: 0.7.0 what its client asked for, and the parked work the true arm of a candidate.
  0.7.0's come first. A candidate goes as control and mixed, with its true arm last, so that an older agent excludes it. The key that was made of the agent's
  token is gone, since only servers of 0.4.0 needed it.
- **Slow writes.** A Kubernetes reading says whether it is converging, so it sets `tells`. Without that, each undone rollout would have waited out all of
  `--converges-within`. It ignores `interrupted`, since control goes through the same API server as the reading that hangs.
- **A change of a cache's `detail` is told at once,** as in 0.7.0. The parked work told only whether there was one.
- **Two more clean merges were broken.** After a restore, the agent unpacked a version's settings as two arms, and so died beside candidates.
  And the count of a cost took an overflow series for one that matched.

## The central store and 0.7.0's rules for names

The store's meter made its own rows, and so had missed 0.7.0's fixes. Both meters now review names through `RowMaker`, and send the same `units` and `lacks`.

For renamed series I first meant to give it `Shown`, which lets a name lapse when exports stop showing it. That is needless: a store's answer has every
series that lives, so it is a whole page. The meter forgets a ratio's evidence whenever the set of series changes, and matches again. A name is missed
up to `--samples-within` late, since its last sample is still in the answer until then. The seal names that series as vanished.

Reading it beside `series/levels.py` showed two more faults. A gauge was not converted to its metric's unit, and one in an overflow series counted as sure.
`--monitor` also skipped the rule that no token goes in clear, and the store's client sent its headers on to wherever it was redirected. It now follows no redirect.

## The examples

The Valkey and Prometheus examples reached the right verdict at their first runs. The Kubernetes example was `undecided` twice, on a machine that stalled for 15 and 28 s:
the namespaces that never flip had the same bad p99. With a longest stall of 0.1 s it shipped, and found -99.4 for a true -100.0.

## Tests that were removed or changed

| Test | What became of it |
|---|---|
| The parked work's four tests of timers, in `series/test_writers.py` | Removed with the code. 0.7.0's strict expected failures for writers behind a Collector stay. |
| The parked work's forms of `test_what_users_see.py`, `test_halt_reach.py`, `test_true_settings.py`, `test_deployments.py`, `test_whose_debt.py`, `test_late_writes.py` and `test_cut_off_primary.py` | 0.7.0's are kept. The parked ones had longer patience, a longer lease, a sleep, or no automatic halt. |
| The parked work's tests of `RosterEntry.halted`, in `test_after_halt.py` | Removed with that field. 0.7.0's tests of receipts replace them. |
| `test_an_operator_that_sends_several_calls_every_ten_seconds_leaves_enough_for_a_verdict` | 0.7.0's expected failure did arithmetic on vouches. The parked work's form takes the same bursts to a verdict, and passes. |
| `test_only_what_was_read_before_the_halt_was_undone_stays_excluded` | It asks the same of each arm, since suspensions are now by arm. |
| `test_a_change_that_is_undone_in_the_middle_of_a_reading_is_not_missed` | Its stand-in asks `INFO` for the sections that the agent asks for. |
| `test_a_real_prometheus_s_native_histograms_are_measured_and_planned_from` | It also expects the two implied guardrails, empty. |
| `kubernetes/shop.py` | It leaves out the chart's certificate, as it already did the port that needs it. |
| Three expected failures in `series/test_copies.py` | Plain tests now. That of two providers asks that they be named, which was one of the two outcomes that it allowed. |
