"""The streams of a shared target, one in each cluster, as the one that its driver and its observer speak to.

Its clusters flip together, so one observation is true in all of them, and each stream gets every one. Each
cluster's ledger thus has an ordinary target, and its seals and its halts need know of no other.

1. Treatment waits until every cluster with an experiment has the pending restore.
2. A new agent inherits only once every cluster has answered, since any of them may have the latest state.
3. A death is told to one cluster of each experiment, so that it counts once.
4. An experiment that leaves out a cluster with traffic stays on control, since nothing would show its harm
   there. `create` refuses such a file, but the cluster may come later.
"""

import asyncio
import logging
from collections.abc import Sequence

from msgspec.structs import replace

from switchback.agent.shared.grants import merged
from switchback.agent.stream import AgentStream
from switchback.agent.targets.observer import Observations, Observer
from switchback.agent.targets.target import among
from switchback.clock import Clock, Interval
from switchback.node.stamper import GrantState
from switchback.wire.batch import Death
from switchback.wire.limits import MAX_GROUPS
from switchback.wire.messages import Grant
from switchback.wire.vouch import MAX_DETAIL_CHARACTERS, CacheQuestion, CacheReport, CacheState, Sharing
from switchback.wording.format import listed

log = logging.getLogger("switchback")


class SharedStreams:
    def __init__(self, name: str, sharing: Sharing, observer: Observer, clock: Clock) -> None:
        self.name, self.news = name, asyncio.Event()
        self.by_cluster: dict[str, AgentStream] = {}
        self.is_listed = False
        """A server has said which clusters match."""
        self.busy: set[str] = set()
        """The clusters that were last known to send measurements."""
        self.halted_here = False
        self._sharing, self._observer, self._clock = sharing, observer, clock
        self._waiting: dict[AgentStream, CacheReport] = {}
        """What has been observed, and not yet cut in that stream."""
        self._merged: tuple[object, GrantState] = None, GrantState()
        self._said_apart: set[str] = set()

    def add(self, cluster: str, stream: AgentStream) -> "Share":
        stream.news = self.news
        stream.on_halt_file(self.halted_here)
        self.by_cluster = dict(sorted({**self.by_cluster, cluster: stream}.items()))
        self._waiting[stream] = CacheReport()
        return Share(self, stream)

    @property
    def _streams(self) -> Sequence[AgentStream]:
        return list(self.by_cluster.values())

    @property
    def grant_state(self) -> GrantState:
        states = [stream.grant_state for stream in self._streams]
        if (given := (states, self.busy)) != self._merged[0]:
            state, apart = merged(states, self._unmeasured())
            self._merged = given, state
            for name in set(apart) - self._said_apart:
                log.warning(
                    '%s flips its clusters apart, so it stays on control. It needs coin = "fleet".', name
                )
            self._said_apart.update(apart)
        return self._merged[1]

    def left_out(self) -> dict[str, list[str]]:
        """By experiment that drives the target, the clusters that have answered and are not in it."""
        ready = {name: each.grant_state.experiments for name, each in self.by_cluster.items() if each.ready}
        driving = {
            grant.name
            for grants in ready.values()
            for grant in grants
            if not grant.halted
            and any(among(self._sharing.settings, arm) for run in grant.runs for arm in run.settings)
        }
        lacking = {
            name: [cluster for cluster, grants in ready.items() if all(each.name != name for each in grants)]
            for name in sorted(driving)
        }
        return {name: clusters for name, clusters in lacking.items() if clusters}

    def _unmeasured(self) -> dict[str, list[str]]:
        busy = {name: [*filter(self.busy.__contains__, its)] for name, its in self.left_out().items()}
        return {name: clusters for name, clusters in busy.items() if clusters}

    @property
    def ready(self) -> bool:
        return self.is_listed and bool(self._streams) and all(stream.ready for stream in self._streams)

    def now(self) -> Interval | None:
        time_bounds = self.grant_state.time_bounds
        return time_bounds.at(self._clock.monotonic_us()) if time_bounds else None

    @property
    def grant(self) -> Grant | None:
        """For what the ledgers hold on the target."""
        grants = [stream.grant for stream in self._streams if stream.grant]
        if not grants:
            return None
        latest = max(grants, key=lambda grant: _said_us(grant.cache))
        is_shared = any(grant.name_is_shared for grant in grants)
        return replace(latest, experiments=self.grant_state.experiments, name_is_shared=is_shared)

    @property
    def first_state(self) -> CacheState | None:
        return max((stream.first_state for stream in self._streams), key=_said_us, default=None)

    @property
    def question(self) -> CacheQuestion | None:
        """`create --check` asks each cluster the same, under an id of its own."""
        asked = next((stream.question for stream in self._streams if stream.question), None)
        return asked and _for_any_cluster(asked)

    @property
    def pending(self) -> bytes:
        """As in the last report, unless that differs between them."""
        first, *others = {stream.pending for stream in self._streams if stream.now()} or {b""}
        return b"?" if others else first

    def has_committed(self, pending: bytes = b"", members: tuple[str, ...] = ()) -> bool:
        needed = [stream for stream in self._streams if stream.grant_state.experiments]
        return bool(needed) and all(stream.has_committed(pending, members) for stream in needed)

    def forget_pending(self) -> None:
        for stream in self._streams:
            stream.forget_pending()

    def renew(self) -> None:
        for stream in self._streams:
            stream.renew()

    def want_cut(self) -> None:
        for stream in self._streams:
            stream.want_cut()

    def on_halt_file(self, present: bool) -> None:
        self.halted_here = present
        for stream in self._streams:
            stream.on_halt_file(present)

    def note_deaths(self, *deaths: Death) -> None:
        """Every stream is told of none, since that says that deaths are watched for."""
        told = set[str]()
        for stream in self._streams:
            names = {grant.name for grant in stream.grant_state.experiments if not grant.halted}
            stream.note_deaths(*(deaths if names - told else ()))
            told |= names

    @property
    def settled_us(self) -> int:
        return self._observer.settled_us

    def take_for(self, stream: AgentStream) -> Observations:
        new = self._observer.take().report
        assert new
        self._waiting = {each: _followed_by(old, new) for each, old in self._waiting.items()}
        report, self._waiting[stream] = self._waiting[stream], CacheReport()
        if state := report.state:
            asked, answer = stream.question, state.answer
            is_answered = asked and answer and answer.question == _for_any_cluster(asked).id
            answer = replace(answer, question=asked.id) if asked and answer and is_answered else None
            for name, clusters in [] if state.trouble else self._unmeasured().items():
                why = f"{name} stays on control until you `edit` it to add {listed(clusters)}."
                state = replace(state, trouble="unconfirmed", detail=why[:MAX_DETAIL_CHARACTERS])
            report = replace(report, state=replace(state, answer=answer, sharing=self._sharing))
        return Observations(report)


class Share:
    """The observer, as one stream's shipper sees it."""

    def __init__(self, streams: SharedStreams, stream: AgentStream) -> None:
        self._streams, self._stream = streams, stream

    @property
    def settled_us(self) -> int:
        return self._streams.settled_us

    def take(self) -> Observations:
        return self._streams.take_for(self._stream)


def _said_us(state: CacheState | None) -> int:
    return state.at_us if state else -1


def _for_any_cluster(question: CacheQuestion) -> CacheQuestion:
    return replace(question, id=str(hash(repr(replace(question, id="")))))


def _followed_by(old: CacheReport, new: CacheReport) -> CacheReport:
    """A later span replaces one with the same start. Past the limit, the oldest go unvouched."""
    vouches = {(each.experiment, each.from_us): each for each in (*old.vouches, *new.vouches)}
    causes = {each.from_us: each for each in old.causes}
    for cause in new.causes:
        last = next(reversed(causes.values()), None)
        goes_on = last and last.cause == cause.cause and cause.from_us <= last.to_us
        whole = replace(cause, from_us=last.from_us) if last and goes_on else cause
        causes[whole.from_us] = whole
    return replace(
        new,
        vouches=tuple(vouches.values())[-MAX_GROUPS:],
        idle=tuple(dict((*old.idle, *new.idle)).items())[-MAX_GROUPS:],
        causes=tuple(causes.values())[-MAX_GROUPS:],
    )
