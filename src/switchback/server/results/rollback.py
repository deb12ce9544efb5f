"""What an operator must do once nodes have shown that all servers came back from older disks."""

from collections.abc import Iterator

from switchback.api.status import Concern
from switchback.clock import SECOND_US
from switchback.schedule.durations import format_second
from switchback.server.catalog.catalog import ROLLED_BACK, Catalog

TOLD_FOR_US = 7 * 24 * 3600 * SECOND_US


def of_rollback(catalog: Catalog) -> Iterator[Concern]:
    at_us = catalog.rollback.at_us
    if at_us and (now := catalog.now()) and now.low_us < at_us + TOLD_FOR_US:
        yield Concern(
            "install",
            f"At {format_second(at_us)} a node showed that {ROLLED_BACK}. All that followed those disks is "
            "lost, so every experiment was halted, and its unsealed blocks are lost. A node that has not "
            "reconnected may run treatment for one lease more. Check that `switchback credentials list` has "
            "every revocation, and keep the last backup, which may be newer.",
        )
