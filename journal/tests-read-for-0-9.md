# The changed tests of 0.9.0, read by someone else

A fault test may be replaced only by one as strict, and someone who did not write the change must check that. So a model that wrote none of them read every
change to an existing test, checker, example or benchmark since e066e9f5, and the new tests on the wall clock. A judgement rests on reading, unless it names a planted bug.

Paths are under `tests/`, unless they begin with another top folder.

## What was mended

**One test had stopped testing.** `server/test_bounds.py` has `test_reports_that_the_owner_held_back_do_not_renew_the_wait_for_new_nodes`. Its text was unchanged, but a dead node no longer
holds anyone back. With `held_back_us` ignored, it still passed. A new test beside it stalls the archive instead. Its last block seals 1 s after the stall ends, and 4 s with the
planted bug, where the limit is 3 s.

**One new test had a race.** In `agent/kubernetes/test_no_damage.py`, `test_so_is_one_that_read_treatment_when_it_restarted` waited for a restarted pod to be unready. The restart itself passed
that wait, and the news that the pod was ready could come afterwards. With that news delayed, the test failed. It now waits to see the pod ready first, and passes with the same delay.

## What is still eased

| File | What is easier | Why it stays |
|---|---|---|
| `examples/valkey/run.py`, `agent/test_example.py` | The short run's washout is 4 s and was 2 s, in blocks of 6 s and not 4 s. | `create` would refuse the old times by chance, for these caches' turnover. The kept window and every limit are the same, and each fault is as far from the kept window as before. |
| `upgrade/test_old_nodes.py` | Nodes of 0.8.0 go through the failovers, the halt and the pause, in place of 0.5.0 and 0.7.0. A frozen app stands in for one that sends no receipts. | A running program may be one release old at most. Spools of 0.5.0 and 0.7.0 are still tested. |
| `node/test_on_flip_endings.py` | An idle child may have two threads, and had one. | It must hear that series measure an experiment. It still has no stream and no call. |
| `halting/test_rules.py`, `halting/test_suspending.py`, `halting/test_after_incidents.py` | A wide margin on a share has a unit now, or is a percentage of the same size. | The product now ignores such a bare margin on purpose, and `halting/test_blind_spots.py` tests that. |
| `verification/simulation/long_storm.py` | It scales down the new `MOST_PACKED_BYTES` to 3 KiB. It came in with a change to the system, after seed 8 had outgrown a segment. | The seeds, the load and the bound are the same. The real limit is 4 MiB, so a storm with segments of 48 KiB could never reach it. |
| `node/test_app_servers.py` | One test sends no request within 0.15 s of a flip. | Those were excluded rightly, and used up its allowance. It still has 100 requests, and allows under 10 exclusions. |
| `simulation/test_lossy_rebuilds.py` | One rebuild accepts its loss. | It must now refuse otherwise, which `backup/test_new_history.py` tests. The check is the same. |

## Replaced by one as strict

| File | Judgement |
|---|---|
| `server/test_bounds.py` | One test demanded that a dead node hold back the others, which was the bug. It now bounds the memory, and fails if nothing is packed. The test of silence stalls the archive, and fails if parked streams are not heard. Both bugs were planted. |
| `halting/test_watch_health.py` | A stalled archive replaces the dead node. Both cases fail with a planted watch that does not look at waiting batches. |
| `backup/test_epoch.py` | It demanded that a second restore change nothing, which was the bug. It now checks the lost blocks, the halt and the leases' new end. |
| `examples/valkey/candidates.py` | The truth is the mean of three copies, and the limit is the same. |
| `examples/relay/run.py`, `examples/prometheus-metrics/run.py` | They set up before they create. Their traffic, faults and limits are the same. |
| `agent/test_crashes.py`, `contracts/targets/test_manual.py` | They give the same short times themselves, since the manual no longer does. |
| `agent/kubernetes/test_objects.py`, `agent/kubernetes/shop.py` | A write of control names what it replaces, as the agent's do. The checks are the same. |
| `analysis/test_served.py`, `analysis/test_served_halt.py`, `analysis/test_served_labels.py`, `analysis/test_served_verdicts.py`, `deploy/test_missing_disk.py`, `node/processes.py`, `observe/test_openapi.py`, `schedule/test_forecast.py`, `schedule/test_live.py`, `server/test_split_live.py`, `benchmarks/bulk.py`, `benchmarks/relay.py`, `verification/harness/creating.py` | The server chooses the start, or no command has to begin within the lead. The checks are the same. |
| `halting/test_a_hundred_experiments.py` | Its lead of 40 s is now reckoned from how long the first ten creations take. That is set-up, and the faults, limits and deadlines are the same. It also waits for every stamp to be confirmed. |
| `halting/test_harm_in_an_outage.py`, `halting/test_no_quorum.py`, `server/test_workers.py` | They list processes afresh. The first two now also demand that an etcd was found to stop. |
| `halting/test_limits.py` | More files are refused. The case of a limit in percent moved to a metric of another name, since `error` is always 0 or 1. |
| `agent/rig.py`, `reports/test_commands.py`, `storage/waiting.py`, `verification/harness/waiting.py` | The deadlines are the same. |
| `agent/kubernetes/test_example.py`, `agent/series/test_central_example.py`, `agent/series/test_cost.py`, `agent/series/test_large_inputs.py`, `agent/test_lost_track.py`, `deploy/test_disasters.py`, `deploy/test_silent_member.py`, `fleet/test_demo.py`, `fleet/test_live.py`, `halting/test_pause_live.py`, `relay/test_example.py`, `test_getting_started.py` | Each limit is written with `Limit`, and has the same size. |
| `agent/series/test_halt_undone.py`, `agent/test_doubts.py`, `agent/test_valkey_rules.py`, `agent/test_vouching.py`, `backup/test_copies.py`, `node/test_copied_spools.py`, `reports/logs.py`, `reports/test_other_experiments.py`, `reports/test_reader.py`, `web/test_agreement.py`, `wire/arrays.txt`, `benchmarks/audit.py`, `verification/simulation/rebuilds.py` | They follow a name, a message or a format that changed. |
| `conftest.py`, `failures.py`, `waiting.py` | They keep more ports, and say more about a failure. |

## Stricter, or only added to

- These wait for every node's stamp, or check more: `agent/test_control_returns.py`, `agent/test_python.py`, `deploy/test_regions.py`,
  `halting/test_reader_faults.py`, `node/test_real_faults.py`, `upgrade/make_stored.py`, `upgrade/test_stored.py` and `verification/promise_check/tripwire.py`.
- These gained cases: `agent/kubernetes/test_agent.py`, `agent/test_evictions.py`, `agent/test_native_middleware.py`, `analysis/test_files.py`, `contracts/sources/test_set_ups.py`,
  `contracts/sources/test_sources.py`, `halting/test_blind_spots.py`, `halting/test_halting_verdict.py`, `ledger/test_measured_apps.py`, `ledger/test_older_formats.py`, `node/test_provider.py`, `node/test_serving.py`,
  `relay/test_serving.py`, `reports/test_briefs.py`, `test_get_tool.py` and `upgrade/test_rolling.py`.

## The features that were taken out

Each of the 37 deleted files was added after 0.8.0, and no test of 0.8.0 went with a feature.

- **The analysis is tested as strictly as in 0.8.0.** Against fe173763, `analysis/`, `calibration/` and `verification/calibration/` differ by new names and new cases, and no target is lower.
  That covers `analysis/test_absences.py`, `analysis/test_guardrails.py`, `analysis/test_lasting.py`, `analysis/test_set_aside.py` and `calibration/test_targets.py`. The cases of power now lay their runs out as `create` does.
- These are 0.8.0's again, byte for byte: `agent/test_rules.py`, `halting/listener.py`, `observe/asking.py`, `observe/test_teams.py`, `web/served.py`, `web/test_served.py`, the drivers and fixtures in `contracts/`,
  and the files of `examples/prometheus/` and `examples/grafana/`.
- These lost only what tested a removed feature: `halting/test_webhook.py`, `order.py`, `reports/test_row_words.py`, `schedule/test_api.py`, `schedule/test_layouts.py` and the files of `verification/promise_check/`.

Some tests of 0.8.0 had lost their names before e066e9f5, which was outside this reading. Most have a near copy under a new name. Three have none, and by their names they tested programs older than 0.8.0: two in
`deploy/test_trust.py` and one in `server/test_caller_keys.py`.

## The new tests on the wall clock

They were read against [the five rules](../verification/README.md). Those of the relay, the spool, the provider, Valkey and Kubernetes then ran six to ten times each, on 32 cores with a load of 50 to 80.
The last few to be added ran three times, or were only read. Two cases failed once, in a run beneath which the code was updated, so that an old test met the new product. Their successors passed eight runs of eight.
`relay/test_serving.py` demands spans with no gap at all, so its vouches were also watched through 10 s of one-second blocks. They had no gap, and always reached past the watermark.

## The changes that came with recovery and with groups of later fixes

A model that had not written them read these. [The journal of steady tests](steady-ci.md) has the causes.

| Test | What changed | Is it as strict? |
|---|---|---|
| The best of three policies | The live run may end `undecided` for a chance sign of carry-over. A recorded run must ship. | No: a live sign between the levels of 1.5% and 0.02% no longer fails. |
| A new process has its arm at once | Its first `connect` must give the arm, and only its second is timed. | Nearly. Loading classes is no longer timed. |
| The asynchronous servlet's `raise` and `break` | They throw only once Tomcat's thread has left. | No. The case that it avoids is in the known issues. |
| `test_rounds_under_faults.py` | A node whose time is over 200 ms wide may doubt the kept window's last rows, as the rule says. | Yes for a quiet machine. The limit of 0.5% on all doubts stays. |
| The simulation's check of clocks | It excuses a row whose last round trip is over 30 s old, if its time is really over 10 ms off. | It accepts more, but such a clock was not right. |
| An error series that expires | The first return need only be named, and the second refuses the ratio. | No. The first demand stays as an expected failure. |
| `test_ratios.py`, a burst in the ramp | Control's level is that of all lookups, within 0.04 and not 0.01. | No for the level, and yes for the effect |
| `test_few_events.py`, an interval that is cut off | It has the default margin, since a stated one no longer clears at six pairs. | No: it also accepts `bounded`. |
| `test_long_run_effect.py`, an old schedule | Its premise reads the kept slices. | Yes |
| A relay's dead client with children | It expects the file that the relay now keeps, and that it goes afterwards. | Stricter |
| The toy size of `shapes` | It has the benchmark's own 15 s to set up, and not 5. | Yes for the load and its checks |

Several tests of the analysis now declare `settles_within`, since a short or `matched` run no longer ships without it. Those, and the Valkey example's recount, were not read again.
Nor was the promise check's new allowance for the grid's marks, from a stop's own block on and for idle blocks.
