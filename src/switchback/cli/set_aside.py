"""`set-aside`: leave the hours of an unrelated incident out of an experiment's analysis."""

import click

from switchback.cli.client import Client, segment
from switchback.cli.options import read_instant_us
from switchback.cli.output import clean, json_option, print_json, say
from switchback.schedule.changes import SetAsideChange
from switchback.schedule.durations import format_instant


@click.command("set-aside")
@click.argument("name")
@click.option("--from", "start", required=True, metavar="TIME", help="Such as 2027-02-03T14:00Z.")
@click.option("--to", "end", required=True, metavar="TIME", help="When the incident was over.")
@click.option("--reason", required=True, help="What happened, for whoever reads the result.")
@json_option
def set_aside(name: str, start: str, end: str, reason: str, as_json: bool) -> None:
    """Set aside the hours of an unrelated incident: whole pairs of blocks, in all clusters.

    This cannot be undone. It changes no seal, and the result shows the answer both with and without them.
    """
    body = {
        "from_us": read_instant_us("--from", start),
        "to_us": read_instant_us("--to", end),
        "reason": reason,
    }
    change = Client().post(f"/v1/experiments/{segment(name)}/set-aside", body, type=SetAsideChange)
    if as_json:
        print_json(change)
        return
    say(
        f"Blocks {change.first_block:,} to {change.last_block:,} of {clean(name)} are set aside, from "
        f"{format_instant(change.from_us)} to {format_instant(change.to_us)}. "
        f"`switchback results {clean(name)}` shows both answers."
    )


COMMANDS = [set_aside]
