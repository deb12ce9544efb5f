"""Records one part and judges it, as the first process of a sandbox."""

import logging
import os
import sys
from pathlib import Path
from typing import Any

from verification.harness import sandbox

from .cache import Cache
from .callers import Callers
from .candidates import Candidates
from .churn import Churn
from .clocks_behind import ClocksBehind
from .diary import Diary
from .endings import Endings
from .full_disk import FullDisk
from .long_blocks import LongBlocks
from .losing_arm import LosingArm, PlainLoss
from .loss import Loss
from .node_clocks import NodeClocks
from .odd_sources import OddSources
from .outages import Outages
from .own_disk import OwnDisk
from .pauses import Pauses
from .plan import STARTS
from .reader_faults import ReaderFaults
from .rebuild import Rebuild
from .regions import Homes, Regions
from .relays import Relays
from .report import report
from .run import run
from .sources import Sources
from .split import Split
from .storing import Storing
from .suspension import Suspension
from .upgrade import Upgrade
from .wholeness import Wholeness
from .workers import Workers
from .zones import Zones

STAGES = {
    "churn": Churn,
    "outages": Outages,
    "full-disk": FullDisk,
    "node-clocks": NodeClocks,
    "long-blocks": LongBlocks,
    "split": Split,
    "storing": Storing,
    "workers": Workers,
    "suspension": Suspension,
    "sources": Sources,
    "odd-sources": OddSources,
    "cache": Cache,
    "readers": ReaderFaults,
    "own-disk": OwnDisk,
    "callers": Callers,
    "endings": Endings,
    "clocks-behind": ClocksBehind,
    "losing-arm": LosingArm,
    "plain-loss": PlainLoss,
    "wholeness": Wholeness,
    "rebuild": Rebuild,
    "pauses": Pauses,
    "zones": Zones,
    "regions": Regions,
    "homes": Homes,
}


def play(
    folder: Path,
    part: str,
    seed: int,
    count: int,
    seconds: int,
    rate: int,
    starts: int = STARTS,
    old: str = "",
) -> bool:
    logging.getLogger("switchback").setLevel(logging.ERROR)  # Its own nodes are refused on purpose.
    if count > 3 or (seed + count // 3) % 2:  # So that each seed has a worker in one of the two installs.
        os.environ["SWITCHBACK_PROCESSES"] = "2"
    Diary(folder).note("part", name=part)
    if part == "faults":
        run(folder, seed, seconds, count, rate)
    elif part == "loss":
        Loss(folder, seed, count).run()
    elif part == "relays":
        Relays(folder, seed, count, starts).run()
    elif part == "candidates":
        Candidates(folder, seed, count, starts=0).run()
    elif part == "upgrade":
        old_format, _, python = old.partition("=")
        Upgrade(folder, seed, count, Path(python), int(old_format)).run()
    else:
        STAGES[part](folder, seed, count).run()
    return report(folder)


if __name__ == "__main__":
    sandbox.set_up()
    numbers: list[Any] = list(map(int, sys.argv[3:8]))
    sys.exit(not play(Path(sys.argv[1]), sys.argv[2], *numbers, *sys.argv[8:]))
