"""Whether an install's data has its copies. `wait` and `remove` both ask here."""

import asyncio
import contextlib
from collections.abc import Callable, Collection, Mapping, Sequence

import msgspec

from switchback import spans
from switchback.deploy.bundle import Bundle, Server
from switchback.deploy.faults import read_metadata
from switchback.errors import UnavailableError
from switchback.log.loss_check import ANSWER, WALKED, is_loss_outdated, walk_from
from switchback.log.retention import RETENTION, policy_in
from switchback.metadata.store import Outcome
from switchback.metadata.transaction import checked
from switchback.segments.expiry import Expiry
from switchback.segments.layout import Layout
from switchback.segments.pack import home_of
from switchback.segments.replicated.https import HttpsTransport
from switchback.segments.replicated.inventory import Survey
from switchback.segments.replicated.remote import RemoteSegments
from switchback.segments.replicated.transport import Replica
from switchback.segments.replicated.views import INVENTORY_TIMEOUT_S, View
from switchback.segments.store import FIRST_GROUP, PackGroup, Peer, Ref, SegmentKind, SegmentStore
from switchback.server.catalog.restore_state import RESTORE, restoration_in
from switchback.server.placement.homes import HOMES, Homes, homes_in
from switchback.spans import Spans
from switchback.wording.format import count, listed

SURVEY_S = 0.5
SILENT_S = 30.0
STALLED_S = 600.0
"""A wait with no timeout of its own gives up on a silent server, or on work that does not advance."""
Progress = Callable[[str], None]
Enough = Callable[[Layout, Collection[str]], bool]


async def await_copies(
    bundle: Bundle,
    staying: Sequence[Peer],
    leaving: Sequence[Peer],
    progress: Progress,
    enough: Enough = Layout.is_whole,
    broken_homes: Collection[str] = (),
    *,
    scrub: bool = True,
    gives_up: bool = True,
) -> int:
    """Until all of `staying` answer, have scrubbed, have `enough` copies, and have checked the logs.

    Returns how many bytes they find lost. Only bytes that were there at the start need their copies:
    repair's copy of a growing pack is always behind. Packs at home in `broken_homes` need none: repair
    may have no place for them until dead servers there are removed.
    """
    if bundle.machine().s3:
        return 0  # The servers hold no packs.
    transport = HttpsTransport(bundle.tls(), bundle.machine().server_token)
    replicas = {peer.name: transport.to(peer) for peer in [*staying, *leaving]}
    zones, now_s = {peer.name: peer.zone for peer in staying}, asyncio.get_running_loop().time
    layout, homes = Layout(zones, min(2, len(zones))), Homes()
    survey = Survey(staying[0].name, lambda: list(replicas), lambda: replicas, lambda: layout)
    scrubs = _Scrubs(replicas)
    try:
        said, said_s, clean_rounds, first = "", now_s(), 0, dict[str, Spans]()
        last_answers: dict[str, int] = {}  # A server forgets its own whenever it misses a peer.
        is_outdated, retention = False, 0
        while True:
            await asyncio.sleep(SURVEY_S)
            with contextlib.suppress(UnavailableError, TimeoutError):  # Inventories do not report deletions.
                settings = await _settings(transport, staying[survey.rounds % len(staying)])
                await survey.expire(policy_in(settings).expiry)
                retention = retention or settings.revision_of(RETENTION)
                is_outdated = is_loss_outdated(settings, retention)
                if homes != (homes := homes_in(settings)):
                    layout = Layout(zones, min(2, len(zones)), homes)
            await survey.round()
            views = {peer.name: survey.views[peer.name] for peer in staying}
            silent = [name for name, view in views.items() if not view.present]
            if unread := await scrubs.left(views) if scrub else 0:
                first = {}  # They may find bytes that no inventory has listed.
            elif not (silent or first):
                every = survey.views.values()
                first = {p: spans.union(*(v.good(p) for v in every)) for view in every for p in view.copies}
            short = [
                pack
                for pack in survey.short
                if home_of(pack) not in broken_homes
                and not enough(layout.for_pack(pack), _holders(survey, pack, first.get(pack, ())))
            ]
            answers = [view.lost_bytes for view in views.values()]
            clean_rounds = 0 if silent or short or unread else clean_rounds + 1
            last_answers |= {name: v.lost_bytes for name, v in views.items() if v.lost_bytes is not None}
            if clean_rounds < 3:
                last_answers = {}
            if silent:
                text = f"Waiting for {listed(silent)}."
            elif unread:
                text = f"Waiting for the servers to read {count(unread, 'pack')}."
            elif short:
                text = f"Waiting for repair of {count(len(short), 'pack')}."
                if unwritable := [name for name, view in views.items() if not view.writable]:
                    text += f" The disk is full or failing on {listed(unwritable)}."
            elif clean_rounds < 3 or survey.is_behind:  # A survey judges what it saw one round before.
                continue
            elif (all(answers) and not is_outdated) or last_answers == dict.fromkeys(views, 0):
                return max(filter(None, answers), default=0)
            else:
                text = "Waiting for the servers to check that they have all that the logs name."
            if text != said:
                said, said_s = text, now_s()
                progress(text)
            if gives_up and now_s() - said_s > (SILENT_S if silent else STALLED_S):
                raise UnavailableError(
                    f"{text} That has not changed for {now_s() - said_s:.0f} s. Mend it, then run this again."
                )
    finally:
        await transport.close()


async def lacking_bytes(bundle: Bundle, servers: Sequence[Server]) -> int:
    """How much of what the logs name is not on these servers, or in their bucket.

    The servers' own answer counts every server that they last heard, and none of them looks at a bucket.
    """
    now_s = asyncio.get_running_loop().time
    deadline_s = now_s() + SILENT_S  # etcd may be choosing a leader.
    while True:
        try:
            return await _walk(bundle, servers)
        except UnavailableError as error:
            if now_s() > deadline_s:
                raise UnavailableError(f"Cannot check the logs: {error}. Run this again.") from error
            await asyncio.sleep(SURVEY_S)


async def _walk(bundle: Bundle, servers: Sequence[Server]) -> int:
    async def read(*keys: str) -> Outcome:
        return await asyncio.to_thread(read_metadata, bundle, servers[0], keys)

    async def read_expiry() -> Expiry:
        return policy_in(await read(RETENTION)).expiry

    machine, logs = bundle.machine(), await read(*WALKED)
    if machine.s3:
        from switchback.segments.s3 import S3Segments  # needs the `s3` extra

        async def folder() -> str:
            return restoration_in(await read(RESTORE)).bucket_folder

        bucket = S3Segments(machine.s3, machine.install, folder=folder)
        return (await walk_from(logs, _ReadOnly(bucket), await bucket.listing(), read_expiry)).lost_bytes
    transport, peers = HttpsTransport(bundle.tls(), machine.server_token), peers_of(servers)
    replicas = {peer.name: transport.to(peer) for peer in peers}
    survey = Survey(peers[0].name, lambda: list(replicas), lambda: replicas, lambda: Layout.of(peers))
    try:
        await survey.look()
        if silent := [name for name, view in survey.views.items() if not view.present]:
            raise UnavailableError(f"there is no answer from {listed(silent)}")
        store = _ReadOnly(RemoteSegments("", lambda: peers, 1, transport))
        return (await walk_from(logs, store, survey, read_expiry)).lost_bytes
    finally:
        await transport.close()


def peers_of(servers: Sequence[Server]) -> list[Peer]:
    """With no zones: repair spreads the copies as far as it can, and the dead may have had the rest."""
    return [Peer(server.name, server.api_url, True) for server in servers]


class _Scrubs:
    """An inventory says only what was good when it was last read, which can be a week ago."""

    def __init__(self, replicas: Mapping[str, Replica]) -> None:
        self._replicas = replicas
        self._asked: dict[str, str] = {}
        """By server, the run that was asked. One that restarts forgets."""

    async def left(self, views: Mapping[str, View]) -> int:
        """Ask each server once to read all its packs. Return how many are still to be read."""
        return sum(await asyncio.gather(*(self._left_on(name, view) for name, view in views.items())))

    async def _left_on(self, name: str, view: View) -> int:
        if not view.present or self._asked.get(name) == view.run:
            return view.unscrubbed
        with contextlib.suppress(UnavailableError, TimeoutError):
            await asyncio.wait_for(self._replicas[name].scrub(), INVENTORY_TIMEOUT_S)
            self._asked[name] = view.run
        return len(view.copies) + view.unscrubbed


class _ReadOnly:
    """A long walk would store its summary."""

    def __init__(self, store: SegmentStore) -> None:
        self._store = store

    async def get(self, ref: Ref) -> bytes:
        return await self._store.get(ref)

    async def put(
        self, kind: SegmentKind, segments: Sequence[bytes], group: PackGroup = FIRST_GROUP
    ) -> list[Ref]:
        raise UnavailableError("a command stores no segments")


async def _settings(transport: HttpsTransport, peer: Peer) -> Outcome:
    asked = msgspec.msgpack.encode(checked(None, None, (), [RETENTION, HOMES, ANSWER]))
    answer = await asyncio.wait_for(transport.call(peer, "POST", "metadata", asked), INVENTORY_TIMEOUT_S)
    return msgspec.msgpack.decode(answer, type=Outcome)


def _holders(survey: Survey, pack: str, wanted: Spans) -> list[str]:
    """Bytes that have lost their last copy since are for the logs to judge."""
    return survey.holders(pack, spans.common(wanted, survey.held(pack)))
