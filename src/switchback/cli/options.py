"""The options and arguments that several commands share."""

from datetime import datetime
from pathlib import Path

import click

from switchback.errors import InputError
from switchback.schedule.durations import instant_us, parse_duration_us

BLOCK = click.IntRange(0, 10**14)
FOLDER = click.Path(file_okay=False, path_type=Path)

install_folder = click.argument("folder", metavar="DIR", type=FOLDER)
clusters_option = click.option(
    "--cluster", "clusters", multiple=True, help="Only this cluster. May be repeated."
)


def read_duration_us(_context: click.Context, _option: click.Parameter, text: str | None) -> int | None:
    """An option's callback."""
    try:
        return None if text is None else parse_duration_us(text)
    except InputError as error:
        raise click.BadParameter(str(error)) from error


def read_instant_us(option: str, text: str) -> int:
    try:
        moment = datetime.fromisoformat(text.strip().upper())
    except ValueError:
        moment = None
    if moment is None or moment.tzinfo is None:
        raise InputError(
            f"{option} must be a date and time with a UTC offset, such as 2027-02-03T14:00Z, "
            f"not {text[:40]!r}."
        )
    return instant_us(moment)
