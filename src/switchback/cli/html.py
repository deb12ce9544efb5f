"""The report as one file, for `results --html` and the demo."""

from pathlib import Path

from switchback.api.overview import Overview
from switchback.cli.client import Client, segment
from switchback.errors import InputError
from switchback.web.render import report


def read_overview(client: Client, name: str) -> Overview:
    return client.get(f"/v1/experiments/{segment(name)}/overview", type=Overview)


def write_report(view: Overview, path: Path) -> None:
    try:
        path.write_text(report(view), "utf-8")
    except OSError as error:
        raise InputError(f"Cannot write {path}: {error.strerror}. Give --html another path.") from error
