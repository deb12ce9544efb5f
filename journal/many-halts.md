# Two hundred halts, seen from outside

`halt` had exited with 0 over running treatment in at least seven ways, and the promise check had noticed none. It made one halt in a run, and judged it by the stamps that nodes
handed out. An idle child, a worker in mid-rollout or an old primary hands out none. [The new part](../verification/promise_check/README.md#two-hundred-halts) looks at the things themselves.

## How to see what a process holds

| Option | Verdict |
|---|---|
| Ask it | A frozen or idle process does not answer, and asking can start its node. |
| `on_flip` writes a log | A fork inherits a setting with no call. |
| Make the setting one that the kernel tells, the limit of open files | Chosen. Forks inherit it, and it ends with the process. |

A stalled Valkey is sent its question as soon as it has stopped, so the answer comes before any write that the agent queued. A rollout is a function of its orders and the time,
so a busy machine cannot make it outlast `--converges-within`. Each look is dated before it is made, and each exit after it, so a stall can hide a fault but cannot invent one.

## What failed

- The first form caught 0.6.0 in only 4 of 71 halts. Idle children were replaced within 7 s, and most faults had healed before `halt` returned. Now the first child of each arm stays,
  and two faults in three outlast the command's first exit.
- It blamed two processes that had been sent SIGTERM, had closed their streams, and still lived 0.4 and 2 s after the exit of 0. Their only serving thread stood still. Such a process is now judged by what it serves.
  Why one of them lived for 4 s after closing was not traced. A server had just been cut off, and the load was over 100.

## Results

All ran on 32 shared cores, at loads of 20 to 235.

| Commit | Halts | False exits of 0 | Trials with a wrong arm | Never confirmed |
|---|---|---|---|---|
| 4a91c99c (0.6.0), by the first form | 71 | 3: idle children twice, and a rollout | 1: a moved address | 0 |
| 4a91c99c, by the test in CI | 6 | 1: an idle child | 1: a primary that was cut off | 0 |
| ad6faf03, by the first form | 200 | 0, but for the two exiting processes | 1: 26 rows in the 0.7 s after an address moved | 0 |
| a10ce000, seed 2 | 200 | 0 | 0, in 257,573 rows | 2: a restart that was taken for a moved address, and [a replaced agent](bugs/replaced-agent-outlasts-its-lease.md) |
| e311ba08, seed 3 | 195 | 0 | 0, in 331,966 rows | 0 |

In that last run, five trials could not create their experiment at a load of over 200. One healthy halt also exited with 1 at its first try, after 21 s, which was not traced.

The three faults that it found after 0.6.0 have since been fixed. 200 halts took 13 to 20 minutes. The six in CI take one minute, and passed 20 runs in a row.
