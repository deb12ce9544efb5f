"""python -m verification.promise_check --seed N --seconds S"""

import argparse
import shutil
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from switchback.errors import SwitchbackError
from verification.harness import sandbox

from .plan import STARTS
from .report import PARTS, report

ON_NINE = ("zones", "regions", "homes")


def run_one(args: argparse.Namespace, part: str, count: int, old: str) -> bool:
    folder = Path(tempfile.mkdtemp(prefix=f"promise-check-{args.seed}-{part}-{count}-"))
    done = sandbox.run(
        f"{__package__}.play", folder, part, args.seed, count, args.seconds, args.rate, args.starts, old
    )
    print(f"{part} on {count} {old}, recorded in {folder}\n{done.stdout}", flush=True)
    if not done.returncode and not args.keep:
        shutil.rmtree(folder)
    return not done.returncode


def main() -> int:
    parser = argparse.ArgumentParser(prog="promise_check", description="Checks the promises under faults.")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--servers", type=int, nargs="+", choices=(1, 3), default=[3, 1])
    parser.add_argument("--parts", nargs="+", choices=PARTS, default=list(PARTS))
    parser.add_argument("--jobs", type=int, default=6, help="runs side by side")
    parser.add_argument("--seconds", type=int, default=120, help="of load in the part faults, at least 60")
    parser.add_argument("--rate", type=int, default=1600, help="requests a second in each of its processes")
    parser.add_argument(
        "--starts", type=int, default=STARTS, help="of processes a second, in the part relays"
    )
    parser.add_argument(
        "--old",
        nargs="+",
        default=[],
        metavar="FORMAT=PYTHON",
        help="for the part upgrade: an earlier release's format, and the full path of a Python that has it",
    )
    parser.add_argument("--judge", type=Path, help="only judge the record that an earlier run left here")
    parser.add_argument("--keep", action="store_true", help="keep the record even if all is well")
    args = parser.parse_args()
    if args.seconds < 60:
        parser.error("--seconds must be at least 60")
    if args.starts < 40:
        parser.error("--starts must be at least 40")
    if args.judge:
        return 0 if report(args.judge) else 1
    runs = [
        (part, count, old)
        for part in args.parts
        for old in (args.old if part == "upgrade" else [""])
        for count in ([9] if part in ON_NINE else args.servers)
    ]
    if not runs:
        parser.error("the part upgrade needs --old")
    with ThreadPoolExecutor(args.jobs) as pool:
        outcomes = list(pool.map(lambda each: run_one(args, *each), runs))
    for passed, (part, count, old) in zip(outcomes, runs, strict=True):
        print("passed" if passed else "FAILED", part, "on", count, old)
    return 0 if all(outcomes) else 1


if __name__ == "__main__":
    try:
        sys.exit(main())
    except SwitchbackError as error:
        sys.exit(str(error))
