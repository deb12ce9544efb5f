def count_thread(change: int, /) -> None:
    """Count a thread as awake just before it is started, with 1. Take that back with -1 if that fails."""

def uncount_at_end() -> None:
    """The first call of a counted thread. It stops counting once it has let go of the GIL for good."""

def sleep_until_readable(descriptor: int, timeout_ms: int, /) -> bool:
    """For a counted thread. C code may fork meanwhile. False if the time ran out."""

def hook_c_forks() -> None:
    """From now on, run Python's fork hooks whenever this thread of this process forks without them."""

def note_python_fork() -> None:
    """Say that this thread's next fork runs Python's hooks already."""
