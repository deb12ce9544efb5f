"""`launch`: ramp a winner up under its own name, and hand it over."""

import sys
import time

import click

from switchback.api.launches import Launched, LaunchRequest
from switchback.cli.client import Client, segment
from switchback.cli.options import read_duration_us
from switchback.cli.output import clean, json_option, note, print_json, say
from switchback.errors import InputError
from switchback.schedule.durations import format_duration
from switchback.schedule.rules import MAX_DURATION_US
from switchback.wording import states
from switchback.wording.format import listed

PATIENCE_S, POLL_S = 30, 0.5


@click.command()
@click.argument("name")
@click.option(
    "--stage",
    "stage_us",
    metavar="TIME",
    callback=read_duration_us,
    help="How long a tenth has it, and then half. A day, or a quarter of a short experiment.",
)
@click.option(
    "--guard-for",
    "guard_us",
    metavar="TIME",
    callback=read_duration_us,
    help="How long all must have it before a handover. A week, or four times a short experiment.",
)
@click.option(
    "--hand-over", is_flag=True, help="The value is your default now. Leave it, and end the launch."
)
@json_option
def launch(name: str, stage_us: int | None, guard_us: int | None, hand_over: bool, as_json: bool) -> None:
    """After "Ship it", put a tenth, half and then all of the traffic on treatment, and leave it on.

    The harm watch and a check on deaths can take it back, and so can `halt`. The verdict does not change.
    """
    for option, given_us in ("--stage", stage_us), ("--guard-for", guard_us):
        if given_us is not None and (hand_over or not 0 < given_us <= MAX_DURATION_US):
            limit = f"more than 0, and at most {format_duration(MAX_DURATION_US)}"
            raise InputError(f"--hand-over takes no {option}." if hand_over else f"{option} must be {limit}.")
    path = f"/v1/experiments/{segment(name)}"
    if hand_over:
        answer = _handed_over(f"{path}/hand-over")
    else:
        answer = Client().post(f"{path}/launch", LaunchRequest(stage_us, guard_us), type=Launched)
    if as_json:
        print_json(answer)
    elif not (answer.unreleased or answer.restored):
        say("\n".join(map(clean, _told(answer, hand_over))))
    if answer.unreleased:
        note(
            f"The agents of {clean(listed(answer.unreleased))} have not let go yet, and may still restore "
            "control. The handover is recorded. See that they are connected, and run this again."
        )
    if answer.restored:
        note(
            f"The agents of {clean(listed(answer.restored))} stopped before they had let go, and restored "
            "control. The handover is recorded, so set the value there yourself."
        )
    if answer.unreleased or answer.restored:
        sys.exit(1)


def _handed_over(path: str) -> Launched:
    client, until = Client(), time.monotonic() + PATIENCE_S
    first = last = client.post(path, {}, type=Launched)
    while last.unreleased and time.monotonic() < until:
        time.sleep(POLL_S)
        last = client.post(path, {}, type=Launched)
    return Launched(last.summary, first.changed, last.unreleased, last.restored)


def _told(answer: Launched, hand_over: bool) -> list[str]:
    summary = answer.summary
    lines = [f"{summary.name}: {states.standing(summary, states.phase_of(summary, True))}"]
    if hand_over:
        return lines
    if not answer.changed:
        return [*lines, "It had been launched already, so nothing has changed."]
    assert summary.launch
    if len(summary.launch.stages) == 1 and not summary.launch.later:
        why = "It has one cluster" if summary.clusters == 1 else "Its clusters flip together"
        lines.append(f"{why}, so the traffic cannot be split, and all of it goes at once.")
    if answer.unguarded:
        lines.append(
            f"Nothing guards {listed(answer.unguarded)} from now on, since a query answers too late. "
            "Watch that yourself, and check it before the handover."
        )
    return [
        *lines,
        f"The harm watch and a check on deaths can take it back. So can `switchback halt {summary.name}`.",
        "Until the handover, control comes back wherever a lease runs out or an agent stops.",
        "Once it has served its time and the value is your default, run "
        f"`switchback launch {summary.name} --hand-over`.",
    ]


COMMANDS = [launch]
