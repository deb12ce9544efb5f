"""Faults on real processes under load.

    python -m verification.scenarios NAME|all [--size ci|full] [--json]
    python -m verification.scenarios watch EXPERIMENT FILE
    python -m verification.scenarios judge EXPERIMENT RECORD_DIR [FILE]

A scenario makes its own servers and fleet, under TMPDIR, and deletes them afterwards.
`watch` and `judge` are for the install that SWITCHBACK_CONFIG names.
"""

import argparse
import shutil
import signal
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

import msgspec

from switchback.errors import SwitchbackError
from verification.scenarios import outside
from verification.scenarios.findings import SIZES, Outcome, show
from verification.scenarios.play import SCENARIOS, run


def _run(name: str, size: str, logs: Path | None) -> Outcome:
    print(f"{name}: {SCENARIOS[name].__doc__}", file=sys.stderr)
    with tempfile.TemporaryDirectory(prefix="switchback-scenario-") as folder:
        try:
            return run(name, size, Path(folder))
        finally:
            for log in Path(folder).glob("install/servers/*/log") if logs else ():
                shutil.copy(log, f"{logs}/{name}-{log.parent.name}.log")


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        prog="python -m verification.scenarios",
        description=__doc__,
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    commands = parser.add_subparsers(dest="command", required=True, metavar="NAME")
    for name, text in {
        **{name: script.__doc__ for name, script in SCENARIOS.items()},
        "all": "Each in turn.",
    }.items():
        scenario = commands.add_parser(name, help=text)
        scenario.add_argument(
            "--size", choices=SIZES, default="ci", help="full: 3,000 nodes, 2 million a second"
        )
        scenario.add_argument("--logs", type=Path, metavar="DIR", help="keep the servers' logs here")
        scenario.add_argument("--json", action="store_true")
    watch = commands.add_parser(
        "watch", help="Poll `blocks` on every server until stopped, and append to FILE."
    )
    judge = commands.add_parser(
        "judge", help="Compare the seals with the files of `switchback fleet --record`."
    )
    for each in watch, judge:
        each.add_argument("experiment", metavar="EXPERIMENT")
    watch.add_argument("file", type=Path, metavar="FILE")
    judge.add_argument("records", type=Path, metavar="RECORD_DIR", help="searched with its subfolders")
    judge.add_argument("file", type=Path, metavar="FILE", nargs="?", help="what `watch` wrote")
    judge.add_argument("--wait", type=float, default=120, metavar="SECONDS", help="for the last seals")
    judge.add_argument("--allow-missing", action="store_true", help="seals may name missing nodes")
    judge.add_argument("--json", action="store_true")
    return parser


def _outcomes(options: argparse.Namespace) -> Iterator[Outcome]:
    if options.command == "judge":
        yield outside.verdict(
            options.experiment, options.records, options.file, options.wait, options.allow_missing
        )
        return
    if options.logs:
        options.logs.mkdir(parents=True, exist_ok=True)
    for name in SCENARIOS if options.command == "all" else [options.command]:
        yield _run(name, options.size, options.logs)


def main() -> None:
    options = _parser().parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    outcomes = []
    try:
        if options.command == "watch":
            outside.watch(options.experiment, options.file)
            return
        for outcome in _outcomes(options):
            outcomes.append(outcome)
            if not options.json:
                show(outcome)
    except (SwitchbackError, OSError) as error:
        sys.exit(str(error))
    except KeyboardInterrupt:
        sys.exit(130)
    if options.json:
        print(msgspec.json.encode(outcomes).decode())
    sys.exit(not all(outcome.ok for outcome in outcomes))


if __name__ == "__main__":
    main()
