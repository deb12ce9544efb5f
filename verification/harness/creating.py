"""Creating an experiment that starts within seconds, on a machine that may stand still for longer.

Set up first, and then use `create_now`. The servers' own start can be up to a block away, or a minute, so the
other two are for long blocks and for experiments that must start at a given moment.
"""

import subprocess
import sys
import time
from collections.abc import Callable
from datetime import UTC, datetime

import msgspec
from msgspec.structs import replace

from switchback.cli.client import Client
from switchback.clock import SECOND_US
from switchback.errors import InputError
from switchback.schedule.experiment import Experiment
from switchback.schedule.files import parse_experiment

TOO_LATE = "is in the past, or less than"
_TRIES = 5


def create_now(text: str, client: Client | None = None) -> int:
    """From a file that says `start = "now"`. Return the servers' start, as a Unix second."""
    read, client = parse_experiment(text.encode(), "the file"), client or Client()
    assert read.starts_now
    client.post("/v1/experiments", {"experiment": msgspec.to_builtins(read.experiment) | {"start_us": None}})
    return int(client.get(f"/v1/experiments/{read.experiment.name}/schedule")["start_us"]) // SECOND_US


def create_soon(client: Client, experiment: Experiment, start_us: Callable[[], int]) -> Experiment:
    """Each try asks anew for the start. Return the experiment that the servers took."""
    for tries_left in reversed(range(_TRIES)):
        experiment = replace(experiment, start_us=start_us())
        try:
            client.post("/v1/experiments", {"experiment": experiment})
            break
        except InputError as error:
            if not (tries_left and TOO_LATE in str(error)):
                raise
    return experiment


def create_file_soon(text: Callable[..., str], lead_s: int) -> int:
    """The same by the command. `text` takes `start`, as a file gives it. Return that as a Unix second."""
    command = sys.executable, "-m", "switchback", "create", "-"
    for tries in range(1, _TRIES + 1):
        start_s = round(time.time()) + tries * lead_s  # The command itself may be that slow.
        file = text(start=datetime.fromtimestamp(start_s, UTC).isoformat())
        done = subprocess.run(command, input=file, capture_output=True, text=True)
        if TOO_LATE not in done.stderr:
            break
    if done.returncode:
        raise InputError(done.stderr)
    return start_s
