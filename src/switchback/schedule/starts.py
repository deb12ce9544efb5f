"""When an experiment with `start = "now"` starts."""

from blake3 import blake3

from switchback import timing
from switchback.clock import SECOND_US
from switchback.schedule.experiment import MINUTE_US, Experiment


def soonest_start_us(experiment: Experiment, now_us: int) -> int:
    """Some seeded seconds after its clusters have owners, so that experiments do not flip together."""
    toss = int.from_bytes(blake3(f"{experiment.seed} {experiment.name}".encode()).digest(8))
    seconds = toss % max(min(experiment.block_us, MINUTE_US) // SECOND_US, 1)
    return ((now_us + timing.FAILOVER_US) // SECOND_US + seconds) * SECOND_US
