# A harm watch with stages, and one test on randomized probes

## Problem

The watch's states were implicit, and it halted on any of five sums of tuned log odds, of which none had an error rate. Some lived in one process. Creeping harm ran for
85 minutes, a node that was cut off ran harm for its whole lease, and one harmful experiment suspended 12 of 30 neighbours, which then resumed one at a time.

## The test

We choose when treatment resumes, so that is where to put the randomness. The instant is drawn evenly from a window. A return pays the forecast's density at the true age, over
its mean for all the window's instants. For any fixed incident that averages 1, so Ville's inequality bounds false halts. A run's harms share one unit of stake.

| Option | Outcome |
|---|---|
| A coin for each probe: resume, or pretend to | Not built. It pays at most 2, so 1% takes eight harms. One that heals in 15 minutes allows three. |
| Always draw the moment of withdrawal | Not built. It prolongs every harm past a minute. It is used only after four returns that kept no time. |
| Only bets that the draw makes fair | Not enough, by arithmetic: four holds leave too few probes of a harm that takes two to five hours, and a creep costs 35 minutes each time. So two bets rest on stated assumptions. |
| **A drawn resumption, with a window that grows once the harm has returned (chosen)** | Below |

Two older rules stay beside it, outside the 1%: the sign test on seals, for blocks too short to suspend, and the limit that is broken from the first moment, which the manual promises.
The rules are no smaller than before by much, since what is usual, and what is bad, are judged as they were.

## What each change gained, and what failed

Each figure is from one to twenty tuning seeds, below 20.

| Change | Before | After |
|---|---|---|
| No long rests for a harm that has also come without treatment | A three-hourly job kept treatment off 26% of the time | 1.7% |
| Draw the withdrawal when returns keep no time | Wear that outlasts a rest: never halted, 236 minutes | Halted, 22 minutes; 16 with short rests |
| Keep the draw through a lesser incident, and ask more of one that refutes | A late meltdown among incidents: halted in 2 of 4 | 4 of 4 |
| Suspend every cluster after a telling return | A slowdown was tested in each cluster in turn: 79 minutes | 46 |
| A look with 500 measurements counts for at least a quarter of its length | A creeping slowdown: up to 74 minutes | 48 |
| Expect 90% of the last hour's traffic | A creeping hang was first suspended after 45 minutes | 31 |
| Undo a corrected level only after 30 s of bad control | One blip made an incident usual | It does not |
| Rank neighbours by how well each explains the harm | Among 15 that flipped together, every probe was shared, and the culprit stood unhalted at odds of 3 million | It is withdrawn alone, and halts |
| Make each metric's column once a look | 1.54 s for 100 experiments of 400 clusters, with the old rules | 0.27 s, with the new |

We guessed wrongly that independent draws would part the neighbours by themselves. They do give the culprit the odds, but those who resumed before it are suspended again with it.

## Harm that ran for 2,011 minutes

One run of `meltdown-without-pattern-among-incidents` was never halted. We guessed that the harm had been learned as usual. It had not: an incident stopped the whole fleet's
traffic for 62 hours. After six, the watch took that for a lasting change and resumed treatment, which ran unseen, and so also outlasted the trial of the real meltdown. The simulation
counts harm whether or not there are requests, and we left it so, since the watch cannot tell no requests from no reports. Now no suspension is waited out while no cluster reports.
That run halts after 27 minutes of harm. One silent cluster among others is still waited out, or a drained one would withhold the verdict for ever. A silence that begins on control is
still accepted, like a night.

## Rests that ended on control

About half of the drawn instants fell on control. The harm then came in a stay that the schedule began, and paid nothing. Figures are the median and most minutes of harm, on 19 to 31 seeds
from 100, with fewer looks in long rests.

| Draw from | `soon-without-pattern` | `fading` | `three-times-slower-very-slow-to-heal` |
|---|---|---|---|
| The whole window (eight other seeds, first layout) | 50, 71 | 52, 52 | 62, 83 |
| Instants that leave the harm time to return | 32, 48 | 73, 104 | |
| **The same, unless the harm takes two blocks or more (chosen)** | 31, 48 | 52, 73 | 63, 127 |
| That, with windows that do not shrink as the odds grow | 30, 50 | 52, 52 | 83, 167 |

The second lost because a return in a later hold is bet on too, and pays more than the rest of this hold. Harm that comes at once keeps its own rule, which draws again: beside a
recurring fault, longer windows were always interrupted. Our first version left a late resumption's delay out of the draw, and one incident paid over forty million.

## Closing the gap

The first return of a slow harm pays almost nothing, since the first rest is short. So a harm that keeps no time needed five suspensions, where the old watch took four.
Figures are from two to ten tuning seeds. The first three changes were measured only together.

| Change | Outcome |
|---|---|
| The first stake rides on the schedule's coin: doubled if only treated clusters suffer, and lost if control had harm first | Half a hang: 5.5 minutes to 4.0. With a limit, losing it delayed a halt beside a recurring fault, so limits make no such bet. |
| A rest may be five times the harm so far, and not three | Included above |
| A costly harm's rest is long enough for an inexact return | `without-pattern` halts at the fourth suspension in some runs, and the median moves between 22 and 27 minutes with the seeds. |
| A harm that has always gone at once is bet on in full | Lasting wear: 16.8 minutes to 13.6 |
| That after four times, and with a stake like a first | 10.8 |
| Slowdowns are compared by their level, and not their excess | One that heals in 20 minutes had lost its odds to noise: at most 104 minutes to 84 |
| A harm like two dismissed ones is no suspicion until its third time in a row | Suspected harmless runs: 5 of 288 to 1. We first excused only hovers at a limit, which missed wild noise. |
| The second likeliest neighbour is withdrawn at 30 s | Larger first odds had let a lucky neighbour outrank the culprit, and others were suspended four times. Now three at most. |
| A long first rest | Not built. One ordinary incident would keep treatment off for hours. |
| Bet on the first return by the run's rate of incidents | Not built. It would halt a suspension sooner, but the 1% would then rest on incidents never coming in bursts. |

A first run on fresh seeds, from 3,100,000, was stopped after 587 runs. It had no missed harm and no false halt, and 3 of 212 harmless runs were suspected. It showed that the longer rests took half a hang that heals in
20 minutes from 64 minutes to 85. Now a harm that keeps exact time keeps its short rests. The figures below are from new seeds after that.

## Old beside new

All 101 cases of `halting/`, on the second layout of holds. Neither watch was tuned on these seeds. Each generator was seeded with the seed and then the CRC-32 of the case's name.
The calibration's command takes those in the other order, and so gives other runs.

| | Old | New |
|---|---|---|
| Seeds | 8 from 2,480,000 | 8 from 3,200,000 |
| Harmful runs that were not halted | 0 of 520 | 0 of 520 |
| Those with over an hour of harm | 38 of 520 | 24 of 520 |
| Mean harm, in minutes | 14.9 | 12.7 |
| False halts | 0 of 288 | 0 of 288 |
| Time suspended in harmless runs | 2.4% | 3.0% |
| A suspicion stands at their end | 0 of 288 | 1 of 288 |

So the new watch does not match the old in every case. It is worse on wear that outlasts a rest, on meltdowns that take a random two to five hours and heal slowly, and by a minute on
half a hang that comes late. It left one harmless run suspected, after three alike incidents in a row on treatment. Slow harm may rest for days before it halts. There are too few harmless runs to show 1% for any one case.

Earlier runs found two false halts. Errors began just past a limit and fell back, so the rule for the first moment now asks for a breach by half. And a three-hourly job was halted:
the simulation looks every 30 s in a rest, so a 90 s window had three instants, and each paid 9. Such a return now pays at most 2.

| Harm, 4 clusters at 60/30 | Old: median, most (minutes) | New |
|---|---|---|
| `failing-limit` | 1.0, 1.7 | 1.7, 1.7 |
| `failing-new-fleet` | 4.0, 4.0 | 1.7, 2.0 |
| `failing-on-a-restless-day-limit` | 31.0, 50.9 | 1.6, 2.1 |
| `failing-slow-to-heal` | 38.2, 39.1 | 21.4, 21.4 |
| `failing` | 4.0, 4.0 | 1.7, 2.1 |
| `half-hangs-busiest` | 2.8, 4.2 | 3.8, 3.8 |
| `half-hangs-creeping` | 94.9, 100.5 | 94.8, 96.8 |
| `half-hangs-known` | 4.0, 4.5 | 4.2, 4.7 |
| `half-hangs-later` | 2.8, 3.0 | 3.7, 3.8 |
| `half-hangs-takeover` | 8.5, 8.5 | 4.5, 4.5 |
| `half-hangs-very-slow-to-heal` | 63.5, 63.5 | 63.8, 63.8 |
| `half-hangs` | 3.9, 4.5 | 3.9, 4.5 |
| `hangs-creeping` | 59.6, 66.0 | 48.8, 51.0 |
| `hangs` | 3.3, 3.3 | 2.4, 2.5 |
| `meltdown-among-incidents` | 4.9, 8.9 | 1.4, 1.4 |
| `meltdown-busiest` | 5.0, 5.8 | 1.4, 1.4 |
| `meltdown-creeping` | 5.0, 5.3 | 5.3, 5.7 |
| `meltdown-fading` | 42.3, 42.3 | 52.2, 52.2 |
| `meltdown-hangs` | 2.4, 2.5 | 2.5, 2.5 |
| `meltdown-in-2-to-5-hours` | 7.1, 9.4 | 2.2, 2.7 |
| `meltdown-limit` | 2.3, 4.9 | 1.2, 1.2 |
| `meltdown-own` | 2.3, 2.6 | 1.4, 1.4 |
| `meltdown-shared` | 2.1, 2.4 | 1.4, 1.4 |
| `meltdown-slow-to-heal` | 16.8, 16.8 | 16.4, 16.4 |
| `meltdown-soon-without-pattern` | 38.7, 46.8 | 32.2, 50.1 |
| `meltdown-takeover` | 5.2, 5.6 | 1.8, 1.8 |
| `meltdown-very-slow-to-heal` | 46.8, 46.8 | 46.4, 46.4 |
| `meltdown-wear-stays` | 8.1, 9.6 | 10.6, 12.5 |
| `meltdown-without-any-pattern` | 23.8, 37.2 | 23.9, 47.7 |
| `meltdown-without-pattern-among-incidents` | 33.5, 39.1 | 30.0, 32.7 |
| `meltdown-without-pattern` | 22.3, 22.4 | 27.2, 32.7 |
| `three-times-slower-creeping` | 74.0, 96.3 | 36.4, 58.2 |
| `three-times-slower-later` | 2.0, 5.8 | 2.3, 11.1 |
| `three-times-slower-slow-to-heal` | 60.3, 62.7 | 45.8, 45.8 |
| `three-times-slower-very-slow-to-heal` | 62.0, 64.7 | 62.3, 62.9 |
| `three-times-slower` | 32.7, 32.7 | 30.4, 30.4 |

| No harm | Old: halted; time suspended | New |
|---|---|---|
| `bad-day/4c-60/30` | 0; 0.4% | 0; 0.4% |
| `blips-limit/1c-60/30` | 0; 1.3% | 0; 1.0% |
| `blips-limit/4c-60/30` | 0; 1.1% | 0; 1.3% |
| `blips/4c-60/30` | 0; 0.9% | 0; 1.3% |
| `clockwork/4c-60/30` | 0; 0.3% | 0; 2.0% |
| `daily-incidents-limit/1c-60/30` | 0; 2.9% | 0; 3.5% |
| `daily-incidents-limit/40c-60/30` | 0; 2.9% | 0; 3.4% |
| `daily-incidents-limit/4c-60/30` | 0; 2.2% | 0; 3.4% |
| `daily-incidents/1c-60/30` | 0; 3.0% | 0; 5.3% |
| `daily-incidents/40c-60/30` | 0; 3.7% | 0; 2.7% |
| `daily-incidents/4c-60/30` | 0; 3.0% | 0; 2.9% |
| `five-times-the-incidents/4c-60/30` | 0; 11.8% | 0; 12.2% |
| `flapping-limit/4c-60/30` | 0; 1.2% | 0; 0.5% |
| `near-the-limit/1c-60/30` | 0; 1.9% | 0; 3.1% |
| `near-the-limit/4c-60/30` | 0; 22.1% | 0; 33.1% |
| `restarts/4c-60/30` | 0; 0.4% | 0; 0.0% |
| `restless-day-limit/4c-60/30` | 0; 2.3% | 0; 1.0% |
| `rough-flips/4c-60/30` | 0; 0.6% | 0; 0.0% |
| `slow-warm-up/4c-60/30` | 0; 2.7% | 0; 3.7% |
| `ten-minute-incidents/4c-60/30` | 0; 2.1% | 0; 2.9% |
| `traffic-swings/4c-60/30` | 0; 0.7% | 0; 1.6% |
| `wild-noise/4c-60/30` | 0; 19.4% | 0; 20.5% |

## Nodes that are cut off

A node judges only cuts that no server has answered for 5 s, so a connected one sums nothing. Its threshold is ten times its cluster's usual level, since one node may differ from the
rest. The levels are in the history, where every server that grants has them, and are rewritten only when one has moved by a quarter. An agent's streams share one watch.
A stream that only measures has none, since it would stamp control on requests that still ran treatment.

On three real servers, a healthy node was cut off for ten minutes of one-minute blocks. It kept its schedule, and all 39,692 of its requests were sealed, with nobody missing. What the servers
make of its silence is in [another entry](silent-clusters.md).

## A test that failed under load

`test_harm_halts_and_is_announced_although_the_watching_server_dies` kills the watcher at about the time that a limit's halt is due. If the kill came first, the next watch took the limit as
broken before the start until it had read otherwise, and went on to the slow test. We saw that with the new stages. The old watch had the same default, but we have no log of its failure.
Now it waits for that read, and a watch that finds the harm older stores so.

Half a hang took 280 s to suspend just after a takeover: the new watch assumed an outage of ours, and the lumpiest source. Both are now stored, and it takes 90 s, against 80 with
no takeover. A takeover still loses the scores of a harm that is not yet suspended. To store those would cost a write at every look.

It also lost the day of traffic, so a hang that halved it in 37 minutes was not suspended if the watch moved every 15. Now the last two hours' bins are stored, and one in five of the earlier ones,
to within 1%. That hang is then suspended within two minutes of when it is with no takeover. For 400 clusters it takes 69 kB and 3 ms every five minutes, where all the bins as doubles are 2.5 MB.
The calibration's takeovers still hand over only the levels.

## Tests that changed

| Removed | In its place |
|---|---|
| `test_only_the_same_harm_at_the_due_time_is_explained`, `test_two_spells_or_uneven_ones_are_no_job`, `test_a_job_that_comes_as_treatment_resumes_must_be_seen_to_stay_away_before_a_halt` | `test_harm_that_ignores_treatment_pays_one_on_average_whenever_it_comes`. The whole runs beside a job stay. |
| `test_spells_count_against_treatment_only_if_those_of_their_size_need_it`, `test_a_neighbours_spells_count_only_if_they_kept_to_treatment`, `test_the_peak_of_a_long_hover_is_worth_no_more_than_a_short_spell` | They tested deleted sums. `test_a_whole_run_stakes_less_than_one`, `test_errors_that_begin_just_past_the_limit_and_fall_back_halt_nothing` |
| `test_suspensions_that_keep_coming_last_ever_longer` | Rests are drawn, and no longer double. `test_harm_that_keeps_returning_beside_an_equal_fault_is_seldom_served`, `test_a_fault_that_keeps_coming_is_suspended_each_time_and_halts_nothing` |

`test_the_end_of_harm_that_was_there_before_treatment_is_no_evidence` reads the probe in place of `evidence`. Three expected failures now pass.

An independent check found no limit, workload or seed eased. Two promises had lost their direct tests, and have these: `test_the_end_of_a_long_hover_at_a_limit_pays_nothing` and
`test_an_equal_harm_in_the_rest_loses_the_bets_so_far`.
