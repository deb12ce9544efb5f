"""A client's connection to its relay, which it makes again whenever it is lost."""

import _socket
import contextlib
import fcntl
import logging
import os
import selectors
from collections.abc import Callable
from pathlib import Path

import msgspec

from switchback.clock import Clock
from switchback.errors import FormatError
from switchback.node import unpatched
from switchback.node.pending_children import Tie, untie
from switchback.node.relayed import protocol
from switchback.node.relayed.lines import Lines
from switchback.node.relayed.rows import ClientFile, SlotRecorder

CLOCK_SLACK_NS = 1_000_000
MAX_LINE_BYTES = 32 << 20

_decoder: "msgspec.json.Decoder[protocol.FromRelay]" = msgspec.json.Decoder(protocol.FromRelay)
_log = logging.getLogger("switchback")


class Connection:
    def __init__(
        self,
        folder: Path,
        hello: protocol.Hello,
        recorder: SlotRecorder,
        clock: Clock,
        on_news: Callable[[protocol.FromRelay | None], None],
    ) -> None:
        """`on_news` gets each message, and None when a connection that had its welcome has ended."""
        self.is_welcome = False
        self.problem = ""
        self._folder = folder
        self._hello = hello
        self._recorder = recorder
        self._clock = clock
        self._on_news = on_news
        self._lines: Lines[protocol.FromRelay] | None = None
        self._is_watched = False
        self._dialled_ns = 0
        self._hello_path = folder / protocol.WAITING_NAME / hello.key
        self._left_hello: list[Tie] = []

    def dial(self) -> None:
        """Unless it has a connection. It does not wait."""
        if self._lines:
            return
        file, self._dialled_ns = self._recorder.file, self._clock.monotonic_us() * 1000
        try:
            self._lines = Lines(unpatched.Socket(_socket.AF_UNIX), _decoder, MAX_LINE_BYTES)
            self._lines.socket.connect(bytes(self._folder / protocol.SOCKET_NAME))
        except OSError as error:
            return self.fail(str(error))
        self._lines.send(msgspec.structs.replace(self._hello, file=file.name if file else ""))
        if self._is_watched:
            self._lines.watch(self._read)

    def wait_for_welcome(self, timeout_s: float) -> None:
        """On one of the app's threads, before `watch`."""
        self.dial()
        if self._lines:
            with unpatched.PollSelector() as selector:
                selector.register(self._lines.socket, selectors.EVENT_READ)
                selector.select(timeout_s)
            self._read()

    def leave_hello(self) -> None:
        """Unless it has a file, tell the next relay of this process, even if that has ended by then."""
        if not self._recorder.file:
            with contextlib.suppress(OSError):  # No relay has ever run here, or the disk is full.
                descriptor = os.open(self._hello_path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o644)
                self._left_hello.append(Tie(descriptor, os.fstat(descriptor)))
                fcntl.lockf(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
                os.fchmod(descriptor, 0o644)  # Whatever the umask.
                os.write(descriptor, msgspec.json.encode(self._hello))

    def stop_waiting(self, *, keep_hello: bool) -> None:
        if self._left_hello and not keep_hello:
            with contextlib.suppress(OSError):
                self._hello_path.unlink()
        untie(self._left_hello)

    def watch(self) -> None:
        """From now on it belongs to the running loop."""
        self._is_watched = True
        if self._lines:
            self._lines.watch(self._read)

    def send(self, message: protocol.FromClient) -> None:
        if self._lines:
            self._lines.send(message)

    def _read(self) -> None:
        try:
            for message in self._lines.read() if self._lines else ():
                if isinstance(message, protocol.Refused):
                    return self.fail(f"refused: {message.message}")
                if isinstance(message, protocol.Welcome):
                    self._take_welcome(message)
                self._on_news(message)
        except (OSError, ValueError, FormatError) as error:
            self.fail(str(error))

    def _take_welcome(self, welcome: protocol.Welcome) -> None:
        old = self._recorder.file
        file = old if old and old.name == welcome.file else ClientFile(self._folder, welcome.file)
        then_ns, now_ns = welcome.now_ns - file.lead_ns, self._clock.monotonic_us() * 1000
        if not self._dialled_ns - CLOCK_SLACK_NS <= then_ns <= now_ns + CLOCK_SLACK_NS:
            if file is not old:
                file.release()
            raise ValueError("its clock is not this process's")
        if file is not old:
            self._recorder.use(file)
            self.stop_waiting(keep_hello=False)
        self.is_welcome, self.problem = True, ""

    def fail(self, reason: str) -> None:
        had_problem, self.problem = self.problem, f"cannot use the relay in {self._folder}: {reason}"
        if not had_problem:
            _log.warning(
                "A node of %s %s. It runs control and keeps trying.", self._hello.cluster, self.problem
            )
        self.hang_up()

    def hang_up(self) -> None:
        lines, self._lines = self._lines, None
        was_welcome, self.is_welcome = self.is_welcome, False
        if lines:
            lines.close()
        if was_welcome:
            self._on_news(None)

    def disown(self) -> None:
        """In a forked child, which must not touch its parent's loop."""
        self.stop_waiting(keep_hello=True)
        if self._lines:
            self._lines.disown()
