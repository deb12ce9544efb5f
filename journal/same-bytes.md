# When a fault sends the same bytes as health

## Problem

Five wrong answers had stayed open because one message of each could also come from a healthy source. For each we asked where else the
missing fact exists. Where it exists nowhere, the rule counts no more than is sure, and names the rest.

## Replicas of a Prometheus

| Option | Why not, or why |
|---|---|
| A list of usual names, such as `replica` | A database's own `replica` label would be halved in silence. |
| Series with nearly equal values | Evenly loaded routes have those too. |
| Series of one process with different sample times | cAdvisor gives each container its own. |
| **Two `up` series of one process at once** | Chosen. A scraper stores exactly one for each target, with its external labels. |

Such series are refused, and not merged, since a multi-target exporter with one `instance` has the same shape. It costs one more series for
each target in every answer. A store that keeps no `up` cannot show its scrapers, so it must be told.

## Workers behind a Collector

Naming every source with no id would cost healthy Go services their verdict. Naming any early export would cost every process its last
interval, since an SDK flushes as it ends. What one writer does not do is repeat an uneven pattern of gaps. Three turns are asked for, each
ten times steadier than the gaps. The time since the first turn is then named, and what was counted in it is one worker's, so never too much.

Evenly staggered timers remain. They send exactly what one process with a quicker timer does, so naming them would name every healthy
source behind a Collector. By arithmetic, two workers with random phases and the default minute are so in one case of 1,200.

## Times in whole milliseconds

Node.js sources were exempt from the rules on copies, since they share a time by chance. Now they are exempt only if their resources differ in
something that belongs to a process. A chance match between hosts with one pid costs one first value, which is named. A repeated export is
counted once and named, since a retry of what was already taken is rare.

## A page with no length

Refusing it would lose every hand-written exporter on Python's `http.server`. So what it has counts, and what it lacks proves nothing. The
same cut could also make an old counter look new, and count its past. That had not been listed.

## Old seals

A cold start that is itself `mixed` raised control's number of outlasting requests, and so excused treatment's hung ones.

| Try | Outcome |
|---|---|
| Charge treatment its `mixed` share of all that its slices exclude, with no excuse | It withheld three sound cases in the tests, whose cold starts were excluded as `applying`. |
| **At a flip to treatment, credit control only with its number where nothing flips** | Those three ship. |

The price is that old seals no longer ship a change when both arms hang requests until the flip. Format 5 still does.

## Tests that changed

| Was | Is |
|---|---|
| `test_replicas_under_a_label_that_was_not_given_count_once`, expected failure | `…_are_named_and_not_counted`, and `test_a_store_that_does_not_show_who_scrapes_must_be_given_its_replica_label` |
| The expected failures "behind a Collector" in `test_writers.py` | `test_writers_behind_a_collector_are_named_from_the_start_by_their_timers`. It names the same span, but allows rows in the first three turns, and not only the first. |
| `test_providers_with_one_resource_that_count_alike_in_the_same_millisecond_both_count`, expected failure | `…_are_named` |
| Three tests in `test_untreated.py` that shipped old seals in which both arms hang | They demand that of format 5, and `withheld` of format 4. |

An independent check read these. Each replaces an expected failure, or is on the safe side, and no limit, workload or seed was eased.

## What an independent check found

Stock SDKs behind a proxy with `Via`, forked or not, and three stock exporters were counted exactly. Two real Prometheus replicas that wrote to VictoriaMetrics were refused
with their label, and counted once when it was given.

| Find | Now |
|---|---|
| A rollback at the peak was excused, and the change shipped, if treatment had hung and recorded nothing, or its processes had died. | Neither is excused. |
| So it was if every request failed at once, and only the latency around it showed strain. The primary metric had excused it for all. | A guardrail takes the primary's strain, but not its excuse. |
| With an operator writing, any pause of the agent passed for "between two readings", even an hour on the wrong arm. That was no contamination. | The readings must be as close as a vouch needs. |
| One stock process that flushes on a schedule has two timers. Behind a proxy, 231 of its 2,000 requests counted, and the rest were named. | Open. Its id cannot clear it, since workers often share their pod's. The advice names it. |
