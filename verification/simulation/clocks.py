"""True time, and machines' clocks that miss it."""

from switchback.clock import SECOND_US
from verification.simulation.loop import loop_us

EPOCH_US = 1_800_000_000 * SECOND_US


def true_us() -> int:
    return EPOCH_US + loop_us()


class SimulatedClock:
    def __init__(self, wall_error_us: int = 0, drift_ppm: int = 0, booted_us: int = 1000 * SECOND_US) -> None:
        self.wall_error_us = wall_error_us
        self.drift_ppm = drift_ppm
        self.booted_us = booted_us

    def hold_back(self, span_us: int) -> None:
        """Both clocks have stood still for this long."""
        self.booted_us -= span_us
        self.wall_error_us -= span_us

    def slew(self, by_ppm: int) -> None:
        """Change the monotonic clock's rate from now on."""
        before_us = self.monotonic_us()
        self.drift_ppm += by_ppm
        self.booted_us += before_us - self.monotonic_us()

    def monotonic_us(self) -> int:
        now_us = loop_us()
        return self.booted_us + now_us + now_us * self.drift_ppm // 1_000_000

    def wall_us(self) -> int:
        return true_us() + self.wall_error_us

    def boot(self) -> str:
        return str(self.booted_us)
