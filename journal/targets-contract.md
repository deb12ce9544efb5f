# One contract for every target

## The problem

Each new kind of target brought the same faults back. On a real API server, model testers found these:

| Case | What happened |
|---|---|
| A Deployment at 0 replicas, as Flagger leaves it | 3,500 requests on control were stored as treatment, and `halt` exited with 0 over pods on treatment. |
| A renamed ConfigMap, or an autoscaler that cannot read the driven metric | Treatment read as serving, and acted on nothing. |
| An eviction that ends with 0, or an autoscaler's target of another kind | 9 deaths of 9 went unseen, and the run shipped. |
| `helm upgrade` during treatment | It failed on a conflict with the agent. |
| A manifest that drops the field afterwards | The field stayed, since it had no owner. |

Each kind had judged for itself, and "every pod has it" is true of no pods.

## The rule

A setting serves only while real processes serve it. `Reading.holds` is the one test of that, and a reading can now be `unserved`. For Kubernetes, a kind names its
workloads, and the base class judges them.

| With no pod to show it | Verdict, on paper |
|---|---|
| Treat it as a change under way | After `--converges-within` it is stuck, which is a death of the arm. A service that scales to zero at night would then lose its verdict. |
| `unserved`: excluded, and never stuck | Chosen. |
| Let `halt` pass once the spec has control | A copy may still serve treatment. So `halt` exits with 1, also for a service that has only scaled to zero. |

Counting replicas alone is not enough. Flagger scales the Deployment up whenever its template changes, so each write would bring pods that vouch for a copy's requests.
The agent therefore also knows the two common copies by their marks: `NAME-primary`, and Argo's label `rollouts-pod-template-hash`. Demanding the value of every pod that
the selector matches was rejected, since Jobs and canaries often share labels, and would exclude sound runs. No replicas counts only if the spec asks for none: pods that have all
died are the arm's own doing, and are measured.

## Who owns the field

The API server takes a changed field from all its managers, whatever `managedFields` the request brings. So no single write by a manager of our own leaves them as they were.

| Option | Verdict |
|---|---|
| Own it during treatment, and release it to nobody | That was both bugs. |
| Apply under the owner's name | It is one write, but must restate all of that owner's fields, and a mistake deletes them. On paper only. |
| Write, and then hand back what the write took | Chosen. A dry run shows what that is, for any API version and any list. An annotation carries it, so a successor can finish. |

Writes are now JSON patches under the version that was read. That deleted the code which rebuilt an apply from a set of fields, and a variable that is listed twice now works.

It has three costs. An unforced apply between the two writes still conflicts. Argo CD can no longer ignore the field by its manager, and must name its path. And another agent's
control now has the deploy tool as its manager, so it looked like a sync. A second annotation, which only an agent's control removes, tells them apart.

## A smaller cache

A `maxmemory` that leaves over half of control's room evicts keys too. Refusing it was rejected: whether a smaller cache will do is a fair question, and the keys that go are
ones that control's own policy may evict. But control's next block starts on a cache that is not full, which favours treatment if the washout is short. So `create --check` says both.

## The suite

`tests/contracts/targets` has ten drivers. Each looks at its real processes, and an app records what served each request, so a single wrong row moves a block's mean out of bounds.
A healthy run takes 140 s for each driver, with a deploy, a reboot and a scaling in. Its blocks are 8 s long, so those come in the washout.
For deploy tools, a second namespace gets the same deploys and no experiment, and both must end with the same objects and the same managers.
Helm is real, both on the server and with its three-way patch. Argo CD and Flux are a forced apply, and `kubectl apply` is that patch.

## Crashes that nothing reported

Two treatments that crashed in every block still shipped: a process behind `--apply` and `--read` (3 runs of 3), and pods that exited with 139 on each SIGTERM (2 of 2).

Only a target that counted its own lookups was watched. Now any that names its instance is, except while the agent's own write may be restarting it. Counting those
restarts too was rejected on paper, since they follow flips, which is what the check looks for. The crashing run now has 12 deaths against 0 and is withheld.
One whose `--apply` restarts it at each flip has none, and ships.

A pod is stopped at the start of the next block, which may have the other arm.

| Where its crash counts | Verdict |
|---|---|
| When it is seen | It blames the other arm at each flip. On paper only. |
| Dated back to its own block | That may be sealed. To prevent it, every seal would wait for a rollout. On paper only. |
| In the next block that serves its settings | Chosen: 7 deaths against 0 in 16 blocks, and withheld. An arm's last crash is not in the run, and a later experiment on the same settings may get it. |

An exit with 1 counts only in a container that has also stopped with 0. Otherwise a program that always exits so would lose whichever arm scales in more. Such a program shipped.
