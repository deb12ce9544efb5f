"""The folder that one agent, its watchdog and their successors share."""

import contextlib
import fcntl
import os
import time
from collections.abc import Iterator
from pathlib import Path

import msgspec

from switchback.agent.targets.pending import PendingRestore
from switchback.durable import write_secret
from switchback.errors import InputError
from switchback.node.spool.private import make_private


class _Writer(msgspec.Struct):
    agent: int = 0


class StateDir:
    def __init__(self, path: Path) -> None:
        self.path = path
        self._lock_file: os.stat_result | None = None

    @contextlib.contextmanager
    def lock(self, patience_s: float = 0) -> Iterator[bool]:
        """Makes the folder if need be, and yields whether it was got. Only its holder may touch the cache."""
        for path in (self.path.parent.parent, self.path.parent, self.path):
            make_private(path)
        with contextlib.ExitStack() as opened:
            opened.callback(os.close, folder := os.open(self.path, os.O_RDONLY))
            file = opened.enter_context(open(self.path / "lock", "a"))
            deadline_s = time.monotonic() + patience_s
            while not (held := _try_lock(file.fileno())) and time.monotonic() < deadline_s:
                time.sleep(0.02)
            if held:
                _try_lock(folder)  # systemd-tmpfiles cleans nothing in a locked folder.
                self._lock_file = os.fstat(file.fileno())
            yield held

    def hold(
        self,
        holding: contextlib.ExitStack | contextlib.AsyncExitStack,
        name: str,
        cluster: str,
        patience_s: float = 0,
    ) -> None:
        """Lock it for the agent with this name, or say why not."""
        try:
            held = holding.enter_context(self.lock(patience_s))
        except OSError as error:
            raise InputError(
                f"The agent cannot keep its state: {error}. Give another --state-dir."
            ) from error
        if not held:
            raise InputError(
                f"An agent named {name} is already running for {cluster}. "
                "Stop it, or give this one another --name."
            )

    def was_deleted(self) -> bool:
        """Since `lock`. It opens a file, so it raises OSError once the process has no descriptor left."""
        assert self._lock_file
        try:
            with open(self.path / "lock") as file:
                return not os.path.samestat(os.fstat(file.fileno()), self._lock_file)
        except FileNotFoundError:
            return True

    def owed(self) -> PendingRestore:
        path = self.path / "control.json"
        try:
            return msgspec.json.decode(path.read_bytes(), type=PendingRestore)
        except FileNotFoundError:
            return PendingRestore()
        except msgspec.DecodeError as error:
            raise InputError(
                f"{path} cannot be read ({error}). Put what this agent drives on control yourself, "
                "then delete that file."
            ) from error

    def owed_age_us(self) -> float:
        """By this machine's wall clock. 0 if it is not known."""
        with contextlib.suppress(OSError):
            return (time.time_ns() - (self.path / "control.json").stat().st_mtime_ns) / 1000
        return 0

    def owed_by(self) -> int:
        """The agent that wrote it down, as `CacheState` names it. 0 if that is not known."""
        with contextlib.suppress(OSError, msgspec.DecodeError):
            return msgspec.json.decode((self.path / "control.json").read_bytes(), type=_Writer).agent
        return 0

    def owe(self, pending: PendingRestore, agent: int = 0) -> None:
        fields = msgspec.structs.asdict(pending) | {"agent": agent}
        write_secret(self.path / "control.json", msgspec.json.encode(fields))


def _try_lock(descriptor: int) -> bool:
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True
