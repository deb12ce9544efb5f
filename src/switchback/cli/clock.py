"""`clock`: how far fleet time is from the servers' wall clocks."""

import click

from switchback.api.status import JUMP_US, Clocks
from switchback.cli.client import Client
from switchback.cli.output import json_option, print_json, say
from switchback.clock import SECOND_US
from switchback.schedule.durations import format_duration, format_instant


@click.command()
@click.option("--accept", is_flag=True, help="Jump to the wall clocks. Blocks that this skips seal empty.")
@json_option
def clock(accept: bool, as_json: bool) -> None:
    """Compare fleet time with the servers' wall clocks.

    Fleet time does not jump to them by itself, in case they are wrong.
    """
    jump = Client().post("/v1/clock", {}, type=Clocks) if accept else Client().get("/v1/clock", type=Clocks)
    if as_json:
        return print_json(jump)
    say(f"Fleet time is {format_instant(jump.from_us // SECOND_US * SECOND_US)}.")
    for name, ahead_us in sorted(jump.strays_us.items()):
        say(f"The wall clock of {name} is {_apart(ahead_us)} most servers'. Check its NTP.")
    most = "The other servers' wall clocks" if jump.strays_us else "The servers' wall clocks"
    if abs(jump.by_us) <= JUMP_US:
        return say(f"{most} agree with fleet time.")
    say(f"{most} are {_apart(jump.by_us)} fleet time.")
    if accept:
        say("It will jump to them within a few seconds.")
    else:
        say("If they are wrong, set them. If not, add --accept.")


def _apart(ahead_us: int) -> str:
    distance = format_duration(round(abs(ahead_us) / SECOND_US) * SECOND_US)
    return f"{distance} {'ahead of' if ahead_us > 0 else 'behind'}"


COMMANDS = [clock]
