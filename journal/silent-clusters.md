# Reports that stop are not requests that vanish

## Problem

The watch saw only counts. So a cut, an outage of a central store and a hang looked alike, and all three were called vanished requests. A healthy cluster that came back from a
ten-minute cut ran control for 21 and 56 s in two experiments, which cost one a pair. And a trial counted time on treatment that nobody saw, so a silent cluster cleared a suspicion.

## Choice

A node whose requests hang still sends watermarks. So owners now tell the watch the latest watermark of the streams that measure, for apps and for sources apart.
Traffic that went along with those gets the stage `unreported`, and a reason that names the possible causes.

| Option | Outcome |
|---|---|
| Suspend nothing while no node is heard, since none could obey | Not built. A treatment that kills every app sends the same bytes, and then the cache's agent, new processes and other clusters must all get control. |
| Dismiss any suspension whose missing requests arrive | Not built. Hung requests that end once treatment is withdrawn look just like a backlog. |
| Tell a cut from a death by how the connection ended | Not built. Proxies and load balancers close connections in both cases. |
| Count none of it as evidence | Not built. A treatment that stops all reports would never halt. The randomized probes already bound what outages can do. |
| **Suspend, let a backlog dismiss that, and let a node that hears of it late outwait it (chosen)** | Below |

A node that hears of such a suspension over 5 s late keeps its old lease for at most 30 s more. So no lease gets longer, and a node of 0.5.0 is safe without knowing the rule.
We first planned to ask whether the node had unanswered measurements. An agent that only drives a cache has none, and would have excluded its whole cluster.

On three real servers, a node was cut off for ten minutes of one-minute blocks, in two experiments. Both suspensions were dismissed within 3 s of its return. All 37,632 requests were
sealed in each, and none as `suspended`. In each, 154 were excluded as `clock`.

A trial now begins again after five minutes with no measurement, since wear may take requests. If another cluster showed the harm, the trial moves there.
A harm that only one cluster showed holds up the verdict for as long as that one is drained. We took that over clearing a harm that nobody has seen stay away: the others never showed it,
and it may be why the cluster was drained.

## A backlog is no proof of a cut

We guessed that only a cut stops every report and then brings the missing requests. An independent check found that nodes which treatment kills or freezes do so too, if their requests wait in a queue.
Each suspension was dismissed, and treatment resumed at once. These are modelled runs of six hours:

| Treatment stops every node | Any backlog dismisses | Only that of a cluster's first silence in six hours (chosen) |
|---|---|---|
| At once, until it is withdrawn | 420 suspensions, no halt and no suspicion | Halts at the 5th |
| At once, for 70 s | 262, the same | At the 5th |
| After half an hour, for 70 s | 11, the same | At the 4th |

On a real server, treatment killed a queue's only worker, which took 55 s to come back. In 570 s, six of eight suspensions were dismissed and nothing halted. Now it halts at the fifth.

So a second cut is tested like a hang, and costs a rest. It would be exact to ask whether the backlog's requests are dated inside the silence. That was not built, since running totals have no times.

## What is left

A watch that takes over in the cut knows only of the silence since then. A candidate in a screen is withdrawn by another field, which nodes obey at once.
The calibration has no case in which reports stop.

## Tests that changed

`cut_off` in `test_quiet_harm.py` gave no requests, and now gives no reports, which is what a cut does. Its two tests keep their limits.
The case that it no longer covers is `test_hung_requests_that_all_end_once_treatment_is_withdrawn_are_no_backlog`.
An independent check found that sound, and added the case that neither covered in `test_silence.py`.
