"""What may still be on an experiment's treatment. A halt reaches only what is alive and connected."""

import shlex
from collections.abc import Collection, Iterable, Iterator

import msgspec

from switchback.api.checks import Exposure
from switchback.schedule.versions import History
from switchback.server.ingest.owned_shard import OwnedShard
from switchback.server.results.by_cluster import NAMED_STREAMS
from switchback.wire.vouch import CacheState
from switchback.wording.format import count, listed


class _Debt(msgspec.Struct):
    control: dict[str, msgspec.Raw] = {}


class Owing(msgspec.Struct, frozen=True, array_like=True):
    """A cache whose agent has yet to say that these settings are on control for good."""

    cache: str
    settings: list[str]
    has_agent: bool
    failure: str


class Reach(msgspec.Struct, frozen=True):
    """What a shard's owner knows to be beyond a halt's reach, or not yet reached."""

    cluster: str
    owing: list[Owing]
    flippers: list[str]
    """The nodes with `on_flip` that are not connected."""
    away: int
    named: list[str]
    """How many other nodes that hand out arms are not connected, and the first few."""


def reach_of(shard: OwnedShard) -> Reach:
    state, agents = shard.state, {each.hello.node for each in shard.senders.agents()}
    owing = [
        Owing(name, _owed(cache.state.debt), name in agents, _why_unpaid(cache.state))
        for name, cache in sorted(state.caches.known.items())
        if cache.state and cache.state.debt and (cache.retired_us is None or cache.left_on_treatment)
    ]
    flippers, others = list[str](), list[str]()
    for key, entry in state.roster.streams.items():
        if entry.ended_us is None and key not in shard.senders.by_stream:
            if entry.report and entry.report.flips:
                flippers.append(entry.node)
            elif entry.role in ("app", "cache"):
                others.append(entry.node)
    return Reach(state.cluster, owing, flippers, len(others), others[:NAMED_STREAMS])


def _why_unpaid(state: CacheState) -> str:
    return state.detail if state.trouble in (None, "left_on_treatment", "differs_from_control") else ""


def _owed(debt: bytes) -> list[str]:
    try:
        return list(msgspec.json.decode(debt, type=_Debt).control)
    except (msgspec.DecodeError, UnicodeDecodeError):
        return []


def exposures(
    history: History, running: Collection[History], reaches: Iterable[Reach], unserved: Collection[str]
) -> Iterator[Exposure]:
    """`running` are the other experiments that run now, which may have taken a setting over."""
    clusters = history.clusters()
    for cluster in sorted(unserved):
        text = f"No working owner answered for {cluster}, so nothing is known of its nodes and agents."
        yield Exposure("cluster", cluster, cluster, text, pending=True)
    for reach in sorted(reaches, key=lambda each: each.cluster):
        if (cluster := reach.cluster) not in clusters:
            continue
        taken = _settings(each for each in running if cluster in each.clusters())
        ours = _settings([history]) - taken
        yield from (_of_cache(cluster, each) for each in reach.owing if ours.intersection(each.settings))
        for node in reach.flippers:
            text = (
                f"{node} of {cluster} applies settings with on_flip, and is not connected. If it was killed, "
                "what it drove stays as it is. Start it again, or put that on control by hand."
            )
            yield Exposure("on_flip", cluster, node, text, pending=True)
        if reach.away:
            text = (
                f"{count(reach.away, 'node')} of {cluster} did not hear the halt ({listed(reach.named)}). "
                "One that is alive follows the schedule until its lease ends."
            )
            yield Exposure("nodes", cluster, reach.named[0], text)


def _settings(histories: Iterable[History]) -> set[str]:
    return {name for each in histories for one in each.versions for name in one.experiment.driven_settings}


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
