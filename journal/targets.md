# Targets: one interface, and one function that chooses

## The problem

The agent's loop had 30 attributes and no named state, and it took every write to be instant.

- A setting that took 10 s to serve read as neither arm. The agent called that a failed write, set control, and tried again a second later. A real Deployment
  got 240 revisions in 12 minutes.
- `apply` was awaited in the loop that hears of halts. A halt one second into a rollout of 19 s let treatment reach every pod first.
- The watchdog had its own copy of the rules for restoring.
- The interface had six fields that only Valkey could fill, and `holds` and `save` beside `read` and `apply`.

## The shape

An adapter reads what is serving, and applies a change. `rules.choose` takes the state, what the grants want and one observation, and returns the next state and
one of wait, apply and interrupt. Each setting is in the phase of its last write. The watchdog calls the same function with nothing wanted.

| State by | Verdict, on paper |
|---|---|
| Target, as a canary has one phase | Two experiments drive different settings of one cache, and one can be converging while the other is halted. |
| Experiment | A restore outlives its experiment, and an edit can drop a setting from it. The old loop needed two made-up experiments for that. |
| Setting | Chosen. Waits are kept by the values that went wrong, so a treatment keeps its wait while control takes its place. |

A `Reading` brings its own comparison of values, so the pure function needs no adapter. For Kubernetes, `revision` can be the generation, and `converging` a rollout
that has not finished. The function's tests run 200 seeded sequences of refusals, stuck changes, failed readings and takeovers in 5 s.

On real processes, a rollout of 2 s in blocks of 16 s made 10 changes for 10 flips, and a gain of 20% shipped. When the first try of each treatment got stuck, the verdict was withheld.

## How long to wait

| Option | Verdict, on paper |
|---|---|
| Until it serves | A treatment that never becomes ready would stay for its whole block. |
| Double the patience at each try, with no option | It learns the delay by reverting, and a crash loop earns more time at each try. |
| Be told, with `--timeout` as the default | Three seconds is wrong for nearly anything that reloads a file. |
| Be told, with a minute as the default for commands | Chosen. Valkey gets none, since `CONFIG SET` returns when it is done. |

Waiting costs little, since the time is excluded, and a halt does not wait. Its price is that a value which somebody sets during the wait is taken for the agent's own.
The old loop added every value that it read after a write to its list of its own values. That list is bounded, and a rollout's readings need not be. The pending restore now
names the settings whose write is unsettled, from the first reading that does not show it, so a flip of Valkey still costs no sync.

## When nothing can be read

A treatment may be why there is no reading. At first only one that had never served was undone unread, since the address may by then lead to another server. An independent
check found that this left harm running: a treatment that served and then broke `--read`, or made it print `null`, outlasted its block, a halt and the agent. So did one
that was converging again after a single failed reading.

| Unread control is applied | Verdict, on paper |
|---|---|
| Never | `halt` exits with 1, and the harm goes on. |
| At the first failed reading | A dropped connection would cost two rollouts. |
| By calling the treatment converging again | A service that restarts on control would wait out the minute, and count as a death. |
| Once the treatment is no longer wanted, or after `--converges-within` | Chosen. It can overwrite an edit that nobody could read, but only with control. |

It is applied once, and counts as no death, so an outage of `--read` charges neither arm. `null` is no arm's value, so it now means that the target cannot tell, and is nobody's edit.
With a `--read` that failed, hung or printed `null`, `halt` exited with 0 on control after 0.9 to 1.8 s, and the watchdog of a killed agent had set control in 0.07 s.

## Interrupting

The call runs beside the loop, which goes on hearing grants and moving its watermark, but does not read: nobody has promised that two commands can run at once. Control is
never interrupted for a flip. Killing the group was not enough, because an agent that is killed cannot do it, and its `--apply` went on behind the watchdog's control. Telling
the watchdog the group's number would have put processes into the interface, and fails when both are killed. So a tiny process leads the group, and kills it when the agent's pipe closes.

## An operator's `CONFIG SET`

Valkey counts the calls, and does not say what they set. Any call broke the vouch, which cost 1.3 s in every 10 at a poll of 500 ms, where the verdict allows 1.25%.
My first thought was to shorten the loss, but even one interval of 100 ms is 1%. Hiding a change takes two calls, so one call between two like readings costs nothing.
The count is read before the settings, so a second call could slip between them, and the single call is therefore confirmed by one more `INFO`.
An operator that sends several calls at once still costs the interval, and the seal and the log name that. Reading more often cannot save its verdict: the check
bears 62 ms in every 10 s, and a vouch alone starts 100 ms late.
So that time stays excluded, but no longer counts as contamination, and the verdict says what it assumes. An operator writes fixed values, which would show at the next
reading under one arm. Only a writer that saves the setting and restores it between two readings could hide, and it could only shrink the effect. Reading every 20 ms
would bound even that, but by arithmetic it needs 5,000 readings a second for 100 servers, so it was not built. The expected failure compared the excluded share with
the check's limit. It now demands the verdict itself, and none if the server is down after each burst.

## What a halt can claim

`halt` named the nodes that were not connected, and still exited with 0. With a region cut off a second earlier, they even looked connected. `history` said that the halt had
"put its nodes on control" whatever had happened.

| A node counts as reached if | Verdict, on paper |
|---|---|
| It is connected | A cut shows only after seconds, or after a minute if the node's door is healthy. |
| Any node of its cluster is | A cluster can span the cut, and no share of it is a principled limit. |
| It answers the halt at once | A new message, and the whole fleet sends it in the same second. |
| A batch of its is committed two seconds or more after the halt | Chosen. It needs nothing new from nodes, and the command returns after up to 14 s, where it took under one. |

The price is that a machine which vanished within a lease of the halt makes it exit with 1, since it cannot be told from one that is cut off. One function now gives the list,
and `status`, `history` and the page ask it each time, so nothing is stored that could go stale. I first put that text into the halt's entry, which broke the promise that an entry
never changes, so `history` prints it under its table. With one of three servers cut off in a network namespace, with its cluster's three nodes,
`halt` exited with 1 after 22 s, and with 0 once the cut had healed.

In an independent check, fleets of five nodes were halted while one was replaced every 1.5 s, after two were killed and their spools recovered, and with one of three servers just killed.
Each had an idle node. All five halts exited with 0 after 6 to 12 s, and printed their first line within 0.6 s. `history --json` gives the text beside the entry, as `unconfirmed`.

## Two smaller rules

The time in which another agent's write can still land was a poll and a second. It is now what the agent is told: the timeout and the time to converge as well. That ends the
slow watchdog that was taken for a rollback, and a rollback by hand in that time is undone.

The watchdog woke first after its whole machine had stood still, and killed a healthy agent. It now counts only the silence during which it ran itself.

## Tests that changed

An independent check found each as strict about its promise as before, and made the last five changes, which a second check confirmed.

| Test | Change |
|---|---|
| `test_a_treatment_that_lands_just_after_its_reading_is_kept` | It waited for the retry after a second, which was the flapping. `test_a_treatment_that_lands_after_some_readings_is_kept` also demands that nothing is written meanwhile. |
| `test_a_watchdogs_slow_first_write_is_no_rollback` | It passes, with the bound of a three-second command, and also checks that a later rollback stands. |
| The `resets` case of `test_only_spans_between_two_like_readings_are_vouched_for` | A reset is part of the adapter's revision, so `test_a_reset_of_the_statistics_cannot_hide_a_change` checks it on a real server. |
| `test_every_act_is_recorded_once_with_its_author` | The halt's entry no longer claims control, and the command must name the node that crashed before it. |
| The promise check's `Servers.halt` | It demands exit code 1 for any exposure, where it excused unreached nodes. |
| `test_a_block_that_seals_while_an_old_primary_serves_is_excluded` | No agent can tell that primary from a dead one, so it is a stated limit. `test_a_primary_that_may_be_dead_or_cut_off_excludes_nothing_and_is_named_in_seals` replaces it. |
| `test_every_command_sees_one_cluster` | Its crowd vanishes with leases, so `status` rightly names it after the automatic halt. The test demands just that problem, and none once the crowd is marked. |
| `test_a_stuck_change_goes_back_to_control_and_counts_against_its_arm` | On a busy machine its first treatment block ended before `--apply` had written anything, so the first value logged was control. It no longer rests on that first block. |
| `test_a_successor_has_taken_a_setting_over_only_while_an_agent_works` | Unread control wrote its missing file anew, which ended the fault. Its target now stays unreadable whatever is applied. |
| `test_a_cluster_is_followed_through_a_failover_and_resharding` | It moved a slot before every Valkey knew the new server for a primary, and one refused. It now waits for that. |
| `test_the_agent_that_leaves_takes_no_debt_of_the_one_that_stays` | The agent that stays sets control for a moment once it learns that it is alone, and the kill could land then. The test now holds it still on treatment first. |

The promise check's `among` and `test_every_act_is_recorded_once_with_its_author` compare the command's entries with the API's, and leave out `unconfirmed`, which only the command adds.
