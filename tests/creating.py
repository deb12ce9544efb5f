"""Creating an experiment that starts within seconds, on a machine that may stand still for longer."""

import time

from msgspec.structs import replace

from switchback.cli.client import Client
from switchback.errors import InputError
from switchback.schedule.experiment import Experiment

TOO_LATE = "is in the past, or less than"
_TRIES = 5


def created(experiment: Experiment, lead_us: int) -> Experiment:
    """It starts that long after the try that the servers take."""
    for tries_left in reversed(range(_TRIES)):
        experiment = replace(experiment, start_us=time.time_ns() // 1000 + lead_us)
        try:
            Client().post("/v1/experiments", {"experiment": experiment})
            break
        except InputError as error:
            if not (tries_left and TOO_LATE in str(error)):
                raise
    return experiment
