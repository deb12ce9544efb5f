# Preloaded workers served control, and counted as treatment

**Found by** a model tester of existing metrics, who followed the manual's recipes for `on_flip` and for Gunicorn, with `--preload`.

**How it showed.** No request was served on treatment, over 1,100 counted as treatment, and a change that was 30% slower read as `no_difference`.

**Cause.** A child that was born on control called `on_flip` only from its first use of the node. These workers recorded only in Prometheus, so they never used it, and their parent vouched for them.

**Fix.** While series measure any experiment of the cluster, every fork of a process with a callback follows the schedule and vouches by itself, directly or under a relay.
Workers are mostly forked long before the experiment exists, so each has a thread that waits on one byte of shared memory.

**What it costs.** That thread, which wakes ten times a second. A child that is born on treatment always had one. While series measure, idle helpers call `on_flip` too.

**What lost.** Having the parent withhold its vouch while it has children would need no thread, but the plain recipe would then never reach a verdict.
Making every fork follow always would give a stream to each helper of apps that use no series.

**What a model tester of this fix found.**

| Find | Fix |
|---|---|
| Workers that were forked during a cut had no grant, and ran control while their parent vouched. A cost of 30% read as 18%. | A fork that has had no grant for 2 s says so in shared memory, and its parent stops vouching (`node/family.py`). |
| A daemon's first process had ended, so nobody told it of new series. | Such a fork follows at once. |
| Under gevent, the callback's greenlet ended with the thread that had started it. | That thread stays. |
| The waiting thread took signals that the app had blocked. | It blocks them all while it waits. |

**What is left.** A fork that runs none of Python's hooks, and one that `on_flip` itself makes, do not follow.

**Test.** `test_a_worker_that_never_uses_the_node_follows_while_series_measure`, in `tests/relay/test_serving.py`.
