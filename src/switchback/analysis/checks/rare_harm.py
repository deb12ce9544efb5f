"""Harm that a run has not had the chance to show, however clear its gain.

Unless `settles_within` gives the user's word, nothing favours shipping until all of these hold:

1. The run has lasted 11 days, without its pauses and suspensions. Treatment has then run for about seven, in
   which harm that comes once in two, like a stall, has come in 97% of runs.
2. Treatment really ran for most of the longest hold, and for long enough at a stretch to show a leak.
3. The whole fleet was held on treatment. Two halves on opposite arms cancel harm through anything shared.
"""

from switchback.analysis.estimates.long_run_effect import LongRunEffect
from switchback.analysis.estimates.shapes import LATE_HORIZONS
from switchback.analysis.inputs.table import ASSUMED_BLOCK_US, Floats, Table, ratio
from switchback.analysis.report import Check
from switchback.schedule.assignment import SHORTEST_RUN_US
from switchback.schedule.durations import format_duration
from switchback.wire.stamp import Arm

WAIT_US = SHORTEST_RUN_US
MOST_OF_A_HOLD = 0.75
_WORD = "If you know that no harm comes late, say how soon the change settles with `settles_within`."


def _left_us(table: Table, shares: Floats | None = None) -> int:
    """0 if the user vouches that nothing comes late. `shares` are the clusters'."""
    if table.settles_within_us is not None:
        return 0
    lost = 0 if table.suspended is None or shares is None else int(shares @ table.suspended.sum(axis=1))
    return max(WAIT_US - (2 * table.pairs - lost) * (table.block_us or ASSUMED_BLOCK_US), 0)


def pairs_to_wait(table: Table) -> int:
    """For a run that goes on: until day 11."""
    return -(-_left_us(table) // (2 * (table.block_us or ASSUMED_BLOCK_US)))


def check_rare_harm(table: Table, launch: LongRunEffect) -> Check | None:
    """None if those rules hold."""
    if table.settles_within_us is not None:
        return None
    if table.schedule.sides is not None:
        finding = (
            'Under `coin = "matched"` the whole fleet is never on treatment, so harm through anything that '
            "the clusters share would not show."
        )
        step = "Run a new experiment with the default `coin`, or give your word with `settles_within`."
        return Check("halves", "suspect", finding, step)
    shares = ratio(launch.fleet.counts.sum(axis=1), launch.fleet.requests.sum())
    if left_us := _left_us(table, shares):
        finding = (
            "Harm that comes once in days is in no data until it has come. So a verdict for shipping needs "
            f"{format_duration(WAIT_US)}, which is {format_duration(left_us)} more."
        )
        room_us = 2 * ((table.planned_pairs or 0) - table.pairs) * launch.block_us
        step = f"Run a new experiment of 14 days. {_WORD}"
        if table.running:
            step = "Let the experiment run." if room_us >= left_us else "Lengthen its `duration` to 14 days."
        return Check("rare_harm", "suspect", finding, step)
    return _check_longest_hold(table, launch, shares)


def _check_longest_hold(table: Table, launch: LongRunEffect, shares: Floats) -> Check | None:
    if table.suspended is None or table.longest_hold_left_us or not (rounds := table.schedule.rounds):
        return None
    treated = table.schedule.arms == Arm.TREATMENT
    planned, ran = (
        max(float(shares @ each[:, one.blocks].sum(axis=1)) for one in rounds)
        for each in (treated, treated & ~table.suspended)
    )
    stay = launch.fleet.longest_stay
    needed = min(LATE_HORIZONS * launch.horizon, MOST_OF_A_HOLD * planned)
    if ran == planned or (ran >= MOST_OF_A_HOLD * planned and stay >= needed):
        return None
    planned_time, ran_time, stay_time = (
        format_duration(round(each) * launch.block_us) for each in (planned, ran, stay)
    )
    finding = (
        f"The longest hold was to run treatment for {planned_time}. Pauses or suspensions left {ran_time} of "
        f"that, and no more than {stay_time} at a stretch, so a slow leak would not have shown."
    )
    step = "Run until the next longest hold has ended with no pause, or run a new experiment."
    return Check("broken_hold", "suspect", finding, step)
