"""Launch a winner, advance it and hand it over: each gives the history to store, as in `changes`.

1. Only "Ship it" launches, and only on the history that this verdict was about.
2. A launch is a version. It begins at the horizon, or at the next pair that nodes can run whole if the
   experiment is over by then. It has as many blocks as an experiment may have.
3. Its stages have a tenth, half and all of the traffic, as nearly as whole clusters allow. Clusters that flip
   together share something, so they go in one stage.
4. Each later stage, and the handover, is earned: the stage before must have served its time, as the check on
   deaths counts that in the seals, and nothing may hold the launch. The clock alone moves nothing. An earned
   stage is a version, and begins at the horizon.
5. A handover is one more version, which ends the blocks at the horizon. From that moment grants give
   treatment's settings as control's too, so nothing that ends afterwards can bring the old value back.
6. No stage begins in a quiet time. But a launch leaves treatment on, as a deploy would, through later ones.
"""

from collections.abc import Mapping
from itertools import accumulate
from typing import NamedTuple

from msgspec.structs import replace

from switchback.errors import InputError
from switchback.schedule import quiet
from switchback.schedule.changes import admitted
from switchback.schedule.durations import UNITS_US, format_duration, format_instant, format_second
from switchback.schedule.experiment import Experiment
from switchback.schedule.grants import frozen
from switchback.schedule.groups import quietest_first
from switchback.schedule.holds import after_free
from switchback.schedule.launch import Launch, Reach, Served
from switchback.schedule.rules import MAX_BLOCKS, MAX_DURATION_US
from switchback.schedule.starts import soonest_start_us
from switchback.schedule.suspensions import Suspension, is_promising
from switchback.schedule.versions import ExperimentRecord

SHARES = 0.1, 0.5, 1.0
DEFAULT_STAGE_US = UNITS_US["d"]
"""Or a quarter of the time that the verdict rests on, if that is less."""
DEFAULT_GUARD_US = 7 * UNITS_US["d"]
"""Or four times that time. The check on deaths needs days to tell a leak from a bad deploy."""
SOON_US = UNITS_US["h"]
QUIET_AHEAD_US = 90 * UNITS_US["d"]
"""A launch knows its quiet times for this long."""


class ShipIt(NamedTuple):
    """A verdict that allows a launch."""

    record: ExperimentRecord
    """The history that it is about."""
    headline: str
    end_block: int


def check_launchable(record: ExperimentRecord, now_us: int) -> None:
    """All that can be said without its verdict."""
    name = record.name
    if record.can_resume or record.paused(now_us):
        raise InputError(f"{name} is paused. Run `switchback resume {name}` first.")
    if record.halted_us is not None:
        raise InputError(
            f"{name} was halted, which is final, so its nodes will never run its treatment again. "
            "Deploy the value yourself, or test it under a new name."
        )
    if record.repeated_from_us is not None:
        raise InputError(f"Fleet time has been set back since {name} ran, so it can have no more blocks.")
    if record.suspended(now_us):
        raise InputError(f"{name} is suspended. Launch it once the harm watch has let it go on.")


def launch(
    records: Mapping[str, ExperimentRecord],
    verdict: ShipIt,
    stage_us: int | None,
    now_us: int,
    author: str,
    guard_us: int | None = None,
) -> ExperimentRecord:
    stored = records[verdict.record.name]
    if stored.launch and stored.halted_us is None:
        return stored
    check_launchable(stored, now_us)
    _check_still_holds(verdict, stored)
    record, tested = frozen(stored, now_us), stored.experiment
    soonest = -((tested.start_us - soonest_start_us(tested, now_us)) // tested.block_us)
    first_block = max(record.horizon, soonest + soonest % 2)
    judged_us = verdict.end_block * tested.block_us
    stage_blocks = -(-(stage_us or min(DEFAULT_STAGE_US, judged_us // 4)) // tested.block_us)
    guard_blocks = -(-(guard_us or min(DEFAULT_GUARD_US, judged_us * 4)) // tested.block_us)
    first, *later = reaches_of(tested)
    blocks = min(MAX_BLOCKS, MAX_DURATION_US // tested.block_us) // 2 * 2
    if first_block + 1 + len(later) * stage_blocks + guard_blocks >= blocks:
        raise InputError(
            f"With blocks of {format_duration(tested.block_us)}, {stored.name} can have none after "
            f"{format_instant(tested.start_of(blocks))}, and the last stage would end later than that."
        )
    quiet_blocks = quiet.carried_on(tested, first_block, QUIET_AHEAD_US)
    if (treated := after_free(quiet_blocks, first_block + 1, 0)) >= blocks:
        raise InputError(f"{stored.name} has no block left outside its quiet times.")
    new = Launch(
        headline=verdict.headline,
        judged_blocks=verdict.end_block,
        tested_blocks=min(tested.blocks, first_block),
        first_block=first_block,
        stages=(first.from_block(treated),),
        later=tuple(later),
        stage_blocks=stage_blocks,
        guard_blocks=guard_blocks,
        created_us=now_us,
    )
    experiment = replace(tested, blocks=blocks, hold_us=0, launch=new, quiet_blocks=quiet_blocks)
    extended = replace(record, horizon=first_block).extended(experiment, now_us, author)
    return admitted(records, extended, now_us)[0]


def _check_still_holds(verdict: ShipIt, stored: ExperimentRecord) -> None:
    seen, name = verdict.record, stored.name
    if replace(seen, horizon=stored.horizon, grave_levels=stored.grave_levels) != stored:
        raise InputError(f"{name} changed while its verdict was worked out. Try again.")
    judged, latest = stored.version_at(verdict.end_block - 1).experiment, stored.experiment
    if judged.settings_key != latest.settings_key or not latest.weights.keys() <= judged.weights.keys():
        raise InputError(
            f"An edit has changed the arms or added clusters since the blocks that gave {name} its verdict. "
            "Wait for a verdict on what it says now."
        )


def reaches_of(experiment: Experiment) -> list[Reach]:
    traffic, members = zip(*quietest_first(experiment.groups, experiment.weights), strict=True)
    totals, clusters = list(accumulate(traffic)), list(accumulate(map(len, members)))
    shares = [total / totals[-1] for total in totals]
    wanted = SHARES[-1:] if experiment.coin == "fleet" else SHARES
    nearest = (min(range(len(shares)), key=lambda at: abs(shares[at] - share)) for share in wanted[:-1])
    return [Reach(clusters[last], shares[last]) for last in sorted({*nearest, len(shares) - 1})]


def held_by(record: ExperimentRecord, now_us: int) -> str:
    """Why a launch can neither advance nor be handed over, however long it has served. Empty if it can."""
    if record.launch is None or record.state(now_us) in ("halted", "finished"):
        return ""
    if record.served and record.served.trouble:
        return f"the check on deaths cannot read its seals ({record.served.trouble})"
    if record.paused(now_us) or record.suspended(now_us):
        return f"it is {'paused' if record.paused(now_us) else 'suspended'}, so some nodes run control"
    if one := _suspicion(record, record.launch):
        return f"the harm watch is still testing whether it does harm, since {one}"
    if record.served and record.served.doubt and record.served.blocks >= record.launch.guard_blocks:
        return f"more processes die than before it ({record.served.doubt})"
    if record.launch.later and record.experiment.is_quiet(frozen(record, now_us).horizon):
        return "a quiet time lasts"
    return ""


def _suspicion(record: ExperimentRecord, under_way: Launch) -> Suspension | None:
    """Any harm on trial. But a trial can last days, so a fleet that often has incidents always has one.

    There, the launch waits only for harm that was wide, that came soon, or that the watch believes in.
    """
    cleared = (each for each in record.suspensions if each.stage == "dismissed")
    has_incidents = sum(not (each.unreported or each.trip.lacks) for each in cleared) >= 2
    for one in (each for each in record.bearing_suspensions if each.from_us >= under_way.created_us):
        stands_out = one.harmed_us - one.treated_us <= SOON_US or is_promising(one.probe)
        if one.suspect or (one.stage == "on_trial" and (stands_out or not has_incidents)):
            return one
    return None


def advance(stored: ExperimentRecord, stages: int, served: Served, now_us: int) -> ExperimentRecord:
    """Given what was read when it had so many `stages`. The same object if nothing changes."""
    under_way, known = stored.launch, stored.served or Served()
    if under_way is None or len(under_way.stages) != stages or stored.state(now_us) != "running":
        return stored
    blocks = min(max(served.blocks, known.blocks), under_way.needed_blocks)
    served = Served(blocks, served.trouble and (known.trouble or served.trouble), served.doubt)
    record = stored if served == known else replace(stored, served=served)
    if not under_way.later or blocks < under_way.needed_blocks or held_by(record, now_us):
        return record
    if (ahead := frozen(record, now_us)).horizon == ahead.blocks:
        return record
    earned = under_way.later[0].from_block(ahead.horizon)
    new = replace(under_way, stages=(*under_way.stages, earned), later=under_way.later[1:])
    return replace(ahead, served=None).extended(replace(stored.experiment, launch=new), now_us, "switchback")


def hand_over(stored: ExperimentRecord, now_us: int, author: str) -> ExperimentRecord:
    name, experiment = stored.name, stored.experiment
    if (under_way := stored.launch) is None:
        raise InputError(f"{name} has not been launched. `switchback launch {name}` does that.")
    if under_way.handed_over_us is not None:
        return stored
    if stored.state(now_us) in ("halted", "finished"):
        raise InputError(
            f"The launch of {name} is over, and nodes run control. There is nothing to hand over."
        )
    if why := held_by(stored, now_us):
        raise InputError(f"{name} cannot be handed over yet: {why}. A handover would end both guards.")
    left = len(under_way.later) * under_way.stage_blocks + under_way.guard_blocks
    if (left := left - (stored.served or Served()).blocks) > 0:
        guard_us, left_us = under_way.guard_blocks * experiment.block_us, left * experiment.block_us
        from_us = max(now_us, experiment.start_of(under_way.stages[-1].first_block))
        raise InputError(
            f"A handover ends both guards, so {name} must first serve {format_duration(guard_us)} on all of "
            f"the traffic. It has {format_duration(left_us)} left to serve in all, so try again at about "
            f"{format_second(from_us + left_us)}."
        )
    record = frozen(stored, now_us)
    last = replace(experiment, blocks=record.horizon, launch=replace(under_way, handed_over_us=now_us))
    return record.extended(last, now_us, author)
