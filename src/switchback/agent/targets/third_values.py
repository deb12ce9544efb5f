"""Whose value a setting has, and so what a write may replace. No I/O.

1. Control and the treatments that the pending restore lists are the agent's. A third value is somebody
   else's, in every phase. The agent leaves it alone, and forgets its own write.
2. The exception is a target that does not say what it was asked for. It may show the agent's own write as a
   third value: a treatment that it caps, or a mix while its processes differ. Nothing tells that from an
   edit, and treatment must not stay. So a third value is the write's own if it comes before that treatment
   has read back, or at the first reading after the write broke off. That setting is then known to wander.
3. A setting that wanders is the agent's, whatever it shows, while it is changing.
4. Once a third value has given way to an arm's, a part of either may still serve. So it is written again.
5. A setting that reads as null, by no write of the agent's, may be on its way to a third value. No write
   passes its old value on. The schedule's writes first wait for it to show, for as long as a change may take.
"""

from typing import Any

from msgspec.structs import replace

from switchback.agent.targets.state import UNSETTLED, Phase, State, Write
from switchback.agent.targets.target import Reading, among
from switchback.node.stamper import Settings


def after_reading(state: State, reading: Reading, now_us: int) -> State:
    pending, writes, unsettled = state.pending, dict(state.writes), state.settings_in(*UNSETTLED)
    shown = {name: value for name, value in (reading.values | reading.asked).items() if value is not None}
    proven = {name: its for name, its in state.proven.items() if name in pending.control}
    untried, wandering = set(state.untried & unsettled), set(pending.wandering)
    explained = (state.shown.keys() | pending.control.keys()) - state.hidden.keys() if unsettled else set()
    hidden = {
        name: state.hidden.get(name, now_us) for name in reading.values.keys() - shown.keys() - explained
    }
    for name, value in among(pending.control, shown).items():
        ours = pending.values_of(name)
        same = [each for each in ours or () if reading.means(value, each)]
        if ours is None or same:
            if name in untried and (treatments := [each for each in same if each != pending.control[name]]):
                proven[name] = *proven.get(name, ()), *treatments
                untried.remove(name)
            if name in state.settings_in(Phase.FOREIGN):
                del writes[name]
                writes |= {name: Write(Phase.UNFINISHED, {})} if reading.converging else {}
        elif name in untried | state.broken_off:
            wandering.add(name)
        elif not (name in wandering and (name in unsettled or reading.converging)):
            writes[name] = Write(Phase.FOREIGN, {})
    return state._replace(
        pending=replace(pending, wandering=tuple(sorted(wandering))),
        writes=writes,
        shown=state.shown | among(shown.keys() - reading.asked.keys(), shown),
        hidden=hidden,
        proven=proven,
        untried=frozenset(untried),
        broken_off=frozenset(),
    )


def after_write(state: State, values: Settings, has_failed: bool, third_values: frozenset[str]) -> State:
    """With `third_values`, the adapter found those in its way, and wrote nothing."""
    if third_values:
        return state._replace(writes=state.writes | dict.fromkeys(third_values, Write(Phase.FOREIGN, {})))
    if not (last := state.last):
        return state
    unasked = among(values.keys() - last.asked.keys(), values)
    new = (n for n, v in unasked.items() if v not in (state.pending.control[n], *state.proven.get(n, ())))
    broken = unasked if has_failed and not last.is_atomic else ()
    return state._replace(untried=state.untried.union(new), broken_off=state.broken_off.union(broken))


def claimed(state: State) -> frozenset[str]:
    """The settings of which a third value at the next reading is a write's own, if the agent dies now."""
    if state.applying:
        state = after_write(state, state.applying.values, True, frozenset())
    return state.untried | state.broken_off


def replaceable(state: State, values: Settings) -> dict[str, tuple[Any, ...]]:
    """For `Change.replaces`."""
    anything = state.untried.union(state.broken_off, state.pending.wandering)
    return {name: ours for name in values if name not in anything and (ours := state.pending.values_of(name))}


def standing(state: State, values: Settings) -> Settings:
    """For `Change.others`: what a write of `values` must give the other settings, so as not to move them."""
    control, on_their_way = state.pending.control, state.settings_in(Phase.CONVERGING, Phase.SERVING)
    known = control | state.shown | among(state.settings_in(Phase.UNFINISHED), control)
    known |= {name: state.writes[name].values[name] for name in on_their_way}
    return among(known.keys() - values.keys() - state.hidden.keys(), known)


def waits_for_others(state: State, values: Settings, now_us: int, converges_us: int) -> bool:
    return any(
        now_us < from_us + converges_us for name, from_us in state.hidden.items() if name not in values
    )
