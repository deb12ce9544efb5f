# Kubernetes objects as targets

## The problem

With `--apply` and `--read` scripts, a Deployment worked only if `--apply` blocked on the rollout. One `kubectl apply` from Git was taken for a rollback,
and lost every later treatment block. A crash loop showed nowhere, and nothing tied the washout to the time that a rollout takes.

[The contract for targets](targets-contract.md) has since replaced how fields are written, and added when nothing serves.

## The client

| Library | Verdict |
|---|---|
| `kubernetes_asyncio` | 29 MB installed, and a target's calls block. |
| `lightkube` | Chosen: 2 MB, typed, with server-side apply, paging and token renewal. Importing it takes 0.35 s, so only a Kubernetes target does. |

Two of its habits had to be avoided. Its retry after an expired watch starts afresh with no events for pods that went meanwhile, so the agent lists again itself.
Its watch has no read timeout and no option for one, so the agent sets a private field, and a test with a stopped API server guards that.

## What is serving

| Read from | Verdict |
|---|---|
| The spec | It is only the wish. |
| The rollout's status, with the generation as the revision | This was the plan, and a wrong guess. Each scaling raises the generation, so an arm that scales more would lose more, and every unrelated deploy would be excluded. |
| The pods | Chosen. All must have the value, and all must have been ready at one moment. Unreadiness after that is the arm's own doing, and counts. |

The object is read anew each time, and the pods come from a watch. The revision is the field's managers, since whoever changes a field becomes one.

| Pods | CPU for a reading | A list | Memory |
|---|---|---|---|
| 10 | 3 ms | 0.02 s | 0.5 MB |
| 500 | 7 ms | 0.2 s | 20 MB |
| 5,000 | 61 ms | 2.3 s | 91 MB |

That is one run on a busy machine, with 31 variables in each pod. Listing at each reading would thus cost 30 times the watch.

A ConfigMap has no status. A mounted key arrives after a delay that nothing reports, and a variable never does. So the user names its workloads, and their pods are replaced.

## The same restarts

| Pods are replaced | Verdict, on paper |
|---|---|
| Only at a flip | The arms are alike only on average. Control begins with old processes, and a short run can be lopsided. |
| At every block | No process would outlive a block, so a day's hold would pass a leak. |
| At every block, but once for a hold | Chosen. Grants now list the holds. In short pairs it costs a third more rollouts than flips alone. |

Control comes a few milliseconds before its block, within the clock's error, and takes that block's name so that it rolls once. On the way back from a broken
treatment, the agent takes the name that the surviving pods have, so those stay. The longest round's holds differ in length, so its arms get as many restarts, but not the same ages.

## A sync or a rollback

| Control that somebody else sets is | Verdict, on paper |
|---|---|
| Always a rollback | That was the bug. |
| Never one | The agent would fight whoever is on call. |
| A sync if its manager applies whole manifests | Chosen. An unknown manager that edits is a person. The price is that `helm rollback` looks like `helm upgrade`. |

A reading also says what is asked for, so a sync during a rollout shows at once. Otherwise it would have been a stuck change, and a death of treatment.

## What was checked, and against what

| Assumption | Source | Consequence |
|---|---|---|
| A field that its only manager leaves out is deleted. | "Server-Side Apply" | Each apply starts from the fields that are ours. |
| Another's change to a managed field is a conflict. | The same, and a test | The agent gives its fields up with each control. |
| An HPA's `metrics` is an atomic list. | The API server's OpenAPI | It is written whole, under the resource version that was read. |
| Scaling down waits 300 s by default. | The same | The washout must cover the window. |
| A node's restart can reset `restartCount`. | The same | I had taken it to be monotonic, which would have hidden later deaths. |
| `deletionTimestamp` is the end of the grace period. | The same | A pod may serve until then. |
| An expired watch answers 410, and needs a new list. | "API Concepts", and a test | |
| A StatefulSet keeps a broken pod after a rollback. | Kubernetes' issue 67250, and a test | The agent deletes it, with rights to just those names. |

A restarting API server also answered 403 for a moment, so no refusal is taken to be final.

## What an independent check found

| Find | Now |
|---|---|
| A container that restarts reads its ConfigMap again, under its pod's old digest. Going back kept such pods, so treatment served while control was confirmed, and the reverse. | Each change of a key begins an edition, and no pod of an earlier one stays. Going back thus costs a whole rollout. |
| A second container, or the loss of one of an autoscaler's targets, made the whole write of control fail. | The agent keeps to its container, and control goes to each field that is still there. |
| Of a variable that is listed twice it read the first, and the process gets the last. | It reads the last. |
| One sync at the peak withholds the verdict. | Excusing every such span would also excuse a `helm rollback` of a treatment that broke at the peak. But those requests were recorded, so the span is excused if neither they nor treatment's before them were worse than usual. |

## Tests that changed

The chart's test had its own API server with no RBAC, and made up each pod and its zone. It now shares the example's control plane, and the real controllers and scheduler
make and place the pods. It demands all that it did, and one server in each of three zones. An independent check found no assertion, limit or timing eased.

## The runs

Each ran once on a busy machine, in blocks of 16 s unless it says otherwise. Cost is in replica-seconds for 1,000 requests.

| Run | Result |
|---|---|
| CPU target 40% to 70%, 14 blocks of 7 s | `undecided`: cost was right, and p99 unproven. |
| The same in 24 blocks, with searches of 50 ms | `better`: -35.1 against a true -34.3. The machine's stalls nearly filled p99's margin, so searches now take 300 ms. |
| The example, with a washout of 8 s | `better`: -32.7 (-36.8 to -28.6) against a true -29.1. |
| The same under the new verdict rule, while the machine's load fell from 140 to 45 | `undecided`: -32.4 (-34.5 to +3.8) against a true -30.2. By the code, a sign of carry-over widened it. The seals were not kept, so that is unconfirmed. |
| The same again, on a quiet machine | `better`: -34.5 (-38.0 to -31.0) against a true -31.6. |
| The example as it stands: blocks of 24 s and a washout of 14 s, since control overshoots by a replica for 6 to 14 s | `better`: -34.4 (-38.9 to -30.0) against a true -31.8. One run does not show that it is undecided less often. |
| A target that leaves too few connections | `harmful`, and it halted itself. |
| A Deployment's variable, 20 blocks, with one sync | 24 revisions, and the sync cost 4.5 s. That was over half of one kept window, at a time of strain, so the verdict was withheld. |
| The same with control overloaded | 24 revisions, and the sync withheld nothing. It was `undecided`, since p99 lay past the last bucket. |

The example was then run seven times at loads of 40 to 115 on 32 cores. Each set of three ran side by side, so they shared the machine's stalls.

| Searches, and their rate | Verdicts | Cost, against the truth | p99's effect, in ms |
|---|---|---|---|
| 300 ms, 100 a second | `undecided` | -30.8 for -29.3 | +75. The namespaces that never flip had +156, which is past the margin. |
| 1.5 s, 100 a second | `undecided`, `better`, `better` | About -29 for -21 | +273, -28, +23 |
| 1.5 s, 30 a second, as it stands | `undecided` three times | -98 for -99, -104 for -99, -106 for -100 | +394, +680, +1,561 |

Each `undecided` was for p99's guardrail. In the second set the ingress sent only 46 to 64 requests a second, and the example's own truth had assumed 100. The lower rate
mends that. That it would also settle p99 was a wrong guess. The likely cause is stalls of seconds, since 1.2 s is 1% of an arm's kept time, but they were not recorded.
A shorter run by itself, with 14 blocks of 20 s, was then `better`: -100.0 for a true -100.0, and +37 ms of p99 for +16.

Two experiments on one Deployment showed a wrong guess: an apply imposes the order of its own lists, so it swapped two containers. Lists now keep the object's order.

## Why p99 was undecided

Three more full runs overlapped on a quieter machine. Each was `better`, with cost within 1.1% of the truth.

| Buckets | Load, start to end | Longest stall | p99's effect, in ms | Its truth |
|---|---|---|---|---|
| 4% wide | 39, 50, 5 | 0.12 s | +2 (-303 to +407) | +2 |
| 1%, as it stands | 37 to 3 | Not recorded | +9 (-164 to +114) | -14 |
| 1%, as it stands | 23 to 14 | 0.1 s | +17 (-299 to +249) | -27 |

The margin is about 480 ms, so the true p99 is nowhere near it. Yet the first interval nearly filled it, though the ingress's own log gave every kept window a p99 of 2.22 to 2.51 s.
I then gave the product's quantile code modelled searches, 300 runs for each cell. These are the shares whose bound passed the margin, with one stall in one kept window.

| Design | No stall | Treatment, 1 s | Treatment, 2 s | Control, 2 s | Control, 4 s |
|---|---|---|---|---|---|
| 12 pairs, 10 s kept, buckets of 4% | 3% | 5% | 100% | 3% | 100% |
| Buckets of 1%. Chosen. | 0% | 0% | 100% | 0% | 100% |
| 16 s kept | 2% | 5% | 100% | 3% | 12% |
| Both | 0% | 0% | 90% | 0% | 6% |
| 48 pairs, which take 40 minutes | 2% | 7% | 7% | 3% | 3% |

- **The machine** is the likely cause of the earlier runs. In the last set, the namespaces that never flip had p99s of 2.63 to 3.22 s, against 2.41 s here. Their seals were not kept,
  so this is inferred. A stall of 2 s on treatment really does raise its p99, and `undecided` is then right. No design of ten minutes that I tried survives it, so the example prints its longest stall.
- **The example's** buckets cost 3% of runs by themselves. Searches with half the spread were a wrong guess: they leave less room for a stall, and failed more often.
- **The product** has two faults, each with an expected failure in `test_unharmed_quantiles.py`. It jackknifes values that it has put on their buckets' edges, so one pair can move
  a quantile to the next edge, and more pairs do not help. Finer buckets avoid that and do not mend it. And a stall on control widens the end towards harm as much as the other.

## Why the short run has blocks of 11 s

Its test failed once at a load of 145, with a cost effect of +6.4 against a true -83.7. Its report was not kept. So I paused processes for 1 to 3 s, every 3 to 10 s.
Each cell is one run of 14 blocks, with a washout of 5 s.

| Paused | Blocks of 7 s | Blocks of 11 s. Chosen. |
|---|---|---|
| The sender and exporter | `undecided`: -49 (-102 to +3) for -100 | `undecided`: -144 (-241 to -46) for -105 |
| The API server or the controller manager | `withheld`, with no numbers, which fails the test | `withheld`: -110 (-145 to -74) for -96 |
| The agent, or everything | `undecided`: -86 (-177 to +4) for -118 | `undecided`: -159 (-252 to -66) for -98 |

Every interval held the truth, and no run had the wrong sign, so the cause of that failure is inferred. A block of 7 s kept 1.7 s, or about 50 requests. After a stall the
sender catches up, and some windows had over 100, which halved their cost. That is as large as the effect. Others kept only 5 to 12 requests, and two such blocks leave too few pairs.
That the autoscaler lags past the washout was mostly a wrong guess: it usually took 2 to 4 s. The burst after a stall can take it to 12 replicas, though.
