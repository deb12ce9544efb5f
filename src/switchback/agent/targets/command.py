"""A target behind two commands of the user's. No shell runs them, and settings travel as JSON."""

import contextlib
import errno
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Collection, Iterator, Sequence
from typing import BinaryIO

import msgspec

from switchback.agent.targets.target import Change, Reading, TargetError, among
from switchback.node.stamper import Settings

MAX_OUTPUT_BYTES = 1 << 20
RESTART_VARIABLE = "SWITCHBACK_RESTART"
GRACE_S = 0.5
"""Between SIGTERM and SIGKILL, for a command that has to end early."""
_LOOK_S = 0.02
_SHOWN_BYTES = 200
"""With the words around it, that fits in a trouble's detail."""
_GUARD = "import os; os.read(0, 1); os.killpg(0, 9)"


class Command:
    def __init__(
        self, apply: Sequence[str], read: Sequence[str], settings: Collection[str], timeout_s: float
    ) -> None:
        self.settings = settings
        self._apply = apply
        self._read = read
        self._timeout_s = timeout_s

    def read(self, interrupted: threading.Event | None = None) -> Reading:
        output = self._run(self._read, b"", interrupted or threading.Event())
        try:
            printed = msgspec.json.decode(output, type=Settings)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise TargetError(
                f"{self._read[0]} must print one JSON object of the present settings, "
                f"of at most {MAX_OUTPUT_BYTES:,} bytes: {error}"
            ) from error
        if lacking := [name for name in self.settings if name not in printed]:
            raise TargetError(f"{self._read[0]} printed no value for the setting {lacking[0]!r}")
        tells = "converging" not in self.settings and "converging" in printed
        converging = tells and printed["converging"]
        if not isinstance(converging, bool):
            raise TargetError(f'{self._read[0]} must print "converging" as true or false')
        return Reading(among(self.settings, printed), converging, printed.get("instance"), tells=tells)

    def apply(self, change: Change, interrupted: threading.Event) -> None:
        """It gets the same names every time, so it may replace a whole file with them."""
        whole = change.others | change.values
        given = msgspec.json.encode({name: whole[name] for name in self.settings if name in whole}) + b"\n"
        self._run(self._apply, given, interrupted, os.environ | {RESTART_VARIABLE: change.restart})

    def refusal(self, values: Settings) -> str | None:
        return None

    def _run(
        self,
        command: Sequence[str],
        given: bytes,
        interrupted: threading.Event,
        env: dict[str, str] | None = None,
    ) -> bytes:
        """Output goes to files: a daemon that the command starts would hold a pipe open for ever."""
        with (
            _running(command),
            _guarded_group() as group,
            _scratch_file() as output,
            _scratch_file() as errors,
            subprocess.Popen(
                command,
                stdin=subprocess.PIPE,
                stdout=output,
                stderr=errors,
                process_group=group,
                bufsize=0,
                env=env,
            ) as process,
        ):
            assert process.stdin
            with contextlib.suppress(BrokenPipeError), process.stdin:
                process.stdin.write(given)  # Settings are far smaller than a pipe.
            deadline_s = time.monotonic() + self._timeout_s
            while not _ends_within(process, _LOOK_S):
                if interrupted.is_set():
                    _end(process, group)
                    raise TargetError(f"{command[0]} was interrupted")
                if time.monotonic() > deadline_s:
                    _end(process, group)
                    raise TargetError(f"{command[0]} took longer than {self._timeout_s:g} s")
            if process.returncode:
                at = max(0, os.fstat(errors.fileno()).st_size - _SHOWN_BYTES)  # The cause comes last.
                said = os.pread(errors.fileno(), _SHOWN_BYTES, at).decode(errors="replace").strip()
                raise TargetError(f"{command[0]} exited with {process.returncode}: {said!r}")
            return os.pread(output.fileno(), MAX_OUTPUT_BYTES, 0)


def _scratch_file() -> BinaryIO:
    """Control must not need a sound disk. Memory comes second, since a daemon may write here for ever."""
    try:
        return tempfile.TemporaryFile()
    except OSError:
        if not hasattr(os, "memfd_create"):  # Some builds of Python lack it.
            raise
        return os.fdopen(os.memfd_create("output"), "w+b")


@contextlib.contextmanager
def _running(command: Sequence[str]) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if error.errno == errno.EMFILE:
            raise  # This process can restore nothing, but its watchdog can.
        raise TargetError(f"{command[0]} cannot be run: {error}") from error


@contextlib.contextmanager
def _guarded_group() -> Iterator[int]:
    """A process group that is killed if this process dies, so that no command goes on behind a restore."""
    command = [sys.executable, "-I", "-S", "-c", _GUARD]
    with subprocess.Popen(command, stdin=subprocess.PIPE, process_group=0) as guard:
        try:
            yield guard.pid
        finally:
            guard.kill()
            guard.wait()


def _ends_within(process: "subprocess.Popen[bytes]", seconds: float) -> bool:
    with contextlib.suppress(subprocess.TimeoutExpired):
        process.wait(seconds)
    return process.returncode is not None


def _end(process: "subprocess.Popen[bytes]", group: int) -> None:
    with contextlib.suppress(ProcessLookupError):
        os.killpg(group, signal.SIGTERM)
        _ends_within(process, GRACE_S)
        os.killpg(group, signal.SIGKILL)
    process.kill()  # It may have left the group.
    with contextlib.suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)  # For one of its own, as `timeout` makes.
