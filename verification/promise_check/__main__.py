"""python -m verification.promise_check --seed N --seconds S"""

import argparse
import logging
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from itertools import product
from pathlib import Path

from .churn import Churn
from .diary import Diary
from .full_disk import FullDisk
from .loss import Loss
from .network import enter_namespace
from .outages import Outages
from .report import PARTS, report
from .run import run


def run_one(args: argparse.Namespace, part: str, count: int) -> bool:
    enter_namespace()
    logging.getLogger("switchback").setLevel(logging.ERROR)  # Its own nodes are refused on purpose.
    folder = Path(tempfile.mkdtemp(prefix=f"promise-check-{args.seed}-{part}-{count}-"))
    print(f"Recording {part} on {count} in {folder}", flush=True)
    Diary(folder).note("part", name=part)
    if part == "faults":
        run(folder, args.seed, args.seconds, count, args.rate)
    elif part == "loss":
        Loss(folder, args.seed, count).run()
    else:
        {"churn": Churn, "outages": Outages, "full-disk": FullDisk}[part](folder, args.seed, count).run()
    if (passed := report(folder)) and not args.keep:
        shutil.rmtree(folder)
    return passed


def run_apart(part: str, count: int) -> bool:
    """In a process of its own, and so in namespaces of its own. The last of a repeated option counts."""
    command = [
        sys.executable,
        "-m",
        "verification.promise_check",
        *sys.argv[1:],
        "--parts",
        part,
        "--servers",
        str(count),
    ]
    done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    print(done.stdout, flush=True)
    return done.returncode == 0


def main() -> int:
    parser = argparse.ArgumentParser(prog="promise_check", description="Checks the promises under faults.")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--servers", type=int, nargs="+", choices=(1, 3), default=[3, 1])
    parser.add_argument("--parts", nargs="+", choices=PARTS, default=list(PARTS))
    parser.add_argument("--jobs", type=int, default=3, help="runs side by side; allow three cores for each")
    parser.add_argument("--seconds", type=int, default=120, help="of load in the part faults, at least 60")
    parser.add_argument("--rate", type=int, default=1600, help="requests a second in each of its processes")
    parser.add_argument("--judge", type=Path, help="only judge the record that an earlier run left here")
    parser.add_argument("--keep", action="store_true", help="keep the record even if all is well")
    args = parser.parse_args()
    if args.seconds < 60:
        parser.error("--seconds must be at least 60")
    if args.judge:
        return 0 if report(args.judge) else 1
    runs = list(product(args.parts, args.servers))
    if len(runs) == 1:
        return 0 if run_one(args, *runs[0]) else 1
    with ThreadPoolExecutor(args.jobs) as pool:
        outcomes = list(pool.map(lambda each: run_apart(*each), runs))
    for passed, (part, count) in zip(outcomes, runs, strict=True):
        print("passed" if passed else "FAILED", part, "on", count)
    return 0 if all(outcomes) else 1


if __name__ == "__main__":
    sys.exit(main())
