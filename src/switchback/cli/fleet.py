"""`switchback fleet`: load from a stand-in fleet."""

import contextlib
import signal
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import Any

import click

from switchback.cli.client import Client
from switchback.cli.options import FOLDER, read_duration_us
from switchback.cli.output import json_option, note, print_json, print_table, say
from switchback.clock import SECOND_US
from switchback.config import ClientConfig, load_config
from switchback.errors import InputError, SwitchbackError
from switchback.fleet.report import FleetReport, rows, write_rows
from switchback.fleet.spec import FleetSpec, expand_addresses
from switchback.fleet.supervisor import Fleet, Progress
from switchback.schedule.versions import ExperimentRecord

PROGRESS_EVERY_S = 5
STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM)
SIDES = ("before", "inside", "after", "unsure")


def read_histories(config: ClientConfig) -> list[ExperimentRecord]:
    """Every experiment, for `Fleet` to account for. None of them if the configuration is only a node's."""
    if not (config.reader_token or config.admin_token):
        return []
    return Client(config).get("/v1/histories", type=list[ExperimentRecord])


@contextlib.contextmanager
def on_interrupt(action: Callable[[], None]) -> Iterator[None]:
    """The first Ctrl-C or SIGTERM calls `action`. A second one raises KeyboardInterrupt."""

    def handle(*_: object) -> None:
        for number in STOP_SIGNALS:
            signal.signal(number, signal.default_int_handler)
        action()

    before = {number: signal.signal(number, handle) for number in STOP_SIGNALS}
    try:
        yield
    finally:
        for number, handler in before.items():
            signal.signal(number, handler)


def _seconds(context: click.Context, option: click.Parameter, text: str | None) -> float | None:
    duration_us = read_duration_us(context, option, text)
    return None if duration_us is None else duration_us / SECOND_US


def _addresses(_: click.Context, __: click.Parameter, text: str | None) -> tuple[str, ...]:
    return expand_addresses(text or "")


def _share(_: click.Context, option: click.Parameter, text: str | None) -> float | None:
    if text is None:
        return None
    try:
        return float(text.removesuffix("%")) / (100 if text.endswith("%") else 1)
    except ValueError:
        raise InputError(f"--{option.name} takes a share, such as 5% or 0.05, not {text!r}.") from None


_duration = partial(click.option, metavar="TIME", callback=_seconds)


@click.command()
@click.option("--clusters", type=int, help="Default: 4.")
@click.option("--nodes", type=int, help="App nodes at the given rate. Default: 40.")
@click.option("--rate", type=float, help="Requests a second, as the day's mean. Default: 20000.")
@_duration("--duration", "duration_s", help="Default: 60s.")
@click.option("--seed", type=int, help="Of the traffic. Default: 0.")
@_duration("--day", "day_s", help="The length of the daily cycle. Default: 24h.")
@_duration("--autoscale", "autoscale_s", help="How far back the autoscaler looks; 0 is off. Default: 10s.")
@_duration(
    "--database-autoscale", "database_autoscale_s", help="The same for the shared database. Default: 0."
)
@click.option("--deploys", type=int, help="Replace every app node this many times. Default: three a day.")
@click.option(
    "--vanish", metavar="SHARE", callback=_share, help="Of machines, with their disks. Default: 5% a day."
)
@click.option("--steady", is_flag=True, help="No deploys, no lost machines, and scale-in waits for answers.")
@click.option("--cache-keys", type=int, help="What each cache node holds. Default: 5000.")
@click.option("--processes", type=int, help="Default: one for each 100,000 requests a second.")
@click.option("--one-each", is_flag=True, help="Give every node a process of its own.")
@click.option(
    "--machines",
    metavar="HOST:PORT,...",
    callback=_addresses,
    help="Split the fleet over these. 'app-{0..99}:7400' is a range.",
)
@click.option("--index", type=int, help="This machine's place in --machines, from 0.")
@_duration("--clock-spread", "clock_spread_s", help="Spread the nodes' wall clocks over this span.")
@_duration("--clock-step", "clock_step_s", help="Make each wall clock jump within the spread this often.")
@click.option("--late-nodes", type=int, help="More app nodes, which all join at --late-after.")
@_duration("--late-after", "late_after_s", help="Default: half the duration.")
@click.option("--spool-dir", type=click.Path(file_okay=False), help="Default: a temporary folder.")
@_duration("--flush", "flush_s", help="How long to wait at the end for the last answers. Default: 60s.")
@click.option(
    "--record",
    type=FOLDER,
    help="Write counts and exact sums, by block and stamp, to a file in this folder.",
)
@json_option
def fleet(record: Path | None, as_json: bool, **options: Any) -> None:
    """Run app and cache nodes under load, following whatever experiments cover cache-01, cache-02, ...

    Ctrl-C ends the load, and every node is flushed and closed.
    """
    given = {name: value for name, value in options.items() if value is not None}
    spec = FleetSpec(**{"late_after_s": given.get("duration_s", FleetSpec().duration_s) / 2, **given})
    config = load_config()
    record_file = _record_file(record, spec, config) if record else None
    running = Fleet(spec, config, partial(read_histories, config))
    with on_interrupt(running.stop), running:
        report = running.run(_show_progress)
    if record_file:
        write_rows(rows(running.tally, running.records), record_file)
    if as_json:
        print_json(report)
    else:
        _show(report)
    if report.unanswered:
        raise SwitchbackError(
            f"{report.unanswered:,} measurements had no answer after {spec.flush_s:g} s. "
            f"To deliver them, run the fleet again with --spool-dir {report.spool_dir}"
        )


def _record_file(folder: Path, spec: FleetSpec, config: ClientConfig) -> Path:
    if not (config.reader_token or config.admin_token):
        raise InputError("--record needs `reader_token` in the client configuration, to read the schedule.")
    path = folder / f"fleet-{spec.index}.jsonl"
    if path.exists():
        raise InputError(f"{path} holds an earlier run. Move it, or give --record another folder.")
    try:
        folder.mkdir(parents=True, exist_ok=True)
        path.touch()
        path.unlink()
    except OSError as error:
        raise InputError(f"Cannot write the record to {folder}: {error}") from error
    return path


def _show_progress(progress: Progress) -> None:
    if round(progress.elapsed_s) % PROGRESS_EVERY_S == 0:
        note(
            f"{progress.elapsed_s:4.0f} s  {progress.nodes:,} nodes  {progress.recorded:,} recorded  "
            f"{progress.acknowledged:,} acknowledged  {progress.shed:,} shed"
        )


def _show(report: FleetReport) -> None:
    nodes = report.nodes
    say(
        f"Recorded {report.recorded:,} measurements in {report.duration_s:g} s: "
        f"{report.acknowledged:,} acknowledged, {report.late:,} late, {report.dropped:,} dropped, "
        f"{report.lost:,} lost with their node's disk.\n"
        f"Offered {report.offered_rate:,.0f} requests a second, and achieved {report.achieved_rate:,.0f}: "
        f"{report.shed:,} shed, {report.unserved:,} without an answer from their cache.\n"
        f"App nodes: {nodes.least:,} to {nodes.most:,}. {nodes.deployed:,} were replaced by deploys, "
        f"{nodes.retired:,} scaled in, {nodes.vanished:,} vanished and {nodes.crashed:,} crashed.\n"
        f"Cache nodes: {nodes.cache:,}. "
        f"Processes: {report.processes:,}, using {report.cores:.1f} cores."
    )
    by_experiment: defaultdict[str, Counter[str]] = defaultdict(Counter)
    for account in report.accounts:
        by_experiment[account.experiment].update({side: getattr(account, side) for side in SIDES})
    if by_experiment:
        say()
        print_table(
            ["experiment", *SIDES], [[name, *sides.values()] for name, sides in by_experiment.items()]
        )


COMMANDS = [fleet]
