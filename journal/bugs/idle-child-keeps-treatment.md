# An idle forked worker kept treatment after `halt` exited with 0

## Found by

Model testers of the clients, and of the promises that a release had weakened.

## How it showed

An app with `on_flip` forked a worker under treatment. The worker used the setting but began no request, and was still on treatment 20 s after a confirmed halt.

## Cause

Only a cache's child followed its parent without using the node. Nobody owed control for a child that had no stream.

## Fix

Any child that is born on treatment follows, as a cache's does. Until it is on control or the servers have its own duty, its parent keeps the duty and gives no receipt.
A pipe tells the parent. A list of pids would not show a child that ran another program from C, as `subprocess` does.

The cost is a thread in each such child, a stream if it outlives the block, and two descriptors in the parent.

A model tester of the fix found that `close`, in the child or in its parent, cleared what was owed. Each now waits for control. The tester also found that killing such a helper
was a death only if it had been born on treatment. Its stream now tells of none until the node is used (`test_a_child_that_only_left_its_inherited_treatment_is_no_death`).

A child that `on_flip` itself forks cannot follow, since its callback would fork another. It is taken to have the settings of that call. So if that was for treatment, it keeps the pipe
until it ends, closes the node or uses it. A pool that is replaced at each flip holds up no halt. One that is only resized does, unless its workers close the node.

**Fixed [later](../clients-contract.md#children-of-a-parent-that-has-ended):** nobody spoke for such a child, or for a frozen one, once its parent had ended. A frozen one serves nothing, and follows as soon as it wakes. Two designs were ruled out:

| Design | Why not |
|---|---|
| An exiting parent's last report keeps the duty. | A container's other processes are killed just after its first has ended. So each deploy on treatment would leave a debt that only an operator can clear. A killed parent reports nothing. |
| Children lock their parent's spool, and nobody closes its stream meanwhile. | In the same deploy the spool goes with the container, so the stream falls silent and holds up its blocks. |

The node's half of the first was later built: an exiting parent waited up to 2 s for its children, and then kept their duties in its last report. Both cases of the expected failure passed.
We then stopped a healthy parent with SIGTERM, and killed its children once it had ended, as a container does. Idle workers and a `multiprocessing` pool left no duty in 8 runs. A pool that `on_flip`
had forked left one in 4 of 4, where today none is left, and its parent took the whole 2 s. The servers get the same bytes whether those children are then killed or live on. So `halt` would fail after
each such deploy until an operator marked the node, and the change was not kept.

## Test

`test_a_parent_gives_no_receipt_while_an_idle_child_may_hold_treatment`. `test_a_parent_owes_control_only_while_a_child_that_on_flip_forked_may_serve_treatment`. `test_somebody_owes_control_for_every_child_on_treatment`.
