# How close the live tests come to their limits

## Problem

[The Valkey example's test](valkey-example.md#why-the-short-runs-test-failed-by-chance) failed CI by chance. Repeats find only a test that fails often, and say nothing of one that passes by a hair.
So the long tests that judge live noise were run while they printed what they assert, and each check's statistic beside its threshold. Loads were 35 to 110 on 32 cores.

## What was thin

| Test | What was measured | Now |
|---|---|---|
| The best of three policies | The effect really moved after the washout, by 2.4 points of 2.8. Every key lived exactly 2 s, so the cache swung long after a flip. The checks for carry-over widened the interval in all four runs. One sign was over nine standard errors, and eight to ten withhold the verdict. Its limit of 5 points was larger than the truth. | Keys live for 0.3 to 0.6 s, and a search has three times the lookups. The effect is 6 points, and the limit is 2.5. No check objected in four runs. |
| The target contract, for a managed cache | Its agent lingers for `--timeout` if it is stopped before control serves. That was 20 s, so the next agent came 6.5 s into a later block, and six pairs were left, the fewest that give a verdict. Between about 6.15 and 6.4 s, that block would have counted as contaminated. | The next agent starts at once, and waits for the lock. It serves 2.2 s into a washout of 6 s, and all eight pairs count. |
| The target contract, for all twelve | The app slept between requests, so its traffic followed the machine. One run had 1.4% more on treatment, where 1% and a standard error can withhold. | It sends at a fixed rate. The arms differed by 0.00% in four runs. |
| The same | A Deployment's rollout ended 6.3 s into a washout of 6 s at a load of 200, and contamination of 3.1% withheld the verdict. Six targets' deploys usually end after 3.3 to 4.1 s. | The washout is 10 s, in blocks of 13 s. |
| The Kubernetes example | `create --check` and `create` had 15 s between them, and took 18 in one of six runs. | It starts `"now"`. |
| The Kubernetes and Prometheus examples | All their processes shared one session's CPU, and stood still for up to 9 s. | Each has its own session. |

For the first, bare servers were flipped beside fixed ones, with no Switchback between. Figures are points of hit rate. The drift is from the kept window's first third to its last.

| Routes, bytes of a value, lookups a search | A key's life | Effect | Drift after a washout of 2 s | After 2.3 s |
|---|---|---|---|---|
| 3,000, 1,000, 40, as it was | 2 s | 2.8 | 2.4 | 2.8 |
| 1,500, 2,000, 40 | 1 to 2 s | 5.0 | 0.9 | -0.9 |
| The same | 0.5 to 1 s | 3.6 | 0.6 | -0.3 |
| 800, 4,000, 120. Chosen. | 0.3 to 0.6 s | 6.3 | 0.3 | -0.1 |

Part of the drift is no carry-over. LRU's clock ticks once a second, and servers that never flip differ by 2 points just after a tick and by 5 before the next. A washout of 2.3 s puts the two thirds a second apart.

## What was left

Made-up seals with each test's noise and design went through the real analysis, 2,500 times each unless the row says otherwise. They have no stalls, and no loss.

| Test | Runs that would fail |
|---|---|
| The quick start | 0 |
| The agent's first recipe | 0 |
| A hundred experiments, of which 99 are harmless | None of 762 such experiments halted, and 12 were withheld. So about 2 of 99 are, where the limit is 9. |
| The Prometheus example, which runs twice | 4, withheld by a false alarm of carry-over |

The Prometheus example was also withheld in one of about ten live runs, at a load of 60 to 95. The test did not print the reason. [The last section](#the-prometheus-example) has what it may have been.

The demo's estimate was within 1% of its truth in four runs, against a limit of 15%. The promise check, the scenarios and the relay's examples were not measured in this way.
They passed in one run of the whole phase, on 9 workers at loads of 35 to 165. Of its 2,204 cases, that Prometheus run failed, and two that did not yet match new code.

## The Prometheus example

It ran 18 more times on VictoriaMetrics at loads of about 100, 12 of them with random pauses of up to 1 s. All were `better`, but several checks came near.

| Check | Nearest | What withholds |
|---|---|---|
| `contamination` | 1.08%, from one pause of an agent | 1.25% |
| `silenced` | A replaced pod alone takes up to 24% of a block. With pauses, eight runs had a block over 25%, and one interval was stretched. | Such a block of treatment's, by chance among slow ones |
| `long_holds`, `carry_over` | 1.22 and 0.95 of the size that counts as a sign | A sign at the level of 0.02% |
| `traffic`, `missing` | 0.58 and 0.55 of their limits. An earlier run's traffic was clear at +2.4%. | The level of 0.5%, or for traffic a clear fall of about 1% |

A reading vouches only up to its start, and the agent flips as soon as it ends. So one that a flip overtakes leaves the end of the block unvouched. With both agents' readings
made to take 1 s from 5.1 s into one block, the run was withheld for contamination of 1.29%. That is the likeliest cause of the first failure, when all processes shared a session and stalled
together. It was not `silenced`, whose interval would have been lopsided. Stopping an agent for 1.5 s between readings cost nothing.
A second reading before the flip would close that gap, but would delay control's return. In blocks of minutes the gap is too small to matter.

No workload can take the stated false alarms away. So the test runs both stores, and one of them must be `better`. The other may be withheld only by the checks above, or `previous_arm`.
In exchange, each arm's median block must have 144 requests to within a tenth. It had 143 or 144 in all of 21 runs.
