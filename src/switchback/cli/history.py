"""`history`: who did what."""

import click

from switchback.cli.client import Client, segment
from switchback.cli.output import json_option, print_json, print_table, say
from switchback.metadata.audit_trail import Event
from switchback.schedule.durations import format_second


@click.command()
@click.argument("name", required=False)
@json_option
def history(name: str | None, as_json: bool) -> None:
    """Show who did what, oldest first: to experiment NAME, or to the whole install."""
    path = "/v1/history" if name is None else f"/v1/experiments/{segment(name)}/history"
    events = Client().get(path, type=list[Event])
    if as_json:
        print_json(events)
    elif events:
        print_table(
            ("TIME", "WHO", "ACTION", "SUBJECT", "DETAIL"),
            ((format_second(e.at_us), e.by_name, e.action, e.subject, e.detail) for e in events),
        )
    else:
        say("Nothing has been done yet.")


COMMANDS = [history]
