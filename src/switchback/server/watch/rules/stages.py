"""The stages of a suspension, and every way from one to another.

    unreported   Treatment is off because all reports stopped. They may only be late.
    withdrawn    Treatment is off, and the harm goes on.
    resting      The harm has gone. Treatment stays off until a random instant.
    interrupted  Harm came in the rest. If it was as bad, or outlasts that instant, a new one is drawn.
    on_trial     Treatment is back, and we wait to see whether the harm is.
    returned     It was. The next suspension carries the test on.
    dismissed    Nothing is left against treatment.
    proven       The experiment halts.

Only `waited_out` resumes treatment into harm, and never into severe harm, nor while no cluster reports.
Silence clears nothing: a harm whose worst cluster has fallen silent stays on trial until it has been seen not
to return. A suspension for what the watch lacks (`Trip.lacks`) is never proven.
"""

from typing import Literal

from msgspec.structs import replace

from switchback.schedule.suspensions import Stage, Suspension

Event = Literal[
    "backlog_came",
    "no_backlog_came",
    "silence_recurred",
    "witness_silent",
    "harm_ended",
    "harm_without_treatment",
    "harm_with_treatment",
    "rest_ended",
    "waited_out",
    "outlasted",
    "neighbour_blamed",
    "no_longer_watched",
    "control_seen",
    "odds_reached",
    "broken_from_the_start",
]

TRANSITIONS: dict[Stage, dict[Event, Stage]] = {
    "unreported": {
        "backlog_came": "dismissed",
        "no_backlog_came": "withdrawn",
        "silence_recurred": "withdrawn",
        "waited_out": "dismissed",
        "no_longer_watched": "dismissed",
    },
    "withdrawn": {
        "witness_silent": "on_trial",
        "harm_ended": "resting",
        "control_seen": "dismissed",
        "odds_reached": "proven",
        "broken_from_the_start": "proven",
        "waited_out": "dismissed",
        "no_longer_watched": "dismissed",
    },
    "resting": {
        "rest_ended": "on_trial",
        "harm_without_treatment": "interrupted",
        "no_longer_watched": "dismissed",
    },
    "interrupted": {
        "witness_silent": "on_trial",
        "neighbour_blamed": "dismissed",
        "harm_ended": "resting",
        "waited_out": "dismissed",
        "no_longer_watched": "dismissed",
    },
    "on_trial": {
        "harm_with_treatment": "returned",
        "harm_without_treatment": "dismissed",
        "outlasted": "dismissed",
        "no_longer_watched": "dismissed",
        "neighbour_blamed": "dismissed",
    },
    "returned": {},
    "dismissed": {},
    "proven": {},
}
RESUMING: tuple[Event, ...] = "waited_out", "witness_silent", "rest_ended"
"""Those that bring treatment back because time has passed."""
_WITHOUT_TREATMENT = "unreported", "withdrawn", "resting", "interrupted", "proven"


def stage_of(one: Suspension) -> Stage:
    if one.stage == "withdrawn" and one.until_us is not None:  # A server of 0.7.0 or earlier wrote it.
        return "on_trial" if one.suspect else "dismissed"
    return one.stage


def moved(one: Suspension, event: Event, now_us: int) -> Suspension:
    stage = TRANSITIONS[stage_of(one)][event]
    return replace(
        one,
        stage=stage,
        until_us=None if stage in _WITHOUT_TREATMENT else one.until_us or now_us,
        suspect=one.suspect and stage not in ("returned", "dismissed"),
    )
