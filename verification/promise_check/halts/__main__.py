"""python -m verification.promise_check.halts --seed N"""

import argparse
import shutil
import sys
import tempfile
from itertools import cycle, islice
from pathlib import Path

from switchback.errors import SwitchbackError
from verification.harness import sandbox

from .judge import report
from .play import CASES


def main() -> int:
    parser = argparse.ArgumentParser(prog="halts", description="Checks halts and arms under faults.")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--halts", type=int, default=200)
    parser.add_argument("--servers", type=int, choices=(1, 3), default=3)
    parser.add_argument("--jobs", type=int, default=16, help="trials side by side, up to 100")
    parser.add_argument("--only", nargs="+", default=[""], metavar="WORD", help="such as valkey/ or /deaf")
    parser.add_argument("--judge", type=Path, help="only judge the record that an earlier run left here")
    parser.add_argument("--keep", action="store_true", help="keep the record even if all is well")
    args = parser.parse_args()
    if args.judge:
        return not report(args.judge)
    if not 1 <= args.jobs <= 100:
        parser.error("--jobs must be from 1 to 100")
    if not (cases := [case for case in CASES if any(word in case for word in args.only)]):
        parser.error(f"--only matches none of {', '.join(CASES)}")
    folder = Path(tempfile.mkdtemp(prefix=f"halts-{args.seed}-"))
    print(f"Recording in {folder}", flush=True)
    chosen = islice(cycle(cases), args.halts)
    done = sandbox.run(f"{__package__}.play", folder, args.seed, args.servers, args.jobs, *chosen)
    passed = report(folder) and not done.returncode
    if passed and not args.keep:
        shutil.rmtree(folder)
    return not passed


if __name__ == "__main__":
    try:
        sys.exit(main())
    except SwitchbackError as error:
        sys.exit(str(error))
