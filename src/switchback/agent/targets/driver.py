"""The agent's loop for one target: read it, tell the observer, and do what `rules.choose` says.

Before it applies anything, the watchdog and the folder have the pending restore, as the ledger already does.
So whoever comes next, the watchdog or a new agent on any machine, can restore control.
"""

import asyncio
import contextlib
import logging
import threading
from collections.abc import Mapping
from typing import get_args

from msgspec.structs import replace

from switchback.agent.state_dir import StateDir
from switchback.agent.stream import AgentStream
from switchback.agent.targets import dry_run, left_behind, settling, third_values
from switchback.agent.targets.crashes import Crashes
from switchback.agent.targets.cut_short import owing_for_cut_short
from switchback.agent.targets.handovers import Handovers, LastWatchdog, Twin
from switchback.agent.targets.keeper import Keeper
from switchback.agent.targets.membership import Membership
from switchback.agent.targets.observer import SERVES_NOTHING, Look, Observer, digest_of, is_another_server
from switchback.agent.targets.rules import (
    READ_PATIENCE_US,
    Action,
    Observed,
    Returned,
    Running,
    Step,
    Wanted,
    choose,
    needs_no_reading,
)
from switchback.agent.targets.silence import Silence
from switchback.agent.targets.state import UNSETTLED, Phase, State
from switchback.agent.targets.target import Reading, Target, TargetDownError, TargetError
from switchback.agent.targets.wants import asked, unaffected_by, wants_of
from switchback.agent.targets.watchdog import Duty, Watch
from switchback.clock import SECOND_US, Clock
from switchback.node.stamper import Decision, due
from switchback.wire.batch import Death
from switchback.wire.messages import Grant
from switchback.wire.vouch import MAX_DETAIL_CHARACTERS, CacheAnswer, CacheQuestion, CacheState, Trouble

_LEDGER_WAIT_US = 5 * SECOND_US
"""What its folder has may be long out of date, so it acts on that alone only after this."""
_LOOK_S = 0.1
_CALLS_IN_A_READING = 8
"""At most, with those that connect. A slow target may take nearly `--timeout` for each."""
_LAST_STEPS = 4
"""To restore control, to save it and to read that back, with one to spare."""
_LEFT_PENDING = "It left its deployment before control was restored, and may come back on treatment."
_CUT_OFF = (
    "It fell silent, and its deployment gave it up. It may only be cut off, with clients that still use it, "
    "so its cluster is excluded until it returns or you `--retire` it."
)
_OTHER_WRITES = (
    "Something else has written its configuration more than once between two readings. That could hide a "
    "change, so the time between those readings is excluded. Have it write once at a time, or shorten --poll."
)
_HIDDEN_WRITES = (
    "Another agent of its name is running, and --read may not show its changes, so its cluster is excluded. "
    'Stop one of them, or print "converging": true during a change, and false otherwise.'
)

Troubles = dict[str, Trouble | None]
"""By their text. One of no kind is only logged."""

log = logging.getLogger("switchback")


class Driver:
    def __init__(
        self,
        target: Target,
        observer: Observer,
        stream: AgentStream,
        state_dir: StateDir,
        watch: Watch,
        membership: Membership,
        poll_us: int,
        clock: Clock,
    ) -> None:
        self._target = target
        self._observer = observer
        self._stream = stream
        self._watch = watch
        self._membership = membership
        self._poll_us = poll_us
        self._timeout_us = int(watch.orders.spec.timeout_s * SECOND_US)
        self._clock = clock
        found = watch.duty.pending
        self._state = State().inheriting(found, found.movable)
        self._keeper = Keeper(state_dir, stream, found, observer.agent)
        self._handovers = Handovers(None)
        self._undone_us = self._asked_us = 0
        self._stopping = False
        self._began_us = self._read_us = clock.monotonic_us()
        self._last_watchdog: LastWatchdog | None = None
        self._twin: Twin | None = None
        """Until that has spoken, this agent sends no state, which would hide the twin's."""
        self._has_met_others = False
        self._silence, self._crashes = Silence(), Crashes(stream.spool.origin.node)
        self._settling, self._unsettled = settling.Settling(), frozenset[str]()
        self._read_took_us = 0
        self._answer: CacheAnswer | None = None
        self._said: Troubles = {}

    @property
    def observers(self) -> list[Observer]:
        return [self._observer]

    def stop(self) -> None:
        self._stopping, self._twin = True, None
        self._stream.news.set()

    async def run(self) -> None:
        """Return once stopped, and the target is on control or has had its chance."""
        while not self._stopping:
            self._stream.news.clear()
            await self._sleep(await self._step())
        for _ in range(_LAST_STEPS):
            self._state = self._state._replace(
                backoffs=tuple(b._replace(until_us=0) for b in self._state.backoffs)
            )
            await self._step()
            if not self._state.pending or self._observer.unreadable:
                break
        is_cut_off = self._membership.left and self._silence.may_hide_clients(self._stream.first_state)
        if is_cut_off and (state := self._observer.state):
            log.warning(_CUT_OFF)
            self._observer.state = replace(state, trouble="unconfirmed", detail=_CUT_OFF, may_return=True)
        elif self._membership.left and (state := self._observer.state):
            # Unless it is seen to have stopped, it may be only cut off. It may also come back on treatment.
            pending, stopped = self._state.pending, self._observer.down
            on_treatment = bool(pending) and (pending.saved or not stopped)
            self._observer.state = replace(
                state,
                trouble="left_on_treatment" if pending.saved else "down",
                detail=_LEFT_PENDING if on_treatment else "",
                may_return=on_treatment or (self._observer.unreadable and not stopped),
            )
        if (self._observer.down or self._membership.left) and not is_cut_off:
            self._observer.retire()
        self._beat()

    async def _sleep(self, until_us: int) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(max(0, until_us - self._clock.monotonic_us()) / SECOND_US):
                await self._stream.news.wait()

    async def _step(self) -> int:
        """One reading, and at most one change. Return when to take the next."""
        if not self._state.pending:
            self._inherit(None)
        self._beat()
        began_us, question = self._clock.monotonic_us(), self._stream.question
        observed = await self._read(began_us)
        ended_us = self._clock.monotonic_us()
        decisions, until_us = due(self._stream.grant_state, ended_us)
        self._note_deaths(observed, began_us, ended_us)
        self._inherit(observed if isinstance(observed, Reading) else None)
        self._follow_grant()
        self._observe(observed, began_us, ended_us, decisions)
        self._outwait_last_watchdog(observed, ended_us)
        step = Step(self._state)
        if self._may_act(ended_us):
            step = self._choose(observed, began_us, decisions)
        troubles: Troubles = {**dict(step.troubles), **self._own_troubles(observed, decisions)}
        if isinstance(observed, Reading):
            in_use = (asked(self._target.settings, decision) for decision in decisions.values())
            stray = self._state.moved(observed).difference(*in_use)  # An edit may have dropped a setting.
            if stray or self._keeper.left_behind.unwatched or self._may_hide_writes(observed):
                self._observer.interrupt()
            self._observer.doubt(self._state.settings_in(*UNSETTLED))
        if self._observer.wants_a_cut:
            self._stream.cut_wanted.set()
        if step.stuck:
            self._stream.spool.note_deaths(Death(self._stream.spool.origin.node, ended_us, ended_us))
        if self._stopping and self._state.undoes_treatment(observed) and (now := self._stream.now()):
            self._undone_us = now.low_us
        await self._keep(troubles, step.not_back)
        if step.action is Action.APPLY:
            await self._apply(troubles)
            until_us = ended_us
        await self._answer_question(question, observed)
        return self._next_reading_us(ended_us, until_us)

    def _next_reading_us(self, ended_us: int, flip_us: int) -> int:
        """A reading vouches only up to its start. So one that a flip might overtake waits for that flip.

        The wait stays well within `Options.max_gap_us`.
        """
        next_us = ended_us + self._poll_us
        return flip_us if flip_us <= next_us + min(2 * self._read_took_us, self._timeout_us // 2) else next_us

    def _note_deaths(self, observed: Reading | TargetError, began_us: int, ended_us: int) -> None:
        """A server that has two addresses dies once, under the one that drives it."""
        spool = self._stream.spool
        restarting = self._watch.orders.spec.apply_may_restart and bool(self._state.settings_in(*UNSETTLED))
        if isinstance(observed, Reading) and observed.deaths is not None:
            spool.note_deaths(*(Death(each[-128:], began_us, ended_us) for each in observed.deaths))
        elif (own := self._crashes.see(observed, began_us, ended_us, is_restarting=restarting)) is not None:
            spool.note_deaths(*(() if self._membership.twin else own))

    def _outwait_last_watchdog(self, observed: Reading | TargetError, now_us: int) -> None:
        is_on_control = isinstance(observed, Reading) and not self._state.moved(observed)
        if self._last_watchdog and not self._last_watchdog.may_be_at_work(is_on_control, now_us):
            self._last_watchdog = None
            self._distrust_ledger()

    def _may_hide_writes(self, reading: Reading) -> bool:
        """Those of another agent, while they spread."""
        is_slow = self._watch.orders.spec.converges_us > 0
        return self._observer.name_is_shared and is_slow and not reading.tells

    def _distrust_ledger(self) -> None:
        self._keeper.distrust_ledger()
        self._observer.state = None

    def _may_act(self, now_us: int) -> bool:
        return self._keeper.inherited or self._stopping or now_us - self._began_us >= _LEDGER_WAIT_US

    async def _read(self, began_us: int) -> Reading | TargetError:
        """One that hangs is interrupted once control is due, since a treatment may be why it does."""
        interrupted, converges_us = threading.Event(), self._watch.orders.spec.converges_us
        call = asyncio.create_task(asyncio.to_thread(self._target.read, interrupted))
        try:
            while not (await asyncio.wait([call], timeout=_LOOK_S))[0]:
                now_us = self._clock.monotonic_us()
                if now_us - began_us < _CALLS_IN_A_READING * self._timeout_us:
                    self._beat()
                if now_us - began_us >= self._read_took_us + READ_PATIENCE_US and self._may_act(now_us):
                    wanted = self._wanted(due(self._stream.grant_state, now_us)[0])
                    if needs_no_reading(self._state, wanted, now_us, converges_us):
                        interrupted.set()
            reading = call.result()
        except TargetError as error:
            return error
        finally:
            interrupted.set()
        self._read_took_us = self._clock.monotonic_us() - began_us
        return reading

    def _wanted(self, decisions: Mapping[str, Decision]) -> Wanted:
        member, now = self._membership, self._stream.now()
        wanted = Wanted(frozenset(self._target.settings))
        if not self._last_watchdog:  # That would undo a treatment, and tell the ledger that none is pending.
            recorded = self._keeper.recorded(self._state.pending)
            wanted = wanted._replace(recorded=recorded, is_shared=self._observer.name_is_shared)
        if (
            now
            and self._keeper.inherited
            and member.listed
            and not (self._stopping or member.left or member.twin)
        ):
            restarts = self._watch.orders.spec.restarts
            wants = wants_of(self._target.settings, self._stream.grant_state, decisions, now.low_us, restarts)
            wanted = wanted._replace(wants=tuple(wants))
        return wanted

    def _choose(self, observed: Observed, now_us: int, decisions: Mapping[str, Decision]) -> Step:
        before, wanted = self._state, self._wanted(decisions)
        step = choose(before, wanted, observed, now_us, self._watch.orders.spec.converges_us)
        wants_treatment = any(want.values not in ({}, want.control) for want in wanted.wants)
        if self._twin and wants_treatment and step.action is Action.APPLY:
            return Step(before)
        if now := self._stream.now():
            self._handovers.note(step.state.rolled_back - before.rolled_back, now.high_us)
            served = step.state.settings_in(Phase.SERVING) - before.settings_in(Phase.SERVING)
            if step.state.treated - (before.treated - served):
                self._handovers.note_treatment(now.low_us)
        granted = {grant.name for grant in self._stream.grant_state.experiments}
        self._state = step.state._replace(rolled_back=step.state.rolled_back & granted)
        if isinstance(observed, Reading):
            _log_news(before, self._state, observed)
        return step

    async def _apply(self, troubles: Troubles) -> None:
        """It goes on listening, for a halt. The watchdog hears nothing until the call has returned."""
        assert self._state.applying
        self._beat()
        self._observer.interrupt()
        interrupted, news = threading.Event(), self._stream.news
        call = asyncio.create_task(asyncio.to_thread(self._target.apply, self._state.applying, interrupted))
        call.add_done_callback(lambda _: news.set())
        until_us = self._clock.monotonic_us() + self._poll_us
        try:
            while await self._is_running_at(call, until_us):
                now_us = self._clock.monotonic_us()
                decisions, until_us = due(self._stream.grant_state, now_us)
                if self._choose(Running(), now_us, decisions).action is Action.INTERRUPT:
                    interrupted.set()
                if now := self._stream.now():
                    self._observer.skip(now.low_us, "converging")
                await self._keep(troubles, "")
                until_us = min(until_us, now_us + self._poll_us)
            call.result()
            returned = Returned()
        except TargetError as error:
            returned = Returned.of(error, interrupted.is_set())
        finally:
            interrupted.set()
        self._choose(returned, self._clock.monotonic_us(), {})

    async def _is_running_at(self, call: "asyncio.Task[None]", until_us: int) -> bool:
        """Or at the next news."""
        await self._sleep(until_us)
        self._stream.news.clear()
        return not call.done()

    def _inherit(self, reading: Reading | None) -> None:
        if self._stream.ready and not self._keeper.inherited:
            self._state = self._keeper.inherit(self._state, reading)
            if first := self._stream.link.grant:
                settings, last = self._target.settings, self._stream.first_state
                self._state = owing_for_cut_short(self._state, settings, first, last)
            self._membership.observer = self._observer
            self._handovers, grant = Handovers(self._stream.first_state), self._stream.link.grant
            if self._keeper.is_from_elsewhere and not (grant and grant.name_is_shared):
                self._last_watchdog = LastWatchdog(self._began_us + self._timeout_us)

    def _follow_others(self, grant: Grant, now_us: int) -> None:
        """The control that another has set may still be spreading, so it is seen through before treatment."""
        monotonic_us = self._clock.monotonic_us()
        self._await_twin(grant, now_us)
        if (explained := self._handovers.hear(grant.cache, grant.name_is_shared)) is not None:
            self._state = self._state.undone_by_another(explained)
            self._last_watchdog = LastWatchdog(monotonic_us + self._timeout_us)
        awaits_word = self._twin or self._handovers.may_explain(self._state.rolled_back)
        if awaits_word and monotonic_us - self._asked_us >= SECOND_US:
            self._asked_us = monotonic_us
            self._stream.link.renew()  # No grant is sent for a watchdog's word, or a twin's.

    def _await_twin(self, grant: Grant, now_us: int) -> None:
        if not (self._has_met_others or self._stopping) and grant.name_is_shared and self._keeper.was_driven:
            self._twin = Twin(self._observer.agent, now_us, self._poll_us)
        self._has_met_others = True
        if self._twin and (not grant.name_is_shared or self._twin.has_spoken(grant.cache, now_us)):
            self._twin = None
            news = self._handovers.inherit(grant.cache or CacheState(0))
            self._state = self._state._replace(rolled_back=self._state.rolled_back | news)

    def _follow_grant(self) -> None:
        name_is_shared = bool((grant := self._stream.link.grant) and grant.name_is_shared)
        if grant and self._keeper.inherited and (now := self._stream.now()):
            self._follow_others(grant, now.low_us)
        if self._observer.name_is_shared and not name_is_shared:
            self._distrust_ledger()
            self._last_watchdog = LastWatchdog(self._clock.monotonic_us() + self._timeout_us)
        self._observer.name_is_shared = name_is_shared
        self._observer.follow(self._stream.grant_state, self._observer.hit_metric is not None)

    def _observe(
        self, observed: Reading | TargetError, began_us: int, ended_us: int, decisions: Mapping[str, Decision]
    ) -> None:
        observer, member, time_bounds = self._observer, self._membership, self._stream.grant_state.time_bounds
        if isinstance(observed, Reading):
            if observer.unreadable:
                log.info("It can be read again.")
            if (pending := member.claim(observed.instance, self._state.pending)) != self._state.pending:
                self._state = self._state.inheriting(pending, ())
            self._follow_address(observed, began_us)
            self._silence.see(SERVES_NOTHING if member.twin else observed)
            self._settling.see(observed, began_us)
        else:
            self._silence.miss(observed)
        if not time_bounds:
            return
        earliest_us, latest_us = time_bounds.at(began_us).low_us, time_bounds.at(ended_us).high_us
        if not isinstance(observed, Reading):
            observer.miss(earliest_us, latest_us, down=isinstance(observed, TargetDownError))
        elif not member.twin:
            self._unsettled = frozenset(
                self._settling.unsettled(self._stream.grant_state, decisions, earliest_us)
            )
            look = Look(observed, earliest_us, latest_us, decisions, self._unsettled)
            observer.see(look, _cause(self._state, observed))
        elif member.twin.is_watching:
            observer.see(Look(SERVES_NOTHING, earliest_us, latest_us, {}))
        else:
            observer.miss(earliest_us, latest_us, down=False)

    def _follow_address(self, reading: Reading, began_us: int) -> None:
        state, behind = self._state, self._keeper.left_behind
        between_us, self._read_us = self._clock.monotonic_us() - self._read_us, began_us
        owed_to = state.pending.instance
        if state.last and is_another_server(state.last.instance, reading, between_us):
            unseen = state.settings_in(Phase.INHERITED, *UNSETTLED)
            is_unwatched = self._silence.may_hide_clients()
            if is_unwatched or state.pending.saved or unseen or state.moved(state.last):
                behind.add(state.last.instance, state.pending, is_unwatched)
            state = state._replace(writes={}).inheriting(state.pending.with_unsettled(()), unseen)
        elif (
            state.pending.with_treatment
            and owed_to not in (None, state.last and state.last.instance)
            and self._may_act(self._clock.monotonic_us())
            and self._keeper.has_moved_from(owed_to, reading)
        ):  # It moved between two agents.
            behind.add(owed_to, state.pending, is_unwatched=True)
        if returned := behind.take(reading.instance):
            state = state.inheriting(state.pending.merged(returned), ())
        self._state = state

    def _own_troubles(self, observed: Reading | TargetError, decisions: Mapping[str, Decision]) -> Troubles:
        """Those that `choose` cannot know of."""
        troubles: Troubles = {}
        grant_state, settings, observer = self._stream.grant_state, self._target.settings, self._observer
        for name, _ in unaffected_by(settings, grant_state):
            known = ", ".join(settings)
            troubles[
                f"{name} sets nothing that this agent drives ({known}). If it should, add --setting."
            ] = None
        if observer.name_is_shared and observer.hit_metric:
            troubles["Another agent of its name is running, so its lookups are named as dropped."] = None
        if isinstance(observed, Reading) and self._may_hide_writes(observed):
            troubles[_HIDDEN_WRITES] = "converging"
        if self._unsettled & observer.confirmed.keys():
            troubles[settling.EXPLAINED] = "unconfirmed"
        if observer.had_other_writes:
            troubles[_OTHER_WRITES] = None
        if self._stream.halted_here:
            troubles["A halt file on its agent's machine keeps it on control."] = "unconfirmed"
        if isinstance(observed, TargetError):
            pending, driving = (
                self._state.pending,
                (want.values for want in wants_of(settings, grant_state, decisions, 0)),
            )
            if set(pending.control).difference(*driving) and (pending.saved or not observer.down):
                troubles[f"Cannot read it, so control is not confirmed: {observed}"] = "left_on_treatment"
            elif observer.idle:
                troubles[f"It is not running, so it excludes nothing: {observed}"] = "down"
            else:
                troubles[f"Cannot read it, so its cluster is excluded: {observed}"] = "unconfirmed"
        for grant in grant_state.experiments:
            if grant.name in self._state.rolled_back and not grant.halted:
                troubles[_rolled_back(grant.name)] = "unconfirmed"
        if text := _overwritten(self._state):
            troubles[text] = None
        if behind := self._keeper.left_behind:
            text = left_behind.UNWATCHED if behind.unwatched else left_behind.EXPLAINED
            troubles[text] = "left_on_treatment" if any(behind.left_behind.values()) else "unconfirmed"
        return troubles

    async def _keep(self, troubles: Troubles, not_back: str) -> None:
        """Tell the folder, the log and the ledger how things stand."""
        state, keeper, observer = self._state, self._keeper, self._observer
        if state.last and (failure := await keeper.write(state.pending)):
            troubles = {**troubles, failure: None}
        for text in troubles.keys() - self._said.keys():
            log.log(logging.INFO if troubles[text] == "converging" else logging.WARNING, "%s", text)
        self._said = troubles
        if keeper.inherited and not self._twin and (now := self._stream.now()):
            texts = {trouble: text for text, trouble in troubles.items()}
            worst = next((trouble for trouble in get_args(Trouble) if trouble in texts), None)
            detail = (texts[worst] if worst else not_back)[:MAX_DETAIL_CHARACTERS]
            stored, last = keeper.left_behind.stored_with(state.pending), observer.state or CacheState(0)
            observer.state = new = CacheState(
                *(now.low_us, worst, detail, stored, self._answer, tuple(sorted(state.rolled_back))),
                driven=observer.driven,
                agent=observer.agent,
                undone_us=self._undone_us,
                instance=digest_of(None if observer.unreadable or not state.last else state.last.instance),
                overwritten=_overwritten(state)[:MAX_DETAIL_CHARACTERS],
                rollback_us=self._handovers.span_of(state.rolled_back),
                turnover=self._settling.turnover,
            )
            if _gist(new) != _gist(last) or stored != self._stream.pending:
                self._stream.cut_wanted.set()

    def _beat(self) -> None:
        state = self._state
        self._membership.pending = pending = state.pending.with_unsettled(state.settings_in(*UNSETTLED))
        reached = self._keeper.inherited and state.last is not None and state.last.local
        unseen = state.settings_in(Phase.INHERITED) | state.treated
        duty = Duty(pending, reached, unseen=unseen, is_shared=self._observer.name_is_shared)
        self._watch.beat(
            replace(
                duty, claimed=third_values.claimed(state), shown=state.shown, hidden=frozenset(state.hidden)
            )
        )

    async def _answer_question(self, question: CacheQuestion | None, observed: Reading | TargetError) -> None:
        if not question:
            self._answer = None
        elif not self._answer or self._answer.question != question.id:
            self._beat()
            spec = self._watch.orders.spec
            converges_us = spec.converges_us if spec.slow else 0
            self._answer = await asyncio.to_thread(
                dry_run.answer, self._target, question, observed, converges_us
            )
            if self._observer.state:
                self._observer.state = replace(self._observer.state, answer=self._answer)
            self._stream.cut_wanted.set()


def _cause(state: State, reading: Reading) -> str:
    """Why the time up to this reading may not be vouched for, for the seal. `state` is from before it."""
    if any(each.stuck for each in state.backoffs):
        return "stuck"
    if state.overwrite and state.settings_in(Phase.UNFINISHED) & reading.synced.keys():
        return "overwritten"
    return "converging" if reading.converging or state.pending.unsettled else ""


def _gist(state: CacheState) -> object:
    """A change of this is told at once."""
    return state.trouble, state.rolled_back, state.detail, state.overwritten


def _overwritten(state: State) -> str:
    after = "The agent sets it again, and the time between is excluded. To stop that, halt the experiment."
    return f"{state.overwrite.why} {after}" if state.overwrite else ""


def _log_news(before: State, after: State, reading: Reading) -> None:
    restarted = before.last is not None and before.last.instance != reading.instance
    if restarted:
        log.warning("It has restarted.")
    said = []
    for name, write in before.writes.items():
        arrives = write.phase is Phase.CONVERGING and name not in after.unproven
        if arrives and write.values not in said and reading.holds(write.values):
            said.append(write.values)
            is_control = write.values.items() <= before.pending.control.items()
            log.info("It is on %r, for %s.", write.values, "control" if is_control else "treatment")
        was_serving = write.phase is Phase.SERVING and not (
            restarted or write.restarted or name in reading.unknown
        )
        if was_serving and not reading.holds({name: write.values[name]}):
            log.warning("Someone else changed %s.", name)


def _rolled_back(experiment: str) -> str:
    return (
        f"Somebody put it back on control during {experiment}, so it stays there, and its cluster's "
        f"treatment blocks are excluded. To end the experiment, run `switchback halt {experiment}`. To go "
        "on, set treatment on it by hand."
    )
