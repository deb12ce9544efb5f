"""One cluster's stream in a relay, given its sockets and its disk."""

import asyncio
import contextlib
from pathlib import Path

from switchback.clock import SECOND_US
from switchback.node.link.config import LinkConfig
from switchback.node.parent import BEAT_US
from switchback.node.relayed.protocol import Hello
from switchback.node.spool import last_answer
from switchback.node.spool.boot import this_boot
from switchback.node.spool.folder import DiskFolder
from switchback.node.spool.orphans import finish_orphans, new_folder
from switchback.node.spool.records import Origin
from switchback.node.spool.spool import Spool
from switchback.relay.client import Client
from switchback.relay.clock import MachineClock
from switchback.relay.files import Record, ServedFile
from switchback.relay.inheritance import Inheritance
from switchback.relay.stream import RelayStream
from switchback.wire.limits import new_stream_id

HAND_OVER_S = 0.5
"""Short, since clients run control if the next relay is not up before their table runs out."""


class Cluster:
    def __init__(
        self,
        link_config: LinkConfig,
        name: str,
        spools: Path,
        spool_bytes: int,
        machine: MachineClock,
        left: list[Path],
        awaited_us: int,
    ) -> None:
        """`left` are the files of an earlier relay's clients. Others have been waiting since `awaited_us`."""
        clock, inheritance, stream = link_config.clock, Inheritance(left, spools), new_stream_id()
        now_us, folder = clock.monotonic_us(), new_folder(spools, stream)
        self._spool_name = ""
        if isinstance(folder, DiskFolder):
            self._spool_name = folder.path.name
            folder.mark_exec(is_due=True)  # A relay serves no request, so its own end is no death.
        born_us = min(now_us, inheritance.reported_us or awaited_us)
        origin = Origin(stream, name, "app", this_boot(), born_us, clock.wall_us() - now_us, is_relay=True)
        self.stream = RelayStream(link_config, Spool(folder, origin, spool_bytes), machine)
        inheritance.give_to(self.stream, self._spool_name, machine.slept_ns)
        self._telling = asyncio.create_task(last_answer.tell(spools, link_config))
        self._adopting = asyncio.create_task(self._adopt(spools, link_config, inheritance.is_whole))
        self.stream.start()

    async def _adopt(self, spools: Path, link_config: LinkConfig, is_whole: bool) -> None:
        """An earlier stream holds up seals and halts until this one does so in its place."""
        await self.stream.take_over()
        is_whole &= await finish_orphans(spools, link_config)
        self.stream.clients.answer_inherited(is_whole=is_whole)

    def client_for(self, hello: Hello, folder: Path) -> Client:
        """Raises OSError, or ValueError for a hello that cannot be served."""
        clients = self.stream.clients
        known = (
            clients.all.get(hello.file.rpartition("/")[2]) if hello.file else clients.by_key.get(hello.key)
        )
        if known and not (known.gone_us or known.ended_us):
            known.hang_up()
            return known
        if known and not hello.file:
            raise ConnectionError("the client has ended since it said hello")
        try:
            return clients.add(hello, ServedFile.create(folder, Record(hello, this_boot(), self._spool_name)))
        except OSError:
            clients.note_turned_away(hello.name)
            raise

    async def stop(self, timeout_s: float) -> None:
        """The stream leaves the roster only if no client is left for it to answer for."""
        clients = self.stream.clients
        for client in clients.live:
            clients.review(client)
        if clients.has_treated_children or any(client.is_serving for client in clients.live):
            await self.stream.hand_over(min(timeout_s, HAND_OVER_S))
        else:
            outliving = asyncio.create_task(self._outlive_clients(timeout_s / 4))
            await asyncio.wait([self._adopting, outliving], timeout=timeout_s / 2)
            clients.retire_closed()
            self._adopting.cancel()
            self._telling.cancel()
            await self.stream.close(timeout_s / 2)
        self._adopting.cancel()
        self._telling.cancel()

    async def _outlive_clients(self, timeout_s: float) -> None:
        """Those that have closed their nodes are most likely ending, and may yet fail."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                while self.stream.clients.live:
                    await asyncio.sleep(BEAT_US / SECOND_US)

    @property
    def has_sent_all(self) -> bool:
        return self._adopting.done() and self.stream.link.connected and not self.stream.spool.backlog.entries
