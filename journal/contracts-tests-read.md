# A reading of the tests that the three contracts changed

This is a model's reading. It wrote none of the changes. It judged each removed or changed test from the diff since ec6d6185, and read the authors' reasons afterwards.
It read a new test only where that replaces an old one, and ran only the cases that it put back. All of those pass, so none hid a fault.

## Eased, and put back

| Test | What was lost | Now |
|---|---|---|
| The promise check on five servers | `homes` took the place of `regions`. So no test destroyed a region of an install with no homes, which is the default. | Both run. That adds about 165 s on one worker. |
| The ends of Go, Java and Python processes | Go's unhandled SIGTERM and its panic after one, an exit with no close, Java's return after `close`, and Python's exit statuses | They are back. Only Java's `halt` is left to the case with SIGKILL. |
| Go's `TestMiddleware` | A panic, a 304 and an unmeasured path, under two nested middlewares | They are back. |
| `test_providers_with_one_resource_that_count_alike_…` | Its deltas became cumulative points. | Both are sent, and the deltas must be refused. |
| A hole in a central store | Its counter had to be named. Nothing demanded that it is excluded instead. | The excluded count is exact. |
| A series that comes back to a store | Exactly 90 rows became at most 90. | It demands 90, of which 70 are valid. |
| A process that leaves a store while it is down | Its replacement came after 12 s, and not 20. | It has both. |
| The promise check's scraped service | After a failure, [it got a lock](bugs/promise-check-read-a-torn-page.md), so it gives no torn page. That changes a fault test's workload. | The lock stays, since no reader could get exact blocks from such a page. A new test demands exact totals across one. |

## Eased, and left

| Test | What changed | Why it stays |
|---|---|---|
| A week that ships before a rare stall | An expected failure demanded that it seldom ships. **It still ships**, and the test now demands a clause in the first line. | It is listed as a limit. Withholding until day 11 would meet the old demand, at the cost of every shorter run. |
| `test_a_flip_may_replace_pods` | Pods that are replaced only in treatment's washouts had to ship. Its input is now a replacement at every flip. | The old input looks like evictions. To withhold it errs safely. |
| `test_a_leak_that_takes_days_…` | An early "better so far" became `undecided`. | The input is a leak, and the demand at the end is the same. |
| `test_a_rollback_that_no_agent_has_read_yet_…` | It passes unchanged, but watches only the first seconds. | The test beside it shows that a newcomer sets treatment if its twin stays silent. |
| `test_just_the_failing_ends_are_deaths` | For an agent's port, it demands that a failure after `close` is missed. | An agent hears nothing after that call. No older test demanded more. |
| Sources with no id, or with deltas through a Collector | Exact counts became refusals. Upper bounds on such inputs now pass by the refusal alone. | That is the rule, and the same tests count sources that say who they are. The meter's rig refuses only with `asks_who`, so other tests still give it such sources. |
| The simulation's check of silence; an upgrade with nodes of 0.5.0 | Three replayed connections excuse a stream's repeated Hello. The upgrade's verdict is withheld, and not `better`. | The first is a wider excuse, for a fault that the simulation plants. The second errs safely, and still bounds the effect. |

## As strict

| Test | Why |
|---|---|
| The planted bug in simulation/test_rebuilds | It searches 30 seeds, and not 6. But the seed that it finds must also pass without the bug, so the suite would still fail on that bug. The fault test keeps its seeds. |
| The outside judge | It passes over implied guardrails only where it checks the file's list of metrics. |
| A central store's seals | The implied guardrails must have a count of 0, and the other means are as before. |
| The promise check's `candidates` | It must export each of its own experiments. Before, it asked for ones that it never creates. |
| All others | They moved, follow a changed interface, demand more, or replace an expected failure by the safe default on the same input. |
