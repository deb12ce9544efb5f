"""An operator who creates, edits, stops and marks, and a reader who follows the seals. Any server will do."""

import asyncio
import contextlib
import itertools
from collections.abc import Callable, Coroutine
from functools import partial
from typing import Any, TypeVar

from msgspec.structs import replace

from switchback.errors import InputError, UnavailableError
from switchback.ledger.seal import Seal
from switchback.log.chain import read_heads, read_reports
from switchback.schedule.experiment import Experiment
from switchback.schedule.pauses import Pause
from switchback.segments.store import Ref
from verification.simulation.clocks import true_us
from verification.simulation.evidence import Asked, Client
from verification.simulation.loop import Process
from verification.simulation.servers import Install, Server

T = TypeVar("T")

_TIMEOUT_S = 3
_TRIES = 4


class Users:
    def __init__(self, install: Install) -> None:
        self._install = install
        self._evidence = install.evidence
        self._process = Process("user")
        self._requests = itertools.count(1)
        self._cursors: dict[tuple[Server, str], Ref | None] = {}

    async def _ask(self, work: Callable[[Server], Coroutine[Any, Any, T]], shard: str | None = None) -> T:
        """Try other servers, as the command line does."""
        install = self._install
        for _ in range(_TRIES):
            owner = install.owner(shard) if shard else None
            server = (owner or install.random.choice(list(install.machines.values()))).server
            with contextlib.suppress(UnavailableError, TimeoutError):
                async with asyncio.timeout(_TIMEOUT_S):
                    return await install.network.call(self._process, server.process, partial(work, server))
            await asyncio.sleep(0.2)
        raise UnavailableError("no server answered")

    async def write(self, verb: str, experiment: Experiment) -> bool:
        """`verb` is `create` or `edit`."""
        request, asked_us = f"request-{next(self._requests)}", true_us()
        change, refused = None, False
        try:
            change = await self._ask(lambda s: getattr(s.core.catalog, verb)(experiment, "operator", request))
            outcome, text = "done", f"version {change.version} from block {change.first_block}"
        except InputError as error:
            outcome, text, refused = "refused", str(error), True
        except UnavailableError as error:
            outcome, text = "unanswered", str(error)
        self._evidence.asked.append(Asked(request, experiment, asked_us, change, refused))
        self._evidence.counts[f"{verb}.{outcome}"] += 1
        self._evidence.note(f"{verb} {experiment.name}: {outcome}: {text}")
        return change is not None

    async def halt(self, name: str) -> None:
        with contextlib.suppress(InputError, UnavailableError):
            await self._ask(lambda server: server.core.catalog.halt(name, "operator"))
            self._evidence.halts.append((true_us(), name))
            self._evidence.counts["halt.done"] += 1
            self._evidence.note(f"halt {name}: done")

    async def pause(
        self, name: str, clusters: tuple[str, ...] = (), for_us: int | None = None
    ) -> Pause | None:
        """Each server that is asked holds it, whether or not it can commit it. None unless one did."""
        id = f"pause-{next(self._requests)}"

        async def pause(server: Server) -> Pause | None:
            halts = server.core.halts
            asked = halts.asked_now("operator")
            new = Pause(
                id=id, from_us=asked.asked_us, clusters=clusters, ends_us=for_us and asked.asked_us + for_us
            )
            if (stop := halts.ask_pause(replace(asked, pause=(name, new)))) in halts.uncommitted:
                await halts.commit(stop)
            return next((each for each in server.core.catalog.record_of(name).pauses if each.id == id), None)

        self._evidence.note(f"{id} of {name} on {clusters}: asked")
        with contextlib.suppress(InputError, UnavailableError):
            if stored := await self._ask(pause):
                self._evidence.pauses.append((name, id))
                self._evidence.counts["pause.done"] += 1
                return stored
        return None

    async def resume(self, name: str) -> None:
        request = f"request-{next(self._requests)}"
        with contextlib.suppress(InputError, UnavailableError):
            await self._ask(lambda server: server.core.catalog.resume(name, "operator", request))
            self._evidence.counts["resume.done"] += 1
            self._evidence.note(f"resume {name}: done")

    async def mark(self, client: Client, gone: bool) -> None:
        name = self._install.shard_of(client)

        async def mark(server: Server) -> None:
            if (shard := server.shards.get(name)) is None:
                raise UnavailableError("not the owner")
            await shard.mark(client.stream, gone, "operator")

        client.marked = True
        with contextlib.suppress(InputError, UnavailableError):
            await self._ask(mark, name)
            self._evidence.counts["mark.done"] += 1
            self._evidence.note(f"mark {client.name}{' as gone' * gone}: done")

    async def read(self) -> None:
        """Each start of a server reads the seals afresh, so a seal is seen many times."""

        async def read(server: Server) -> None:
            for cluster, head in (await read_heads(server.meta)).items():
                ref = head.reports
                while ref is not None and ref != self._cursors.get((server, cluster)):
                    reports = await read_reports(server.store, ref)
                    self._evidence.seen += [(true_us(), r) for r in reports.reports if isinstance(r, Seal)]
                    ref = reports.previous
                self._cursors[server, cluster] = head.reports

        with contextlib.suppress(UnavailableError):
            await self._ask(read)
