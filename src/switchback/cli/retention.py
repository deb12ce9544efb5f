"""`retention`: how long raw measurements are kept."""

import click

from switchback.api.status import RetentionView
from switchback.cli.client import Client
from switchback.cli.output import json_option, print_json, say
from switchback.errors import InputError
from switchback.schedule.durations import UNITS_US, format_duration, format_instant, parse_duration_us


@click.command()
@click.argument("keep", metavar="[DURATION|off]", required=False)
@click.option("--force", is_flag=True, help="Allow a duration of less than a day.")
@click.option("--all", "limits_keep_raw", is_flag=True, help="Also cut short any longer `keep_raw`.")
@json_option
def retention(keep: str | None, force: bool, limits_keep_raw: bool, as_json: bool) -> None:
    """Delete raw measurements after DURATION, such as 30d. Seals are always kept.

    An experiment's own `keep_raw` holds in place of this. With no argument, show the setting.
    """
    if keep is None:
        view = Client().get("/v1/retention", type=RetentionView)
    else:
        keep_us = None if keep == "off" else parse_duration_us(keep)
        if keep_us is not None and keep_us < UNITS_US["d"] and not force:
            raise InputError(
                f"That would delete raw measurements for good after only {format_duration(keep_us)}. "
                "Add --force if you mean it, or use `off` to keep everything."
            )
        setting = {"keep_us": keep_us} | ({"limits_keep_raw": True} if limits_keep_raw else {})
        view = Client().post("/v1/retention", setting, type=RetentionView)
    if as_json:
        return print_json(view)
    if view.keep_us is None:
        say("Retention is off: raw measurements are kept.")
    else:
        say(f"Raw measurements are deleted after {format_duration(view.keep_us)}. Seals are kept.")
    if view.limits_keep_raw:
        say("That also holds for experiments with a longer `keep_raw`.")
    else:
        say("An experiment's own `keep_raw` holds in place of that.")
    if view.expired_before_us is not None:
        say(f"Those stored before {format_instant(view.expired_before_us)} have expired.")
    if view.problem:
        say(f"Nothing more can expire for now: {view.problem}")


COMMANDS = [retention]
