"""`clock`: how far fleet time is from the servers' wall clocks."""

import click

from switchback.api.status import JUMP_US, Jump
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
    jump = Client().post("/v1/clock", {}, type=Jump) if accept else Client().get("/v1/clock", type=Jump)
    if as_json:
        return print_json(jump)
    say(f"Fleet time is {format_instant(jump.from_us // SECOND_US * SECOND_US)}.")
    if abs(jump.by_us) <= JUMP_US:
        return say("The servers' wall clocks agree with it.")
    apart = format_duration(round(abs(jump.by_us) / SECOND_US) * SECOND_US)
    say(f"The servers' wall clocks are {apart} {'ahead of' if jump.by_us > 0 else 'behind'} it.")
    if accept:
        say("It will jump to them within a few seconds.")
    else:
        say("If they are wrong, set them. If not, add --accept.")


COMMANDS = [clock]
