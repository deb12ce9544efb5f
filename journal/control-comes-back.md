# What an agent owes its cache, and who remembers it

## The problem

Five faults had one cause: the agent took "control" from the experiment's file, and kept its duty to restore it in one folder.

- A cache with 200 MB was given the file's 20 MB as control. It evicted 70% of its keys, and stayed so after the halt.
- Sentinel saved treatment in the cache's file, and a restart after the halt brought it back.
- As a container's first process, the agent took its watchdog with it, and the next container had an empty folder.
- A cleaned `/var/tmp` made the watchdog leave.
- Nothing showed any of this, or a stopped replica that excluded its whole cluster.

The options below were judged on paper. Only the chosen ones were built, and each is tested with a real Valkey.

## Which caches to drive

| Option | Verdict |
|---|---|
| Restore whatever was found, and call that control | The cache is unharmed at the end, but its control blocks are not the experiment's control, and treatment may still shrink it. |
| Check once, at the start | An operator who raises `maxmemory` in an incident has it cut back 100 ms later. |
| Move a setting only between values that the experiment names, and start only from control | Chosen. It costs the old behaviour of undoing every manual change. |

A value that the server clamps or reorders is not one that the experiment names. So what is read back just after the agent's own write
counts as the agent's too. Without that, such a treatment would have been taken for an operator's value and left on.

## Who remembers

A fresh agent that finds a cache on treatment's values cannot tell its predecessor's work from a cache that has always run so, or from a
treatment that the user adopted. Guessing either way repeats one of the faults.

| Option | Verdict |
|---|---|
| Ask for a volume | An option is no fix, and a machine can vanish. |
| A key in the cache | Needs a right to write data, can be evicted, and is replicated to caches that it is not about. |
| The ledger, through the agent's batches and grants | Chosen. It also lets `status` name the cache while no agent runs. |

Treatment waits until the debt is committed. The debt lists every value in the grant, so that happens once for each experiment, and no later
flip needs the network. The price is that an agent which is cut off at the very start stays on control.

The watchdog gets the debt down its pipe, and reports when it has paid. Otherwise every killed agent would raise a false alarm.

When the container's first process is killed from outside, nothing in it can act. For every other death, that process now only waits, and the
agent is its child. This also matters for a hang, since the kernel ignores a SIGKILL that a container sends to its own first process.

## Somebody else's value pays nothing

The promise check set a third policy for 30 ms during treatment, and then put treatment back. The cache stayed on treatment through nine
control blocks and a watchdog, and `halt` exited with 0. One test, "is it on a value of ours?", decided both what to write and what was still
owed, so a single reading of a foreign value erased the debt. The watchdog had the same fault. Now only a reading of control pays.

| Option, judged on paper | Verdict |
|---|---|
| Forget the debt after a grace period | The same fault with a longer pause. |
| Take any treatment value for ours, with no debt | It undoes a treatment that the user adopted. |
| Keep the debt, and write only over our own values | Chosen. `halt` names the value and exits with 1. |

A setting that is the same in both arms was never moved, so nothing is owed for it. After the experiment a foreign value is no trouble in
`status`, since an operator may mean to keep it. The watchdog does not wait for one to go, or a container could never restart. It leaves
the debt on disk and in the ledger, where `halt` and the next agent find it. The price is that a user who goes from a third value straight to
treatment, however much later, has control set once.

## A saved treatment

Watching for restarts fails once the agent is removed, which is natural after an experiment. Always rewriting the file would reformat files
that configuration management owns, and save other people's temporary settings. `INFO` counts `CONFIG REWRITE`, so the agent rewrites only a
file that somebody else has rewritten meanwhile, and takes it for clean only after a rewrite between two readings of control with no write between.

## A cache that serves nothing

I first meant to excuse a replica that was idle when its agent went. But an idle replica is one that waits to be promoted, and it would then
serve control in treatment blocks with nobody to say so. So only evidence excuses: no lookup between two readings of a replica, or a refused
connection at an address that has answered before. The watchdog stays for 8 s, because a cache and its agent stop in either order. A
machine that vanishes gives no evidence. Its cache stays in doubt, and `status` prints the command that retires it.

The first 10 s of a serving cache's absence stay in doubt, so that the seal names a crash.

## Old logs

`audit` replays logs, and must reach the published digests. Forgetting a retired cache changes what a later return of its name excludes. So
a cache is forgotten only if its reports carry a state, which no earlier agent sent, or when a cluster passes 2,048 caches.
