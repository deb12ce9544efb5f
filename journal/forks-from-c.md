# Forks from C, and the GIL

## The problem

`test_a_child_that_c_code_forked_loses_nothing` hung twice in about 235 runs on a busy machine. To get stacks, we gave the SDK's loop a
timer of 2 ms and forked in a loop through `ctypes`. gdb showed two hangs, both inside CPython and neither in our code:

| The C code forks | Children that hung | Where |
|---|---|---|
| With the GIL | 4 of 142 | `drop_gil`. Our thread had asked for the GIL. The child obeys the request, and then waits for the asker to take it. |
| Without the GIL | 4 of 40 | `take_gil`. Our thread held the GIL, and the child has no such thread. |

`os.fork` makes a new GIL in the child. C code that skips Python's hooks is safe only in a program with one thread, and the SDK adds a
second, so the fault was ours. [We knew the second case from uWSGI](orderly-stop.md), and had wrongly thought the first one safe.

## Options

| Option | Outcome |
|---|---|
| Repair the GIL when the child first uses a node | Too late. The child hangs at its first instruction. |
| Run Python's hooks around every fork, as we do for uWSGI | Not built. `subprocess` also forks from C when it is given a `user`, so every library's after-fork hook would run before the `exec`. And a library that forks while it holds a lock of its own could deadlock on the GIL. |
| Take the loop's `busy` lock before the fork | Not enough. A thread that wakes takes the GIL before it can wait for any lock in Python. |
| Have the loop sleep in C, and have a fork wait until our threads are asleep | Chosen. No child hung in 300 forks of either kind. |

The loop now waits in `poll` on its selector's descriptor, and passes a gate before it takes the GIL again. That adds one system call to a
turn of the loop that has events. A fork that finds all our threads asleep, as nearly all do, only shuts the gate. A thread that looks up a name counts
as awake from before its start until its thread-local destructor, which runs after it has let go of the GIL.

## Limits

A fork waits at most 2 s, so that a stuck disk or name server cannot stop it. Such a thread does not want the GIL, so the child is safe
unless it wakes at that instant.

`on_flip` runs the app's own code on a thread, for as long as it likes, so forks do not wait for it. An app with `on_flip` has two threads of
its own, and its C code must call Python's hooks, as in any such app. Once a process has a subinterpreter, Python no longer tells a thread
whether it holds the GIL. A fork then shuts the gate, and does not wait.
