# Which ends of a Go or Java process are deaths

A failing service often closes its node on the way out: `log.Fatal(run())` after a deferred `Close`, or a shutdown hook after `System.exit(1)`. Each such close was an orderly end.
A treatment that made a process fail in each of its blocks had 12 failures, no death, and "Ship it". Python's SDK reads the exit status, but neither runtime gives that to a library.

| Option | Why not |
|---|---|
| The relay reads the status. | `/proc` has it only until the parent reaps the process, and a pidfd has it only from Linux 6.15. |
| Go's exit hooks | They are internal, and the linker refuses them from 1.23 on. |
| Call each such end `unwatched`. | The verdict bears that for apps which count their requests, so the change would still ship. If it did not, no service with an autoscaler could. |
| An argument that says "I failed" | The default would stay wrong. |
| `signal.Notify` in the library, to learn of SIGTERM | It would keep the signal from ending an app that does not handle it. |

**The rule: an end is in order only if that is known.** It is known if the process was asked to stop by a signal, or calls `Finish`, or in Java if its last thread ends and `main`
threw nothing. A panic is never in order. After any other close the client keeps its file locked for five seconds, and the relay needs no new rule: a file that is let go while open is a death.

Go sees the signal through four instructions in front of the runtime's own handler. They were run on amd64 (also with `-race` and as PIE), and on arm64 under QEMU.
Java looks for the signal's thread among the stack traces.

The same 12 failures are now 12 deaths, and the verdict is withheld, whether the process returns an error, panics or calls `System.exit(1)`.

The cost is that a healthy job which calls `Close` and not `Finish` counts as a death. That can withhold or halt a sound change, and cannot ship a harmful one.
A process that fails more than five seconds after its close, or after SIGTERM with no panic, is still no death.

## Reading the real status

That rule guessed in both directions, so the first option was built after all, with the rule as its fallback.

The relay takes a pidfd from each client's socket (`SO_PEERPIDFD`). A closed node keeps its file until the process ends, with a word that says that it holds up no halt.
The relay then waits up to 3 s for the parent to reap the process, holds its watermark meanwhile, and reads the status (`PIDFD_INFO_EXIT`). The five seconds are gone.

Of 15 endings in the contract, these are misjudged:

| Client | With the status | Without |
|---|---|---|
| Go | 0 | 5 of the 14 tried: two failures are missed, and three healthy ends without `Finish` are deaths |
| Java | 0 | 4 of 14: the same two, and two healthy ends |

The two that are missed are a failure after SIGTERM, and one after `Finish`. A failure long after `Close` is now a death either way.

| Also considered | Why not |
|---|---|
| `/proc/PID/stat` of the zombie, for older kernels | The parent usually reaps it first, and another user reads 0 there. |
| A helper process that watches the app | In a container it is killed with the app. |
| Judging a process that never closed by its status too | It has not written its count of open requests, so those would pass for hung. It stays a death on every kernel. |

The kernel refuses a process of another PID namespace, so a sidecar needs `shareProcessNamespace`.
