"""What to do next to a target. `choose` is pure: the agent and its watchdog only carry out what it says.

1. An experiment's settings are taken on only if they are found on control, and get another value only once
   the ledger has their pending restore. They are held only while an arm is confirmed. Then they go to control
   once, and are the operator's again when that is serving.
2. A change has `converges_us` to serve, and is neither repeated nor undone meanwhile, unless the schedule
   asks for another. After that it is stuck. It is serving once a reading has come to show it. One that the
   target already reads as, since it undoes a change half way, must wait for all of that time.
3. A treatment that fails or is stuck goes back to control. Each retry, of anything, waits twice as long.
4. A running `apply` is interrupted if its treatment is no longer wanted, or if a restore waits for it.
5. Somebody else's value is left alone, in every phase (third_values.py). If that is control, in place of
   treatment, they probably have an incident on their hands. So that treatment is applied no more, until
   somebody sets it by hand again.
6. Control needs no reading, since a treatment may be why there is none. It is applied once the treatment is
   no longer wanted, or nothing could be read for `converges_us`.
7. A deploy tool that puts control back has only applied its manifest. The write is made again, after a wait
   that doubles while the tool keeps at it.
8. A slow target is written at each of the schedule's restarts, flip or not, so both arms get the same ones.
9. An arm that could delete what control keeps is never applied, unless the experiment's file allows that.
10. While no process serves the target, no change arrives, and none is stuck. Its time starts once one does.
"""

from collections.abc import Iterator
from enum import Enum, auto
from itertools import chain
from typing import NamedTuple

from msgspec.structs import replace

from switchback.agent.targets import third_values
from switchback.agent.targets.pending import PendingRestore
from switchback.agent.targets.state import UNSETTLED, Backoff, Overwrite, Phase, State, Write
from switchback.agent.targets.target import (
    ALLOW_EVICTION,
    Change,
    Reading,
    TargetDownError,
    TargetError,
    ThirdValueError,
    among,
)
from switchback.clock import SECOND_US
from switchback.node.stamper import Settings
from switchback.schedule.durations import format_duration
from switchback.wire.vouch import MAX_PENDING_BYTES, Trouble

RETRY_US = SECOND_US
TREATMENT_DOUBLINGS, CONTROL_DOUBLINGS = 6, 2
"""Control is retried within the time that `halt` waits for it."""
READ_PATIENCE_US = 3 * SECOND_US
"""Control waits for a reading that has taken up to this much longer than the last good one."""
ROOM_BYTES = MAX_PENDING_BYTES // 2
"""For a pending restore of this agent's own. It may also inherit one."""
OVERWRITE_SHOWN_US = 3600 * SECOND_US
SAVE = Change({}, save=True)


class Want(NamedTuple):
    """What one experiment asks of the settings that the target drives."""

    experiment: str
    values: Settings
    """Empty before it starts."""
    control: Settings
    treatments: tuple[Settings, ...]
    """Of every version that is granted."""
    restart: str = ""
    """Names the block, or the long hold, for a target that restarts at the start of each."""
    may_evict: bool = False


class Wanted(NamedTuple):
    driven: frozenset[str]
    """The settings that the target has."""
    wants: tuple[Want, ...] = ()
    recorded: PendingRestore = PendingRestore()
    """What the ledger is sure to have."""
    keep_pending: bool = False
    """Restore, but forget nothing yet."""
    is_shared: bool = False
    """Another agent of its name runs, so a treatment that is already serving has its restore recorded."""

    @property
    def values(self) -> Settings:
        return {name: value for want in self.wants for name, value in want.values.items()}


class Running(NamedTuple):
    """The last `apply` has not returned."""


class Returned(NamedTuple):
    failure: str = ""
    interrupted: bool = False
    third_values: frozenset[str] = frozenset()
    """The settings for whose sake it wrote nothing."""

    @staticmethod
    def of(error: TargetError, interrupted: bool = False) -> "Returned":
        found = error.settings if isinstance(error, ThirdValueError) else frozenset()
        return Returned(str(error), interrupted, found)


Observed = Reading | TargetError | Running | Returned


class Action(Enum):
    WAIT = auto()
    APPLY = auto()
    """The change in `State.applying`. First make `State.pending` safe."""
    INTERRUPT = auto()


class Step(NamedTuple):
    state: State
    action: Action = Action.WAIT
    troubles: tuple[tuple[str, Trouble], ...] = ()
    not_back: str = ""
    """Why a restore is still pending, for a halt to say. It is no trouble by itself."""
    stuck: bool = False
    """A scheduled arm has just failed to serve in time."""


def choose(state: State, wanted: Wanted, observed: Observed, now_us: int, converges_us: int) -> Step:
    """`now_us` is on a monotonic clock. For a reading, it is when that began."""
    if isinstance(observed, Returned):
        return Step(_after_apply(state, observed, now_us, converges_us))
    if isinstance(observed, Running):
        action = Action.INTERRUPT if _is_in_the_way(state, wanted) else Action.WAIT
        return Step(
            state._replace(pending=state.pending.with_unsettled(state.settings_in(*UNSETTLED))), action
        )

    reading = observed if isinstance(observed, Reading) else None
    if reading:
        state = third_values.after_reading(state, reading, now_us)
        state = _after_reading(_after_others_asked(state, wanted, reading, now_us), wanted, reading, now_us)
    else:
        state = _after_no_reading(state, now_us)
    state, stuck = _after_deadlines(state, wanted, observed, now_us, converges_us)
    troubles: list[tuple[str, Trouble]] = []
    if reading:
        state, arms, troubles = _take_on(state, wanted, reading, now_us)
        restore = _restore(state, reading, taken={*chain(*arms)})
        state = _note_served(_let_go(state, wanted, reading, arms, restore), wanted)
    else:
        if not isinstance(observed, TargetDownError):  # Nothing serves there.
            state = _give_up_unseen(state, wanted, now_us, converges_us)
        elif observed.may_have_saved and state.last and state.last.local and state.moved(state.last):
            state = state._replace(pending=replace(state.pending, saved=True))
        arms, restore = [], _blind_restore(state, wanted, now_us)

    ready = (each for each in arms if not third_values.waits_for_others(state, each, now_us, converges_us))
    due = (Change(values, restart=_restart_for(state, wanted, values)) for values in (restore, *ready))
    changes = [change for change in due if _needs_writing(state, change)]
    if reading and state.pending.saved and not state.pending.to_restore(reading):
        changes.insert(0, SAVE)
    state = _forget_backoffs(state, wanted, [restore, *arms])
    state = state._replace(pending=state.pending.with_unsettled(state.settings_in(*UNSETTLED)))
    troubles += _backoff_troubles(state, wanted)
    not_back, is_converging = _why_not_back(state, reading), state.settings_in(Phase.CONVERGING)
    if reading and reading.unserved:
        troubles.append((f"Neither arm is confirmed, since {reading.waits_for}.", "unconfirmed"))
    elif reading and (reading.converging or reading.unknown & state.writes.keys() or is_converging):
        troubles.append((not_back or "Its cluster is excluded until the change is serving.", "converging"))
    step = Step(state, Action.WAIT, tuple(troubles), not_back, stuck)
    if change := next((each for each in changes if not _backs_off(state, each, now_us)), None):
        return step._replace(state=_before_apply(state, change), action=Action.APPLY)
    return step


def needs_no_reading(state: State, wanted: Wanted, now_us: int, converges_us: int) -> bool:
    """Whether control would be applied now, if the reading that is under way failed."""
    return choose(state, wanted, TargetError(), now_us, converges_us).action is Action.APPLY


def _before_apply(state: State, change: Change) -> State:
    if change.values:
        change = change._replace(
            replaces=third_values.replaceable(state, change.values),
            others=third_values.standing(state, change.values),
        )
    assert state.settings_in(Phase.FOREIGN).isdisjoint(change.values), "a third value is left alone"
    writes = dict(state.writes)
    for name, value in change.values.items():
        last, control = writes.get(name), state.pending.control[name]
        overtakes = last is not None and last.phase in UNSETTLED and _is(last, name, control)
        writes[name] = Write(
            Phase.APPLYING,
            change.values,
            overtook_control=overtakes and value != control,
            reads_as_before=name in state.pending.lagging
            and (not state.last or state.last.holds({name: value})),
            restart=change.restart,
        )
    is_control = bool(change.values) and change.values.items() <= state.pending.control.items()
    return state._replace(writes=writes, applying=change._replace(is_control=is_control))


def _restart_for(state: State, wanted: Wanted, values: Settings) -> str:
    scheduled = (want for want in wanted.wants if want.experiment not in state.rolled_back)
    return next((want.restart for want in scheduled if want.values == values), "")


def _after_apply(state: State, returned: Returned, now_us: int, converges_us: int) -> State:
    assert state.applying
    change = Change(state.applying.values, state.applying.save)
    phase = Phase.UNFINISHED if returned.failure else Phase.CONVERGING
    written = among(change.values, state.writes)
    writes = {name: w._replace(phase=phase, until_us=now_us + converges_us) for name, w in written.items()}
    state = state._replace(writes=state.writes | writes, applying=None)
    state = third_values.after_write(state, change.values, bool(returned.failure), returned.third_values)
    if returned.failure and not returned.interrupted:
        what = "save control for its next start" if change.save else f"apply {change.values!r}"
        return _back_off(
            state, change, now_us, RETRY_US, f"Cannot {what}, and will retry: {returned.failure}"
        )
    return _back_off(state, change, now_us, RETRY_US, "") if change.save else state  # Until it is seen.


def _is_in_the_way(state: State, wanted: Wanted) -> bool:
    assert state.applying
    running, scheduled, control = state.applying.values, wanted.values, state.pending.control
    if any(v != control[name] and (name, v) not in scheduled.items() for name, v in running.items()):
        return True
    return bool(running.keys() & scheduled.keys() and state.treated.difference(scheduled, running))


def _after_others_asked(state: State, wanted: Wanted, reading: Reading, now_us: int) -> State:
    """Where they asked for an arm's value, any part of ours may still serve, so that write is UNFINISHED."""
    last, writes, by_hand = state.overwrite, dict(state.writes), set()
    overwrite = last if last and wanted.values and now_us < last.at_us + OVERWRITE_SHOWN_US else None
    asked = reading._replace(values=reading.asked, converging=False)
    for name in state.settings_in(Phase.CONVERGING, Phase.SERVING) & reading.asked.keys():
        if asked.holds(among([name], (write := writes[name]).values)):
            continue
        writes[name] = write._replace(phase=Phase.UNFINISHED)
        if why := reading.synced.get(name):
            keeps_at_it = last and now_us < last.until_us + (RETRY_US << TREATMENT_DOUBLINGS)
            times = last.times if last and keeps_at_it else 0
            wait_us = _wait_us(state, write.values, RETRY_US, times)
            overwrite = Overwrite(write.values, times + 1, now_us, now_us + wait_us, why)
        elif state.last and state.last.instance == reading.instance:
            by_hand.add(name)
    rolled_back = _rolled_back(state, wanted, asked, by_hand)
    return state._replace(writes=writes, overwrite=overwrite, rolled_back=rolled_back)


def _after_reading(state: State, wanted: Wanted, reading: Reading, now_us: int) -> State:
    pending, writes = state.pending.after(state.last, reading), {}
    pending = pending.with_unsettled(state.settings_in(*UNSETTLED))
    restarted = state.last is not None and state.last.instance != reading.instance
    treated, changed_by_others = pending.to_restore(reading), set()
    for name, write in among(reading.values, state.writes).items():
        holds = bool(write.values) and reading.holds({name: write.values[name]})
        control_landed = write.overtook_control and reading.holds({name: pending.control[name]})
        may_spread = write.phase is Phase.CONVERGING or (
            write.phase is Phase.UNFINISHED and not reading.tells
        )
        if may_spread and not holds and name not in reading.unknown:
            pending = pending.with_lagging([name])
        if write.reads_as_before and (not holds or now_us >= write.until_us):
            write = write._replace(
                reads_as_before=False, overtook_control=write.overtook_control and not holds
            )
        if write.phase is Phase.CONVERGING and holds and not write.reads_as_before:
            writes[name] = write._replace(phase=Phase.SERVING)
        elif write.phase is Phase.INHERITED and name in treated:
            continue
        elif write.phase is not Phase.SERVING or holds or name in reading.unknown:
            writes[name] = write._replace(
                overtook_control=write.overtook_control and not control_landed,
                restarted=(restarted or write.restarted) and name in reading.unknown,
            )
        elif not (restarted or write.restarted or control_landed):
            changed_by_others.add(name)
    rolled_back = _rolled_back(state, wanted, reading, changed_by_others)
    return state._replace(
        pending=pending, writes=writes, rolled_back=rolled_back, last=reading, unreadable_from_us=None
    )


def _rolled_back(
    state: State, wanted: Wanted, reading: Reading, changed_by_others: set[str]
) -> frozenset[str]:
    rolled_back = state.rolled_back
    for want in wanted.wants:
        moved = changed_by_others & want.values.keys()
        if want.experiment in rolled_back:
            if any(_any_holds(reading, among(moved, treatment)) for treatment in want.treatments):
                rolled_back -= {want.experiment}
        elif _any_holds(
            reading, {n: v for n, v in among(moved, want.control).items() if v != want.values[n]}
        ):
            rolled_back |= {want.experiment}
    return rolled_back


def _after_no_reading(state: State, now_us: int) -> State:
    """With no `instance`, nothing would show that it had restarted meanwhile."""
    if state.unreadable_from_us is None:
        state = state._replace(unreadable_from_us=now_us)
    if not (state.last and state.last.tells):  # Any write may be spreading behind the old value.
        state = state._replace(pending=state.pending.with_lagging(state.settings_in(*UNSETTLED)))
    if state.last is None or state.last.instance is not None:
        return state
    serving = state.settings_in(Phase.SERVING)
    unseen = dict.fromkeys(serving & state.treated, Write(Phase.INHERITED, {}))
    return state._replace(writes=among(state.writes.keys() - serving, state.writes) | unseen)


def _after_deadlines(
    state: State, wanted: Wanted, observed: Reading | TargetError, now_us: int, converges_us: int
) -> tuple[State, bool]:
    if isinstance(observed, Reading) and observed.unserved:
        waiting = among(state.settings_in(Phase.CONVERGING), state.writes)
        later = {name: write._replace(until_us=now_us + converges_us) for name, write in waiting.items()}
        return state._replace(writes=state.writes | later), False
    stuck = False
    for name in sorted(state.settings_in(Phase.CONVERGING)):
        if (write := state.writes[name]).phase is not Phase.CONVERGING or now_us < write.until_us:
            continue
        if isinstance(observed, TargetError) and write.values.items() <= state.pending.control.items():
            continue  # Nothing speaks against it, and nothing is safer.
        late = among(state.settings_in(Phase.CONVERGING), write.values)
        writes = {each: state.writes[each]._replace(phase=Phase.UNFINISHED) for each in late}
        why = _why_stuck(write.values, late, observed, converges_us)
        state = state._replace(writes=state.writes | writes)
        state = _back_off(state, Change(write.values), now_us, max(RETRY_US, converges_us), why, stuck=True)
        stuck |= any(want.values == write.values for want in wanted.wants)
    return state, stuck


def _why_stuck(values: Settings, late: Settings, observed: Reading | TargetError, converges_us: int) -> str:
    if isinstance(observed, TargetError):
        found = "it cannot be read"
    else:
        found = (
            observed.waits_for or "it is converging"
            if observed.converging
            else f"it reads back as {among(late, observed.values)!r}"
        )
    if not converges_us:
        return f"Cannot apply {values!r}, and will retry: {found}."
    return (
        f"{values!r} is stuck, and will be retried less and less often: {format_duration(converges_us)} "
        f"after it was applied, {found}. If it only needs more time, give a longer --converges-within."
    )


def _take_on(
    state: State, wanted: Wanted, reading: Reading, now_us: int
) -> tuple[State, list[Settings], list[tuple[str, Trouble]]]:
    """The values to hold for each experiment that can be driven, whose restore is then pending."""
    pending, ours, arms = state.pending, state.moved(reading), []
    troubles: list[tuple[str, Trouble]] = []
    for name, values, control, treatments, _, may_evict in wanted.wants:
        refusal = f"Will not apply the treatment of {name}"
        losses = [] if may_evict else [reading.destroys(control, each) for each in (values, *treatments)]
        if loss := next(filter(None, losses), ""):
            troubles.append((f"{refusal}: {loss}. {ALLOW_EVICTION}", "unconfirmed"))
            if losses[0]:
                continue
        if lacking := sorted(values.keys() - control.keys()):
            troubles.append((f"{refusal}: control gives no {lacking[0]!r} to go back to.", "unconfirmed"))
            continue
        if any(pending.control[each] != control[each] for each in ours & control.keys()):
            continue  # Another control comes first.
        if not values and control.keys() & pending.control:
            continue
        if reading.converging and not control.items() <= among(state.touched, pending.control).items():
            continue  # Only what it already holds.
        if not reading.converging and (found := reading.differences(among(control.keys() - ours, control))):
            text = f"It is not on the control of {name}, so it is left alone: {found}."
            troubles.append((text, "differs_from_control"))
        elif values:
            unlisted = among(pending.to_restore(reading).keys() - pending.applied.keys(), reading.values)
            more = pending or PendingRestore(instance=reading.instance, saves=reading.saves)
            more = more.adding(control, [unlisted, *treatments])
            if len(replace(more, served=more.served | dict.fromkeys(values, name)).encode()) > ROOM_BYTES:
                troubles.append((f"{refusal}: its settings take over {ROOM_BYTES:,} bytes.", "unconfirmed"))
                continue
            is_recorded = wanted.recorded.covers(control, values) or (
                wanted.is_shared and reading.holds(values)
            )
            pending, allowed = more, is_recorded and name not in state.rolled_back
            arms.append(values if allowed and not _rests(state, values, now_us) else control)
    for each in sorted(pending.control.keys() - reading.values.keys()):
        text = f"An earlier agent left {each!r} to restore. Start this one with --setting {each}."
        troubles.append((text, "left_on_treatment"))
    return state._replace(pending=pending), arms, troubles


def _rests(state: State, values: Settings, now_us: int) -> bool:
    """A treatment that went wrong waits out its time, and waits for the control that replaced it.

    Only a stuck one waits for a control that no reading can show to have arrived.
    """
    if not (backoff := state.backoff_of(Change(values))):
        return False
    unsettled = among(
        state.settings_in(*UNSETTLED).difference(() if backoff.stuck else state.unproven), values
    )
    returning = any(not _is(state.writes[name], name, value) for name, value in unsettled.items())
    return returning or now_us < backoff.until_us


def _restore(state: State, reading: Reading, taken: set[str]) -> Settings:
    unseen = state.settings_in(Phase.INHERITED) - state.pending.not_back(reading).keys()
    return among((state.moved(reading) | unseen) - taken, state.pending.control)


def _give_up_unseen(state: State, wanted: Wanted, now_us: int, converges_us: int) -> State:
    """Nothing can be read. What may be on treatment becomes UNFINISHED, unless it is still waited for."""
    assert state.unreadable_from_us is not None
    inherited = state.settings_in(Phase.INHERITED) & state.pending.with_treatment
    unseen = (state.moved(state.last) if state.last else inherited) - state.settings_in(*UNSETTLED)
    patience_us = max(RETRY_US, converges_us)
    for values in (want.values for want in wanted.wants if want.values != want.control):
        if now_us < state.unreadable_from_us + patience_us:
            unseen = unseen.difference(values)
        elif unseen & values.keys():
            why = (
                f"Nothing could be read for {format_duration(patience_us)} on {values!r}, so that is undone."
            )
            state = _back_off(state, Change(values), now_us, patience_us, why)
    return state._replace(writes=state.writes | dict.fromkeys(unseen, Write(Phase.UNFINISHED, {})))


def _blind_restore(state: State, wanted: Wanted, now_us: int) -> Settings:
    treatments = (want.values for want in wanted.wants if want.values != want.control)
    held = (values for values in treatments if not _rests(state, values, now_us))
    return among(state.settings_in(*UNSETTLED).difference(*held) & wanted.driven, state.pending.control)


def _let_go(state: State, wanted: Wanted, reading: Reading, arms: list[Settings], restore: Settings) -> State:
    """Of settings that need nothing more. Those that already read as they should are SERVING from now on."""
    pending = state.pending
    if not (pending.saved or wanted.keep_pending):
        undriven = pending.control.keys() - reading.values.keys()
        with_them = (name for name, write in state.writes.items() if write.values.keys() & restore.keys())
        owed = *restore, *with_them, *pending.not_back(reading)
        pending = pending.keeping({*chain(*arms), *owed, *undriven})
    found = {
        name: Write(Phase.SERVING, values)
        for values in arms
        for name, value in values.items()
        if reading.holds({name: value})
    }
    now_control = state.settings_in(Phase.FOREIGN).intersection(chain(*arms))  # Of a later experiment.
    writes = found | among(state.writes.keys() - now_control, state.writes)
    return state._replace(pending=pending, writes=among(pending.control, writes))


def _note_served(state: State, wanted: Wanted) -> State:
    """Once a setting serves an experiment's arm, and no treatment is saved, no earlier one is left on it."""
    served, serving = dict(state.pending.served), state.settings_in(Phase.SERVING)
    for want in wanted.wants:
        for name in want.values:
            if served.get(name) == want.experiment:
                continue
            served.pop(name, None)
            arms = want.values[name], want.control.get(name)
            if name in serving and state.writes[name].values[name] in arms and not state.pending.saved:
                served[name] = want.experiment
    return state._replace(pending=replace(state.pending, served=served))


def _needs_writing(state: State, change: Change) -> bool:
    on_their_way = among(state.settings_in(Phase.CONVERGING, Phase.SERVING), state.writes)
    return not all(
        (write := on_their_way.get(name))
        and _is(write, name, value)
        and change.restart in ("", write.restart)
        for name, value in change.values.items()
    )


def _back_off(
    state: State, change: Change, now_us: int, first_us: int, why: str, stuck: bool = False
) -> State:
    last = state.backoff_of(change)
    tries = last.tries if last else 0
    wait_us = _wait_us(state, change.values, first_us, tries)
    others = (each for each in state.backoffs if each is not last)
    return state._replace(backoffs=(*others, Backoff(change, tries + 1, now_us + wait_us, why, stuck)))


def _wait_us(state: State, values: Settings, first_us: int, tries: int) -> int:
    if values.items() <= state.pending.control.items():
        return RETRY_US << min(tries, CONTROL_DOUBLINGS)
    return first_us << min(tries, TREATMENT_DOUBLINGS)


def _backs_off(state: State, change: Change, now_us: int) -> bool:
    overwrite = state.overwrite if state.overwrite and state.overwrite.values == change.values else None
    waits = state.backoff_of(Change(change.values, change.save)), overwrite
    return any(now_us < each.until_us for each in waits if each)


def _forget_backoffs(state: State, wanted: Wanted, due: list[Settings]) -> State:
    """Those whose change is serving, or is no longer asked for."""
    asked, serving = [*due, *(want.values for want in wanted.wants)], state.settings_in(Phase.SERVING)

    def stands(change: Change) -> bool:
        if change.save:
            return state.pending.saved
        serves = all(n in serving and _is(state.writes[n], n, v) for n, v in change.values.items())
        return change.values in asked and not serves

    return state._replace(backoffs=tuple(each for each in state.backoffs if stands(each.change)))


def _backoff_troubles(state: State, wanted: Wanted) -> Iterator[tuple[str, Trouble]]:
    scheduled = [Change(want.values) for want in wanted.wants]
    for each in state.backoffs:
        if each.why:
            yield each.why, "unconfirmed" if each.change in scheduled else "left_on_treatment"


def _why_not_back(state: State, reading: Reading | None) -> str:
    if reading is None:
        return ""
    control, ours = state.pending.not_back(reading), state.moved(reading)
    if found := reading.differences(among(control.keys() - ours, control)):
        return f"Somebody else's value stays, unless it becomes treatment again: {found}."
    converging = among(state.settings_in(Phase.CONVERGING), control)
    if found := reading.differences({n: v for n, v in converging.items() if _is(state.writes[n], n, v)}):
        return f"Control is applied, and is not serving yet: {found}."
    if state.unproven - state.treated:
        return (
            "Control is applied, and is on its way. It undoes a change that --read never showed, so it "
            'counts as serving after --converges-within. To spare that wait, print "converging": true '
            "during a change, and false otherwise."
        )
    return ""


def _is(write: Write, name: str, value: object) -> bool:
    return (name, value) in write.values.items()


def _any_holds(reading: Reading, values: Settings) -> bool:
    return any(reading.holds({name: value}) for name, value in values.items())
