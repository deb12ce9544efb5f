import mmap
from collections.abc import Callable

def watch(
    descriptor: int, deadline_s: int, stop_main_thread: Callable[[], None], before_exit: Callable[[], None], /
) -> None:
    """Say what a delayed signal does in this process, until `unwatch`.

    It writes a byte to `descriptor`, has the main thread call `stop_main_thread` at its next instruction, and
    takes effect at `unwatch` or after `deadline_s`. `before_exit` is called if C code exits without
    finalizing Python.
    """

def unwatch() -> None:
    """Let signals take effect at once, including one that has been delayed."""

def delay_default(number: int, /) -> None:
    """If this signal has its default action, delay that. The `signal` module still reports `SIG_DFL`."""

def defer_handler(number: int, /) -> None:
    """Have this signal's handler, which ends the process, wait up to a second for a safe moment."""

def watch_handler(number: int, /) -> None:
    """If this signal has a handler, note it before that runs. The `signal` module reports no change.

    A handler that passes signals on to the watched one must not be watched itself, or the two would loop.
    """

def watch_status(attributes: dict[str, object], orderly: bytes, /) -> None:
    """Note the status that the interpreter takes from `SystemExit`, whose class has these attributes."""

def make_eager(exit: Callable[..., object], /) -> None:
    """Have `sys.exit` make its exception at once, as it does from Python 3.12 on."""

def note_status(status: int, /) -> None:
    """The process is about to end with this one."""

def has_failed() -> bool:
    """Whether it has had SIGABRT, or its status is not `orderly`. If so, its words are never cleared.

    After SIGTERM, any status but 1 is orderly.
    """

def is_dying() -> bool:
    """Whether a signal is being delayed."""

def stop_if_dying() -> None:
    """Never return if a signal is being delayed. Other threads go on."""

def clear_at_end(memory: memoryview, /) -> bool:
    """Zero the first word, if it is this process's pid, at `end(True)`, a polite signal or C's `exit`.

    False if the process has too many such words.
    """

def end(in_order: bool, /) -> None:
    """Clear those words now, or else never."""

def copies_on_write(descriptor: int, /) -> bool:
    """Whether the file is on Btrfs, ZFS or bcachefs, where a write over old data needs new space."""

def guard(memory: mmap.mmap, path: bytes, /) -> object:
    """While the result is kept, a page that the file fails turns all of `memory` into private zeros, and
    deletes `path`. Drop the result before `memory` is unmapped.

    Any other SIGBUS goes on to the handler that came before, or kills the process.
    """

def has_faulted(guard: object, /) -> bool: ...
