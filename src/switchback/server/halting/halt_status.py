"""What a shard's owner knows to be beyond the reach of a halt or a pause.

Whoever may apply treatment owes control. A target is back once its agent has read control. A node is back
once its own receipt names the stop, or its lease has ended: one that can send may not be able to hear, and a
dead node looks like a cut-off one. It is also back once its own clock has passed its cluster's last block,
which after a jump of fleet time only its watermark shows. But time clears no node with `on_flip` that owes
control: see `ledger.callbacks`.
"""

import math
import shlex
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import suppress
from functools import lru_cache, partial

import msgspec

from switchback.api.checks import Excuse, PassedOver
from switchback.errors import FormatError
from switchback.ledger.callbacks import SHARED, Callback
from switchback.ledger.roster import RosterEntry
from switchback.ledger.state import State
from switchback.ledger.targets import Target
from switchback.schedule.pauses import Pause
from switchback.schedule.versions import ExperimentRecord
from switchback.server.ingest.owned_shard import OwnedShard
from switchback.server.ingest.senders import Sender
from switchback.server.results.by_cluster import NAMED_STREAMS
from switchback.wire.batch import decode_batch
from switchback.wire.messages import Send
from switchback.wire.stops import is_stop_of, pause_name
from switchback.wire.vouch import CacheReport, CacheState
from switchback.wording.format import listed

MAX_UNCONFIRMED = 100
"""Of one shard's nodes with `on_flip`, so many are named for each experiment."""


class _PendingRestore(msgspec.Struct):
    control: dict[str, msgspec.Raw] = {}
    served: dict[str, str] = {}


class UnconfirmedTarget(msgspec.Struct, frozen=True, array_like=True):
    """A cache whose agent has yet to say that these settings are on control for good."""

    cache: str
    settings: list[str]
    has_agent: bool
    failure: str
    has_trouble: bool = False
    """Only a server of the last release reads it."""
    served: dict[str, str] = {}
    """By setting, the experiment that has taken it over from all earlier ones, by its agent's word."""


class UnconfirmedNode(msgspec.Struct, frozen=True, array_like=True):
    """A node with `on_flip` that has yet to say that an experiment is on control for good."""

    node: str
    experiment: str
    ended_us: int
    """0 unless its callback was shared, and it has left the roster."""
    connected: bool
    failure: str


class Replaced(msgspec.Struct, frozen=True, array_like=True):
    """An agent that is not connected. Another has its name, and cannot say what this one may yet set."""

    cache: str
    settings: list[str]
    silent_us: int
    receipts: tuple[str, ...] = ()
    """The stops that it had heard of. It sets no treatment of theirs."""


class UnconfirmedStream(msgspec.Struct, frozen=True, array_like=True):
    """Nodes that hand out arms, and that may not know of a halt."""

    count: int
    named: list[str]
    """The first few."""


class HaltStatus(msgspec.Struct, frozen=True):
    """What a shard's owner knows to be beyond a halt's reach, or not yet reached."""

    cluster: str
    owing: list[UnconfirmedTarget]
    flippers: list[str]
    away: int
    named: list[str]
    """These three are always empty, but a server of the last release requires them."""
    unconfirmed: list[UnconfirmedNode] = []
    driver_troubles: list[str] = []
    """For `status`."""
    replaced: list[Replaced] = []
    unheard: dict[str, UnconfirmedStream] = {}
    """For each experiment that the owner knows to be over, and each pause, until its leases have ended."""
    has_receipts: bool = False
    """Or else the owner is of the last release, and takes any batch for one."""
    passed_over: list[PassedOver] = []
    """For the stop that was asked about."""
    undone_us: dict[str, int] = {}
    """By target, when a watchdog or a stopping agent last took it off treatment."""


def halt_status_of(
    shard: OwnedShard,
    halts: Iterable[ExperimentRecord] = (),
    pauses: Iterable[tuple[ExperimentRecord, Pause]] = (),
    explained: str = "",
) -> HaltStatus:
    state, agents = shard.state, {each.hello.node: each for each in shard.senders.agents()}
    caches = (
        (name, _as_last_said(cache, agents.get(name))) for name, cache in sorted(state.targets.known.items())
    )
    owing = [
        UnconfirmedTarget(
            name,
            list(_owed(cache.state.pending_restore).control),
            name in agents,
            _why_not_back(cache.state),
            bool(cache.state.trouble),
            _owed(cache.state.pending_restore).served,
        )
        for name, cache in caches
        if cache.state
        and cache.state.pending_restore
        and (cache.retired_us is None or cache.left_on_treatment)
    ]
    waiting = lru_cache(None)(partial(_waiting_receipts, shard))  # Every stop asks, and it decodes a batch.
    unconfirmed, troubles = (
        list(_unconfirmed(state, shard.senders.by_stream, waiting)),
        [*_callback_troubles(state, shard.senders.by_stream), *_overwritten(state), *_unvouching(state)],
    )
    stops = {stop_name(each): each for each in halts}
    stops |= {stop_name(record, pause): record for record, pause in pauses if pause.covers(state.cluster)}
    stops = {name: record for name, record in stops.items() if state.cluster in record.clusters()}

    def known_us(stop: str) -> int:
        return shard.halts_known_us.get(stop, state.at_us)

    passed_over = [
        PassedOver(state.cluster, state.roster.streams[key].node, key, why)
        for key, why in (
            _excuses(state, stops[explained], known_us(explained), waiting, explained)
            if explained in stops
            else ()
        )
        if why
    ]
    return HaltStatus(
        *(state.cluster, owing, [], 0, [], unconfirmed, troubles),
        replaced=list(_replaced(state, shard.senders.by_stream)),
        unheard={
            name: unheard_in(state, each, known_us(name), waiting, name) for name, each in stops.items()
        },
        has_receipts=True,
        passed_over=passed_over,
        undone_us={
            name: each.state.undone_us
            for name, each in state.targets.known.items()
            if each.state and each.state.undone_us
        },
    )


def stop_name(record: ExperimentRecord, pause: Pause | None = None) -> str:
    """Of that pause, or else of what has ended the experiment."""
    pause = pause or (record.loss.pause if record.loss and record.can_resume else None)
    return pause_name(record.name, pause.id) if pause else record.name


def _waiting_reports(sender: Sender | None) -> Iterator[CacheReport]:
    """They are true though they cannot be stored, as on a full disk or with no quorum."""
    if sender and sender.receipts:
        yield sender.receipts
    if sender and (last := next((each for each in reversed(sender.inbox) if isinstance(each, Send)), None)):
        with suppress(FormatError):  # It is refused when its turn comes.
            yield from filter(None, [decode_batch(last.batch).cache])


def _waiting_receipts(shard: OwnedShard, stream: str) -> tuple[str, ...]:
    """One for a pause that has been lifted says nothing of the present."""
    reports = (each.node for each in _waiting_reports(shard.senders.by_stream.get(stream)) if each.node)
    return tuple(name for each in reports for name in each.halts if name in shard.halts_known_us)


def _as_last_said(cache: Target, agent: Sender | None) -> Target:
    """Only the agent that stored a pending restore can take it back. It would store another before it set
    treatment again."""
    if (stored := cache.state) and stored.pending_restore:
        for said in (each.state for each in _waiting_reports(agent)):
            if said and not said.pending_restore and said.agent == stored.agent and said.at_us > stored.at_us:
                return msgspec.structs.replace(cache, state=said)
    return cache


def unheard_in(
    state: State,
    record: ExperimentRecord,
    known_us: int,
    waiting: Callable[[str], tuple[str, ...]],
    stop: str = "",
) -> UnconfirmedStream:
    excuses = _excuses(state, record, known_us, waiting, stop or stop_name(record))
    nodes = [state.roster.streams[key].node for key, why in excuses if why is None]
    return UnconfirmedStream(len(nodes), sorted(nodes)[:NAMED_STREAMS])


def _excuses(
    state: State,
    record: ExperimentRecord,
    known_us: int,
    waiting: Callable[[str], tuple[str, ...]],
    stop: str,
) -> Iterator[tuple[str, Excuse | None]]:
    """By stream. One whose callback has a duty is left out, since it is named as `UnconfirmedNode`."""
    end_us, callbacks = end_in(record, state.cluster), state.callbacks.live
    for key, entry in state.roster.streams.items():
        unstored = partial(waiting, key)
        if key not in callbacks or record.name not in _duties(callbacks[key], unstored):
            yield key, _excuse(entry, stop, known_us, end_us, state.at_us, unstored)


def _excuse(
    entry: RosterEntry,
    stop: str,
    known_us: int,
    end_us: int,
    now_us: int,
    waiting: Callable[[], tuple[str, ...]],
) -> Excuse | None:
    """The one rule for receipts. None if the stream owes one.

    No stream is born after it joins, so one that was born after `known_us` has had only stopped grants.
    A stream does not speak for its clone. An agent that has yet to report may be handing out arms.
    """
    if entry.born_us > known_us:
        return "born_later"
    if entry.cut_off_places and any(gap.to_us > now_us for gap in entry.gaps):
        return None
    if entry.ended_us is not None:
        return "ended"
    if entry.watermark_us >= end_us:
        return "past_last_block"
    serves_apps = entry.role == "agent" and (entry.report is None or entry.report.serves_apps)
    if not (serves_apps or entry.role in ("app", "cache")):
        return "hands_out_no_arm"
    return "receipt" if (entry.report and stop in entry.report.halts) or stop in waiting() else None


def is_leased(record: ExperimentRecord, now_us: int, pause: Pause | None = None) -> bool:
    """It is over, or has that pause, and a node that has not heard so may yet run its treatment."""
    if pause:
        leases_end_us = record.pause_leases_end_us(pause) or math.inf
        return max(now_us, record.experiment.start_us) < min(leases_end_us, record.end_us) or record.may_lag(
            now_us
        )
    if record.may_lag(now_us) and record.state(now_us) in ("halted", "finished"):
        return True
    if record.halted_us is None or record.leases_end_us is None:
        return False
    last_us = record.experiment.start_of(record.experiment.blocks)
    return max(now_us, record.experiment.start_us) < min(record.leases_end_us, last_us)


def end_in(record: ExperimentRecord, cluster: str) -> int:
    """Of its last block there, or 0. After that no grant lists it, and no receipt names it."""
    ends = [blocks.stop for version, blocks in record.spans() if cluster in version.experiment.weights]
    return record.experiment.start_of(ends[-1]) if ends else 0


def _replaced(state: State, connected: Collection[str]) -> Iterator[Replaced]:
    agents = {key: entry for key, entry in state.roster.streams.items() if entry.role == "agent"}
    named = defaultdict[str, list[RosterEntry]](list)
    for entry in agents.values():
        named[entry.node].append(entry)
    for key, entry in agents.items():
        if entry.ended_us is not None or key in connected or not entry.report:
            continue
        holders = cache.holders if (cache := state.targets.known.get(entry.node)) else []
        # One that had left in order before this one was born has not replaced it.
        others = (each for each in named[entry.node] if each is not entry)
        is_not_alone = any(each.ended_us is None or each.ended_us > entry.born_us for each in others)
        if is_not_alone or any(each.from_us > entry.heard_us for each in holders):
            silent_us = state.worked_us - entry.heard_worked_us
            yield Replaced(entry.node, list(entry.report.drives), silent_us, entry.report.halts)


def _duties(callback: Callback, waiting: Callable[[], tuple[str, ...]]) -> list[str]:
    """The experiments whose treatment it may be on. It gives a receipt only once it has no such duty left."""
    receipts = waiting() if callback.duties and not callback.is_shared else ()
    names = (duty.experiment for duty in callback.duties)
    return [name for name in names if not any(is_stop_of(name, each) for each in receipts)]


def _unconfirmed(
    state: State, connected: Collection[str], waiting: Callable[[str], tuple[str, ...]]
) -> Iterator[UnconfirmedNode]:
    live = (
        UnconfirmedNode(each.node, experiment, 0, key in connected, each.failure)
        for key, each in state.callbacks.live.items()
        for experiment in _duties(each, partial(waiting, key))
    )
    ended = (
        UnconfirmedNode(node, experiment, each.ended_us, False, "")
        for node, each in state.callbacks.pending.items()
        for experiment in each.experiments
    )
    silent = (
        UnconfirmedNode(each.node, experiment, 0, key in connected, "")
        for key, each in state.callbacks.silent.items()
        for experiment in each.experiments
    )
    named = Counter[str]()
    for each in *ended, *live, *silent:
        named[each.experiment] += 1
        if named[each.experiment] <= MAX_UNCONFIRMED:
            yield each


def _overwritten(state: State) -> Iterator[str]:
    running = {(each.experiment, each.version) for each in state.open_plans() if each.end_us > state.at_us}
    for name, target in state.targets.known.items():
        if target.state and target.state.overwritten and not running.isdisjoint(target.state.driven):
            yield f"{name}, in the cluster {state.cluster}, was overwritten. {target.state.overwritten}"


def _unvouching(state: State) -> Iterator[str]:
    """See `ledger.measured_apps`."""
    apps, streams = state.measured_apps, state.roster.streams
    running = [each for each in state.open_plans() if each.start_us <= state.at_us < each.end_us]
    if not (plans := apps.needed_in(running, streams)):
        return
    names, cluster = listed({each.experiment for each in plans}), state.cluster
    excluded = f"Apps apply {names} while series measure it, so its measurements in {cluster} are excluded"
    if state.is_split:
        yield f"{excluded}: the cluster is split into shards. Divide it into smaller clusters."
    if silent := {each.node for each in apps.silent.values()}:
        mark = shlex.join(["switchback", "mark", cluster])
        yield (
            f"{excluded}: {listed(silent)} fell silent and may be serving control. If it has stopped, run "
            f"`{mark} NAME --gone`."
        )
    if behind := apps.behind(plans, streams, state.at_us):
        remedy = "Check its connection, its release and its callback, and that its code asks for the arm."
        yield f"{excluded}: {listed(behind)} does not vouch for the arm. {remedy}"


def _callback_troubles(state: State, connected: Collection[str]) -> Iterator[str]:
    callbacks, cluster = state.callbacks, state.cluster
    if failing := [each for each in callbacks.live.values() if each.failure]:
        yield (
            f"on_flip fails on {listed(each.node for each in failing)} of {cluster}, so the "
            f"measurements that its settings serve are excluded: {failing[0].failure}"
        )
    running = {each.experiment for each in state.open_plans() if each.end_us > state.at_us}
    mark = shlex.join(["switchback", "mark", cluster])
    if shared := {each.node for each in callbacks.live.values() if each.is_shared}:
        yield (
            f"{listed(shared)} of {cluster} has a shared on_flip, which servers no longer accept. It is told "
            "to run control, and the cluster's measurements are excluded. Upgrade its SDK. If the setting "
            "outlives the process, drive it with `switchback agent` instead."
        )
    elif undriven := running & callbacks.undriven.keys():
        yield (
            f"A shared on_flip applied {listed(undriven)} in {cluster}, and nothing does so now, so the "
            "cluster's measurements are excluded. Once an agent or each process's own on_flip applies the "
            f"settings, run `{mark} {SHARED} --gone`."
        )
    if silent := {each.node for each in callbacks.silent.values() if each.unvouched_us}:
        yield (
            f"The cache {listed(silent)} of {cluster} fell silent and may still be serving, so the cluster's "
            f"measurements are excluded. If it has stopped, run `{mark} NAME --gone`."
        )
    owing = {key: each.node for key, each in callbacks.live.items() if each.is_shared and each.duties}
    if away := {node for key, node in owing.items() if key not in connected}:
        yield (
            f"{listed(away)} of {cluster} is not connected and has not restored control, so what its on_flip "
            "drove MAY BE LEFT ON TREATMENT. If it is dead, put that on control by hand, and run "
            f"`{mark} NAME --gone`."
        )
    if callbacks.pending:
        yield (
            f"{listed(callbacks.pending)} of {cluster} ended without restoring control, so what its on_flip "
            f"drove MAY BE LEFT ON TREATMENT. Put that on control by hand, and run `{mark} NAME --gone`."
        )


def _why_not_back(state: CacheState) -> str:
    return (
        state.detail
        if state.trouble in (None, "left_on_treatment", "differs_from_control", "converging")
        else ""
    )


def _owed(stored: bytes) -> _PendingRestore:
    try:
        return msgspec.json.decode(stored, type=_PendingRestore)
    except (msgspec.DecodeError, UnicodeDecodeError):
        return _PendingRestore()
