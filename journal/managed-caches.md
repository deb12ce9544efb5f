# Drive a managed cache by a command, and read it by INFO

*This feature was taken out before it was released. [The choice of a base](choice-of-base.md) says why, and how to bring it back.*

**The problem.** Hosts forbid `CONFIG`. The agent then told the user to give `--apply` and `--read`, and refused those beside `--valkey`.
So the manual's first example lost both its driver and its metric.

| Option | Why not, or why |
|---|---|
| A second agent that only measures | Lookups are stamped by the reading that shows the arm. Two agents would have two readings, and twice the set-up. |
| An adapter for each host's API | We cannot test one, and each needs its own library and credentials. |
| Believe `--read` alone | A host's API shows what it was asked for. The blocks after a flip would count under an arm that no server had yet. |
| **One target: the command applies, and INFO reads** | INFO shows the policy and the memory limit, so those need no `--read`, and no call to the host's API every second. |

It is a driver of the targets' contract, with a host that applies a change later, and at times not at all.
Since INFO has the memory, the rule against arms that evict more than control holds here too.

What it gives up: `CONFIG SET` calls are not counted, so a change that is undone between two readings is unseen. It measures one server.
We have not run it at a real host.
