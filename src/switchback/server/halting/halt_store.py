"""The file that keeps a server's uncommitted halts, with what it needs to take more after a restart."""

import asyncio
import logging
from pathlib import Path

import msgspec

from switchback import formats
from switchback.durable import make_folder, write_secret
from switchback.periods import next_period
from switchback.server.halting.halts import AskedHalt, Halts, LastRead
from switchback.server.settings import HALTS_FILE

_LOOK_EVERY_S = 1

log = logging.getLogger(__name__)


class _Content(msgspec.Struct, frozen=True):
    format: formats.HaltStore = 1
    uncommitted: dict[str, AskedHalt] = {}
    last_read: LastRead = LastRead()


class HaltDisk:
    def __init__(self, halts: Halts, data: Path) -> None:
        self._halts = halts
        self._path = data / HALTS_FILE
        make_folder(data)
        self._saving = asyncio.Lock()
        self._failing = False
        self._saved = self._read()
        halts.recall(self._saved.last_read)
        halts.obey(self._saved.uncommitted)

    async def save(self) -> bool:
        """Return whether the present state is synced."""
        async with self._saving:
            content = _Content(1, dict(self._halts.uncommitted), self._halts.last_read)
            try:
                if content != self._saved:
                    await asyncio.to_thread(self._write, content)
            except OSError as error:
                if not self._failing:
                    log.error("cannot write %s: %s", self._path, error)
                self._failing = True
            else:
                self._saved, self._failing = content, False
            return not self._failing

    async def keep_saved(self) -> None:
        while True:
            await self.save()
            await next_period(_LOOK_EVERY_S)

    def _write(self, content: _Content) -> None:
        write_secret(self._path, msgspec.json.encode(content, order="deterministic"))

    def _read(self) -> _Content:
        try:
            return msgspec.json.decode(self._path.read_bytes(), type=_Content)
        except FileNotFoundError:
            return _Content()
        except (OSError, ValueError) as error:
            log.error("cannot read %s, so any halt that it held must be repeated: %s", self._path, error)
            return _Content()
