"""The child process of `pool`. It runs one scan after another, and ends when its pipe closes."""

import asyncio
import contextlib
import os
import sys
import time
from collections.abc import Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any

import msgspec

from switchback.api.scans import Failed, Progress
from switchback.errors import FormatError, SwitchbackError, UnavailableError
from switchback.segments import pack as packs
from switchback.segments.store import FIRST_GROUP, PackGroup, Ref, SegmentKind
from switchback.server.scans.audit import audit
from switchback.server.scans.export import export
from switchback.server.scans.pool import Answer, Ask, frame
from switchback.server.scans.scan import Scan

NICENESS = 10
DISK_PATIENCE_S = 2
PROGRESS_EVERY_S = 0.5


def _send(ask: Ask) -> None:
    sys.stdout.buffer.write(frame(ask))
    sys.stdout.buffer.flush()


def _receive(shape: Any) -> Any:
    size = int.from_bytes(sys.stdin.buffer.read(4))
    body = sys.stdin.buffer.read(size)
    if not size or len(body) < size:
        raise EOFError
    return msgspec.msgpack.decode(body, type=shape)


class _Store:
    """This server's own copy if that is good, or else the parent's store, which also mends a bad copy.

    Segments that are wanted at the same time share one trip to the disk's thread, and one to the parent.
    """

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._disk = ThreadPoolExecutor(1)
        self._reading: Future[dict[Ref, Answer]] | None = None
        self._wanted: list[tuple[Ref, list[Answer]]] = []
        """Each with a place for its answer."""

    async def put(
        self, kind: SegmentKind, segments: Sequence[bytes], group: PackGroup = FIRST_GROUP
    ) -> list[Ref]:
        raise UnavailableError("a scan only reads")

    async def get(self, ref: Ref) -> bytes:
        answered: list[Answer] = []
        self._wanted.append((ref, answered))
        await asyncio.sleep(0)
        if not answered:
            wanted, self._wanted = self._wanted, []
            answers = self._fetch([each for each, _ in wanted])
            for each, place in wanted:
                place.append(answers[each])
        (answer,) = answered
        if isinstance(answer, Failed):
            raise UnavailableError(answer.error)
        return answer

    def _fetch(self, refs: list[Ref]) -> dict[Ref, Answer]:
        answers: dict[Ref, Answer] = {}
        if self._reading is None or self._reading.done():  # Or else the disk hangs, and is passed over.
            self._reading = self._disk.submit(self._read_own, refs)
            with contextlib.suppress(TimeoutError):
                answers = self._reading.result(DISK_PATIENCE_S)
        if lacking := [ref for ref in refs if ref not in answers]:
            _send(lacking)
            answers |= {ref: _receive(Answer) for ref in lacking}
        return answers

    def _read_own(self, refs: list[Ref]) -> dict[Ref, Answer]:
        found: dict[Ref, Answer] = {}
        for ref in refs:
            with contextlib.suppress(OSError, FormatError):
                packs.check_place(ref.pack, ref.offset, ref.size)
                with open(self._folder / ref.pack, "rb", buffering=0) as file:
                    if packs.matches(ref, segment := os.pread(file.fileno(), ref.size, ref.offset)):
                        found[ref] = segment
        return found


async def _serve(store: _Store) -> None:
    while True:
        scan: Scan = _receive(Scan)
        next_progress_s = 0.0
        try:
            async for event in {"audit": audit, "export": export}[scan.kind](store, scan):
                if isinstance(event, Progress):
                    if time.monotonic() < next_progress_s:
                        continue
                    next_progress_s = time.monotonic() + PROGRESS_EVERY_S
                _send(msgspec.json.encode(event) + b"\n")
        except SwitchbackError as error:
            _send(msgspec.json.encode(Failed(str(error))) + b"\n")
        _send(None)


if __name__ == "__main__":
    os.nice(NICENESS)
    with contextlib.suppress(EOFError, BrokenPipeError, KeyboardInterrupt):
        asyncio.run(_serve(_Store(Path(sys.argv[1]))))
