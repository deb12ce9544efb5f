"""The agent's HTTP port: OFREP to decide, and a batched call to record."""

import asyncio
import contextlib
from collections.abc import Collection
from typing import Any

import msgspec
from aiohttp import web
from blake3 import blake3

from switchback.agent.apps.measurements import (
    RecordCall,
    Sorted,
    last_stamp,
    parse,
    sort_out,
    well_formed,
)
from switchback.agent.apps.signed_stamps import SignedStamps, Signer, client_number
from switchback.agent.http_errors import MAX_BODY_BYTES, answer, failure
from switchback.agent.shipper import Shipper
from switchback.agent.stream import AgentStream
from switchback.clock import Clock
from switchback.errors import UnavailableError
from switchback.node.asks import Asks
from switchback.node.integrations.flags import find_flag
from switchback.node.stamper import GrantState, Settings, due
from switchback.service.bodies import read_body
from switchback.service.openapi import Operation, described
from switchback.timing import RECORD_WINDOW_US
from switchback.wire.limits import MAX_GROUPS
from switchback.wire.stamp import Stamp

_NOT_READY = "The agent has not reached a Switchback server yet. Run control."


class Evaluation(msgspec.Struct):
    context: dict[str, msgspec.Raw] | None = None
    """Arms go by cluster and time, so nothing in it changes them. Its `client` is a sign of life."""


class Flag(msgspec.Struct):
    key: str
    value: Any
    variant: str
    reason: str
    metadata: dict[str, Any]


class Flags(msgspec.Struct):
    flags: list[Flag]
    metadata: dict[str, str]


class Recorded(msgspec.Struct):
    accepted: int
    unstamped: int
    stale: int
    duplicate: bool


class _Moment:
    """The flags under one set of stamps."""

    def __init__(self, grant_state: GrantState, monotonic_us: int) -> None:
        decisions, self.until_us = due(grant_state, monotonic_us)
        self.grant_state = grant_state
        self.stamps: tuple[Stamp, ...] = tuple(each.stamp for each in decisions.values() if each.stamp)
        self.settings: dict[str, Settings] = {name: each.choice.settings for name, each in decisions.items()}
        self._arms = {name: each.choice.name for name, each in decisions.items()}

    def keys(self) -> list[str]:
        return [key for name, own in self.settings.items() for key in (name, *(f"{name}.{s}" for s in own))]

    def experiments_of(self, key: str | None) -> list[str]:
        """Those that have this flag, or all for None. A look before the start applies nothing."""
        return [
            name
            for name in (stamp.experiment for stamp in self.stamps)
            if key is None
            or key == name
            or (key.startswith(f"{name}.") and key[len(name) + 1 :] in self.settings[name])
        ]

    def answer(self, key: str, signed: str) -> Flag | None:
        if (flag := find_flag(key, self.stamps, self.settings.get, self._arms.__getitem__)) is None:
            return None
        return Flag(key, flag.value, flag.variant, flag.reason, flag.metadata | {"stamp": signed})


class Port:
    def __init__(self, stream: AgentStream, shipper: Shipper, signer: Signer, clock: Clock) -> None:
        self._stream = stream
        self._shipper = shipper
        self._signer = signer
        self._clock = clock
        self._moment = _Moment(GrantState(), 0)
        self._asks = Asks()
        self._evaluated: set[str] = set()
        """Of those, the ones that were asked for here. Any client with no name may have done so."""

    @property
    def _number(self) -> int:
        return client_number(self._stream.spool.origin.stream)

    @property
    def asked(self) -> tuple[str, ...] | None:
        granted = (grant.name for grant in self._stream.grant_state.experiments)
        return self._asks.so_far(granted, self._clock.monotonic_us())

    def routes(self) -> list[web.RouteDef]:
        async def evaluate_all(request: web.Request) -> web.Response:
            return await self._evaluate(request, None)

        async def evaluate(request: web.Request) -> web.Response:
            return await self._evaluate(request, request.match_info["key"])

        async def record(request: web.Request) -> web.Response:
            return await self._record(request)

        return [
            described(
                web.post("/ofrep/v1/evaluate/flags", evaluate_all),
                Operation("evaluate_all", "Every flag, under one stamp.", {200: Flags}, Evaluation),
            ),
            described(
                web.post("/ofrep/v1/evaluate/flags/{key:.+}", evaluate),
                Operation("evaluate", "An arm (NAME), or a setting (NAME.SETTING).", {200: Flag}, Evaluation),
            ),
            described(
                web.post("/v1/record", record),
                Operation("record", "Spool measurements. Safe to repeat.", {202: Recorded}, RecordCall),
            ),
        ]

    def _follow_key(self) -> bool:
        """False until there is a grant, without which no stamp can be made or checked."""
        if grant := self._stream.link.grant:
            self._signer.follow(grant.signing_key)
        return grant is not None

    async def _evaluate(self, request: web.Request, key: str | None) -> web.Response:
        body = well_formed(await read_body(request, MAX_BODY_BYTES))
        try:
            asked = msgspec.json.decode(body or b"{}", type=Evaluation)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            code = "INVALID_CONTEXT" if isinstance(error, msgspec.ValidationError) else "PARSE_ERROR"
            return failure(400, f'{error}. Send {{"context": {{}}}}.', code, key)
        grant_state, now_us = self._stream.grant_state, self._clock.monotonic_us()
        client, watched = None, 0
        if asked.context and "client" in asked.context:
            with contextlib.suppress(ValueError):  # The app may use that attribute for something else.
                client = msgspec.json.decode(asked.context["client"], type=str)
                self._shipper.clients.note_alive(client, now_us)
                watched = client_number(client) if self._shipper.clients.watches(client) else 0
        if not (self._follow_key() and grant_state.time_bounds):
            return failure(503, _NOT_READY, key=key)
        if self._moment.grant_state is not grant_state or now_us >= self._moment.until_us:
            self._moment = _Moment(grant_state, now_us)
        moment = self._moment
        so_far = self._note_asked(client, moment.experiments_of(key))
        self._evaluated |= so_far
        issued_us = grant_state.time_bounds.at(now_us).middle_us
        nameless_at = 0 if client else self._number
        signed = self._signer.sign(SignedStamps(moment.stamps, issued_us, so_far, watched, nameless_at))
        if key is None:
            flags = [flag for each in moment.keys() if (flag := moment.answer(each, signed))]  # noqa: SIM118
            return answer(200, Flags(flags, {"stamp": signed}))
        if flag := moment.answer(key, signed):
            return answer(200, flag)
        why = f"No current experiment of {self._stream.link.cluster} has this name or setting."
        return failure(404, why, "FLAG_NOT_FOUND", key)

    def _note_asked(self, client: str | None, experiments: Collection[str]) -> set[str]:
        """Returns all that the client is known to have asked for."""
        self._asks.names.update(experiments)
        so_far = self._shipper.clients.asked_by(client)
        so_far.update(experiments)
        so_far &= self._asks.names
        return so_far

    async def _record(self, request: web.Request) -> web.Response:
        body = await read_body(request, MAX_BODY_BYTES)
        call = parse(body)
        if not call.client:
            return await self._spool(call, body, False)
        clients, due_ms = self._shipper.clients, (self._clock.wall_us() - RECORD_WINDOW_US) / 1000
        has_stamps = any(each.stamp for each in call.measurements)
        signed = last_stamp(call, self._signer) if has_stamps and self._follow_key() else None
        is_watched_elsewhere = bool(signed and signed.watched == client_number(call.client))
        may_be_watched_elsewhere = bool(signed and signed.nameless_at not in (0, self._number))
        clients.hear(
            call.client, self._clock.monotonic_us(), as_guest=is_watched_elsewhere or may_be_watched_elsewhere
        )
        try:
            if call.measurements:
                response = await self._spool(call, body, is_watched_elsewhere or clients.watches(call.client))
            else:
                response = answer(202, Recorded(0, 0, 0, False))
        finally:
            if call.closing:
                clients.forget(call.client)
        if max((each.time_ms for each in call.measurements), default=due_ms) >= due_ms:
            clients.note_caught_up(call.client, self._clock.monotonic_us())
        return response

    async def _spool(self, call: RecordCall, body: bytes, is_watched: bool) -> web.Response:
        if not self._follow_key() or (now := self._stream.now()) is None:
            raise UnavailableError("The agent has not reached a Switchback server yet. Try again.")
        found = Sorted(is_watched=is_watched)
        for _ in sort_out(call, self._signer, now.middle_us, self._clock.wall_us(), found):
            await asyncio.sleep(0)
        self._evaluated &= self._asks.names
        so_far = self._note_asked(call.client, found.asked if call.client else found.asked | self._evaluated)
        if so_far != self._asks.names:
            found.client_asked = tuple(sorted(so_far)[:MAX_GROUPS])
        outcome, unstamped, stale = await self._shipper.submit(
            call.id, blake3(body).digest(16), found, len(body)
        )
        if outcome == "conflict":
            return failure(409, "This id came with another body before. Give each batch an id of its own.")
        return answer(202, Recorded(len(call.measurements), unstamped, stale, outcome == "duplicate"))
