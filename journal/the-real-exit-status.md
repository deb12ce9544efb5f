# A death follows from the real exit status

## Problem

The SDK guessed a process's status from a wrapper on `sys.exit`, the exception that was being handled at `close`, and the last bytecode of the
outermost frame. Model testers [got crashes past it](bugs/crashes-that-were-no-deaths.md) in five ways, and the kept frame
[emptied the app's files](bugs/sdk-loses-the-apps-files.md).

## Where to take the status

| Option | Outcome |
|---|---|
| glibc's `on_exit`, which leaves a mark in the spool | It runs after Python is gone, so only the next process could tell. A container with no volume has no next process, and its stream has closed, so the crash would be in no seal. The block may also have sealed by then. Not built. |
| The same, with a message that is encrypted in advance | It costs every exit a second connection, and has no answer and no failover. Not built. |
| Count every ending, and compare the arms | A faster treatment recycles more workers, so it would be withheld for being better. Not built, and not calibrated. |
| Watch the interpreter read `SystemExit.code` | Chosen. It does so before any exit handler, with no Python frame on the stack, which no program can do. The process can still tell of its own death, with an answer. |

C puts a descriptor in place of `code`, which passes everything on. `os._exit` was wrapped already, and `on_exit` gives the status of C's `exit`.
An uncaught exception is still read from `sys.last_value`, now whatever its class.

**The first version failed 16 tests on Python 3.11.** Its `sys.exit` makes no exception until something catches it, so the interpreter had a bare number.
A wrapper would miss `sys.exit(main())` again. So on 3.11 alone, whose layout can no longer change, C points the built-in function at one that makes the exception.

Both lean on how CPython works, and not on a promise. `tests/node/test_deaths.py` compares each ending's deaths with the status that its parent saw.

## Which statuses

Only 1 was a death, so `sys.exit(2)` and `os._exit(70)` shipped. Now all but 0 are, unless the ending was asked for. A list of the statuses that mean "asked to stop" did
not do: the promise check's own worker drains and exits with 7. So C notes SIGTERM on its way to the handler, as it does SIGABRT, and after it the old rule holds.
The cost is that an app which recycles itself with a status of its own now counts deaths, in both arms.

## A node that has closed

A process that dies after `close` opens one more stream for each cluster, which only tells of that. So `close()` and then `sys.exit(1)` now counts. The cost is one
connection for each such crash, and up to 8 s if no server answers.

At first that replaced the rule that closing on an exception is a death. A model tester of the fix then crashed an app inside `with node:`, while a thread kept the process alive until
it was killed. No status was ever seen, and the death was lost. The rule came back, and counted a death for every app that closed while it handled an error.

Now such a close leaves one idle stream open until the process ends, so a kill is seen as any other is. The cost is that stream. A process that then connects again and dies
counts twice, as does any with two nodes.
