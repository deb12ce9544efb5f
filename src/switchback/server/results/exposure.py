"""What may still be on an experiment's treatment. A halt reaches only what is alive and connected."""

import shlex
from collections import Counter
from collections.abc import Collection, Iterable, Iterator

import msgspec

from switchback.api.checks import Exposure
from switchback.ledger.debts import Debtor
from switchback.ledger.state import State
from switchback.schedule.experiment import Experiment
from switchback.schedule.versions import History
from switchback.server.ingest.owned_shard import OwnedShard
from switchback.server.results.by_cluster import NAMED_STREAMS
from switchback.wire.vouch import CacheState
from switchback.wording.format import count, listed

MAX_UNCONFIRMED = 100
"""Of one shard's nodes with `on_flip`, so many are named for each experiment."""


class _Debt(msgspec.Struct):
    control: dict[str, msgspec.Raw] = {}


class Owing(msgspec.Struct, frozen=True, array_like=True):
    """A cache whose agent has yet to say that these settings are on control for good."""

    cache: str
    settings: list[str]
    has_agent: bool
    failure: str
    has_trouble: bool = False


class Unconfirmed(msgspec.Struct, frozen=True, array_like=True):
    """A node with `on_flip` that has yet to say that an experiment is on control for good."""

    node: str
    experiment: str
    ended_us: int
    """0 while it is on the roster."""
    connected: bool
    failure: str


class Replaced(msgspec.Struct, frozen=True, array_like=True):
    """An agent that is not connected. Another has its name, and cannot say what this one may yet set."""

    cache: str
    settings: list[str]
    silent_us: int


class Reach(msgspec.Struct, frozen=True):
    """What a shard's owner knows to be beyond a halt's reach, or not yet reached."""

    cluster: str
    owing: list[Owing]
    flippers: list[str]
    """Nodes with `on_flip` that are not connected, and whose release confirms nothing. Then `repeated`."""
    away: int
    named: list[str]
    """How many other nodes that hand out arms are not connected, and the first few."""
    unconfirmed: list[Unconfirmed] = []
    driver_troubles: list[str] = []
    """For `status`."""
    repeated: int = 0
    """So many of `unconfirmed` end `flippers` too, which is all that a server of 0.4.0 reads."""
    replaced: list[Replaced] = []


def reach_of(shard: OwnedShard) -> Reach:
    state, agents = shard.state, {each.hello.node for each in shard.senders.agents()}
    owing = [
        Owing(
            name, _owed(cache.state.debt), name in agents, _why_unpaid(cache.state), bool(cache.state.trouble)
        )
        for name, cache in sorted(state.caches.known.items())
        if cache.state and cache.state.debt and (cache.retired_us is None or cache.left_on_treatment)
    ]
    flippers, others = list[str](), list[str]()
    for key, entry in state.roster.streams.items():
        if entry.ended_us is None and key not in shard.senders.by_stream and key not in state.debts.live:
            if entry.report and entry.report.flips:
                flippers.append(entry.node)
            elif entry.role in ("app", "cache"):
                others.append(entry.node)
    unconfirmed, troubles = list(_unconfirmed(state, shard.senders.by_stream)), list(_driver_troubles(state))
    stuck = sorted({each.node for each in unconfirmed if each.failure or not each.connected})
    return Reach(
        *(state.cluster, owing, flippers + stuck, len(others), others[:NAMED_STREAMS], unconfirmed, troubles),
        repeated=len(stuck),
        replaced=list(_replaced(state, shard.senders.by_stream)),
    )


def _replaced(state: State, connected: Collection[str]) -> Iterator[Replaced]:
    agents = {key: entry for key, entry in state.roster.streams.items() if entry.role == "agent"}
    lives = Counter(entry.node for entry in agents.values())
    for key, entry in agents.items():
        if entry.ended_us is not None or key in connected or not entry.report:
            continue
        tenures = cache.tenures if (cache := state.caches.known.get(entry.node)) else []
        if lives[entry.node] > 1 or any(each.from_us > entry.heard_us for each in tenures):
            yield Replaced(entry.node, list(entry.report.drives), state.worked_us - entry.heard_worked_us)


def _unconfirmed(state: State, connected: Collection[str]) -> Iterator[Unconfirmed]:
    named = Counter[str]()
    for key, debtor in (*state.debts.live.items(), *reversed(state.debts.ended.items())):
        for duty in debtor.owed:
            named[duty.experiment] += 1
            if named[duty.experiment] <= MAX_UNCONFIRMED:
                yield Unconfirmed(
                    debtor.node, duty.experiment, debtor.ended_us, key in connected, debtor.failure
                )


def _driver_troubles(state: State) -> Iterator[str]:
    drivers = state.caches.drivers
    failing: list[Debtor] = [each for each in state.debts.live.values() if each.failure]
    if failing:
        yield (
            f"on_flip fails on {listed(each.node for each in failing)} of {state.cluster}, so the "
            f"measurements that its settings serve are excluded: {failing[0].failure}"
        )
    running = {each.plan.experiment for each in state.tallies if each.plan.end_us > state.at_us}
    retire = f"`{shlex.join(['switchback', 'mark', state.cluster, 'NAME', '--gone'])}`"
    if missed := {each.node for name in running for each in drivers.missed(name)}:
        yield (
            f"{listed(missed)} of {state.cluster} drove a cache with on_flip, and has ended, so the "
            f"cluster's measurements are excluded. Start it again, under its name or else with the same "
            f"command on the same machine. Run {retire} if it is gone for good, or has moved."
        )
    elif undriven := [name for name in running if drivers.lacks_any(name)]:
        yield (
            f"No node of {state.cluster} applies {listed(undriven)} with on_flip any more, so the cluster's "
            "measurements are excluded. Start one again."
        )
    if owing := {each.node for each in state.debts.ended.values() if each.shared or each.is_cache}:
        yield (
            f"{listed(owing)} of {state.cluster} ended without restoring control, so what its on_flip drove "
            f"MAY BE LEFT ON TREATMENT. Start it again, or put that on control by hand and run {retire}."
        )


def _why_unpaid(state: CacheState) -> str:
    return state.detail if state.trouble in (None, "left_on_treatment", "differs_from_control") else ""


def _owed(debt: bytes) -> list[str]:
    try:
        return list(msgspec.json.decode(debt, type=_Debt).control)
    except (msgspec.DecodeError, UnicodeDecodeError):
        return []


def exposures(
    history: History, running: Collection[Experiment], reaches: Iterable[Reach], unserved: Collection[str]
) -> Iterator[Exposure]:
    """`running` are other experiments as they are in force now, which may have taken a setting over."""
    clusters = history.clusters()
    for cluster in sorted(unserved):
        text = f"No working owner answered for {cluster}, so nothing is known of its nodes and agents."
        yield Exposure("cluster", cluster, cluster, text, pending=True)
    for reach in sorted(reaches, key=lambda each: each.cluster):
        if (cluster := reach.cluster) not in clusters:
            continue
        taken = _settings(each for each in running if cluster in each.weights)
        ours = _settings(version.experiment for version in history.versions)
        for owing in reach.owing:
            handed_over = taken if owing.has_agent and not (owing.failure or owing.has_trouble) else set()
            if (ours - handed_over).intersection(owing.settings):
                yield _of_cache(cluster, owing)
        named = {each.cache for each in reach.owing if not each.has_agent and ours & {*each.settings}}
        lease_us = max(version.experiment.lease_us for version in history.versions)
        for agent in reach.replaced:
            if agent.cache not in named and agent.silent_us < lease_us and ours.intersection(agent.settings):
                named.add(agent.cache)
                yield _of_replaced(cluster, agent.cache)
        flippers = reach.flippers[: len(reach.flippers) - reach.repeated]
        for each in [*reach.unconfirmed, *(Unconfirmed(n, history.name, 0, False, "") for n in flippers)]:
            if each.experiment == history.name and not 0 < each.ended_us < history.experiment.start_us:
                yield _of_node(cluster, each)
        if reach.away:
            text = (
                f"{count(reach.away, 'node')} of {cluster} did not hear the halt ({listed(reach.named)}). "
                "One that is alive follows the schedule until its lease ends."
            )
            yield Exposure("nodes", cluster, reach.named[0], text)


def _settings(experiments: Iterable[Experiment]) -> set[str]:
    return {name for each in experiments for name in each.driven_settings}


def _of_node(cluster: str, owing: Unconfirmed) -> Exposure:
    mark = shlex.join(["switchback", "mark", cluster, owing.node, "--gone"])
    advice = f"Start it again, or put that on control by hand and run `{mark}`."
    if owing.ended_us:
        why = f"ended without restoring control. What it drove stays as it is. {advice}"
    elif owing.connected:
        why = "has not confirmed control."
    else:
        why = f"is not connected. If it was killed, what it drove stays as it is. {advice}"
    text = f"{owing.node} of {cluster} applies settings with on_flip, and {why} {owing.failure}"
    return Exposure("on_flip", cluster, owing.node, text.strip(), pending=True)


def _of_replaced(cluster: str, cache: str) -> Exposure:
    mark = shlex.join(["switchback", "mark", cluster, cache, "--gone"])
    text = (
        f"{cache} of {cluster}: an earlier agent of that name did not hear the halt. If it is alive, it can "
        f"set treatment until its lease ends. Make sure that it has stopped, and run `{mark}`."
    )
    return Exposure("cache", cluster, cache, text, pending=True)


def _of_cache(cluster: str, owing: Owing) -> Exposure:
    if owing.has_agent:
        why = owing.failure or "Its agent has not confirmed control yet."
    else:
        name = shlex.join(["--cluster", cluster, "--name", owing.cache])
        why = (
            f"No agent is connected. {owing.failure} Start one with `{name}`, which restores control, or put "
            f"{listed(owing.settings)} back by hand."
        )
    return Exposure(
        "cache", cluster, owing.cache, " ".join(f"{owing.cache} of {cluster}: {why}".split()), True
    )
