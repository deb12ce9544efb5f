# A treatment that crashed in every block shipped, depending on how the app ended

## Found by

Model testers of the clients, and of installs under faults.

## How it showed

Ten crashes under treatment gave no death and "Ship it", if the app had `atexit.register(node.close)` or `sys.exit(main())`, or died of `CancelledError`.
`raise SystemExit("fatal")`, `sys.exit(2)` and `os._exit(70)` were no deaths either. A caught `sys.exit(1)` could be one.

## Cause

The SDK guessed the status from Python's idioms, and took whatever it did not know for a clean end.

## Fix

It takes [the real status](../the-real-exit-status.md), and the guesses at it are deleted.

## Test

`tests/node/test_deaths.py`.
