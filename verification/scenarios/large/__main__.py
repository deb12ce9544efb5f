"""The large run's commands. README.md, beside this, says where and when to give each."""

import signal
import sys
from pathlib import Path
from typing import Any

import click
import msgspec

from switchback.cli.output import json_option, print_json, print_table, say
from switchback.clock import SECOND_US
from switchback.errors import SwitchbackError
from switchback.fleet.recorder import wall_us
from switchback.fleet.spec import expand_addresses, split_address
from switchback.schedule.durations import format_instant, parse_duration_us
from verification.scenarios.findings import show
from verification.scenarios.large import alone, machine, observer, sampler, split
from verification.scenarios.large.gathered import Gathered
from verification.scenarios.large.plan import BLOCKS, CUT, HEAL, LOAD_FROM, Plan, read
from verification.scenarios.large.report import report


def _made(_: click.Context, __: click.Parameter, folder: Path) -> Path:
    folder.mkdir(parents=True, exist_ok=True)
    return folder


_FOLDER = click.Path(exists=True, file_okay=False, path_type=Path)
_plan = click.argument("plan", type=Path, callback=lambda _, __, file: read(file))
_out = click.option("--out", type=Path, required=True, callback=_made, help="A folder for its files.")


@click.group(help=__doc__, context_settings={"show_default": True})
def commands() -> None:
    signal.signal(signal.SIGTERM, signal.default_int_handler)


@commands.command("plan")
@click.argument("file", type=Path)
@click.option("--machines", default=alone.MACHINES, help="The fleet's HOST:PORT,... or 'host{4..999}:7400'.")
@click.option("--observer", default=alone.OBSERVER, help="HOST:PORT. The servers use that UDP port too.")
@click.option("--clusters", default=40)
@click.option("--nodes", default=3000)
@click.option("--rate", default=2_000_000.0)
@click.option("--joiners", default=400)
@click.option("--nodes-per-process", default=1)
@click.option("--block", default="10s")
@click.option("--blocks", default=BLOCKS)
@click.option("--cut-blocks", default=HEAL - CUT, help="For how long the busiest cluster is cut off.")
@click.option("--declared", is_flag=True, help="Use the matched coin, and `settles_within` of one washout.")
@click.option("--start-in", default="3m", help="From now until the load begins.")
@click.option(
    "--skew", default="0s", help="Spread the nodes' own wall clocks, if you cannot step the machines'."
)
@click.option("--seed", default=1)
@json_option
def write_plan(
    file: Path, machines: str, block: str, start_in: str, skew: str, as_json: bool, **sizes: Any
) -> None:
    """Write the file that every machine needs, and show it."""
    plan = Plan(
        start_us=0,
        block_us=parse_duration_us(block),
        machines=expand_addresses(machines),
        skew_s=parse_duration_us(skew) / SECOND_US,
        **sizes,
    )
    start_us = wall_us() + parse_duration_us(start_in) - plan.event_us(LOAD_FROM)
    plan = msgspec.structs.replace(plan, start_us=-(-start_us // SECOND_US) * SECOND_US)
    file.write_bytes(msgspec.json.encode(plan))
    _show_plan(plan, as_json)


@commands.command("show")
@_plan
@json_option
def show_plan(plan: Plan, as_json: bool) -> None:
    """Show the busiest cluster's machines, and the time until each event."""
    _show_plan(plan, as_json)


@commands.command("sample")
@_plan
@click.argument("bundle", type=_FOLDER)
@_out
def sample(plan: Plan, bundle: Path, out: Path) -> None:
    """On each server: sample its CPU and memory."""
    sampler.run(plan, bundle, out)


@commands.command("observe")
@_plan
@_out
def observe(plan: Plan, out: Path) -> None:
    """On the observer: create the experiment, keep the reference clock, watch the seals, and audit."""
    observer.run(plan, out)


@commands.command("machine")
@_plan
@click.option("--index", type=int, required=True, help="Its place in the plan's machines, from 0.")
@_out
def run_machine(plan: Plan, index: int, out: Path) -> None:
    """On each machine of the fleet: run its nodes, and replay its caches."""
    machine.run(plan, index, out)


@commands.command("alone")
@click.argument("file", type=Path)
@click.option("--data", type=Path, required=True, callback=_made, help="An empty folder for the servers.")
@_out
def run_alone(file: Path, data: Path, out: Path) -> None:
    """On one machine: play every part and cause every fault, in network namespaces."""
    alone.run(file, data, out)


@commands.command("split")
@_plan
def show_split(plan: Plan) -> None:
    """Anywhere: replay the plan's requests with the policies split by session. It needs no run."""
    truth, found = split.replayed(plan)
    effect, low, high = (f"{100 * each:+.3f}" for each in found)
    say(f"Points of hit rate. The truth: {100 * truth:+.3f}. By session: {effect}, from {low} to {high}.")


@commands.command("report")
@_plan
@click.argument("folder", type=_FOLDER)
@json_option
def show_report(plan: Plan, folder: Path, as_json: bool) -> None:
    """Anywhere: judge the files under FOLDER. It needs no server."""
    found = report(plan, Gathered(plan, folder))
    if as_json:
        print_json(found)
    else:
        show(found.outcome)
        truth, effect, low, high = (
            "unknown" if each is None else f"{100 * each:+.3f}"
            for each in (found.truth, found.effect, found.low, found.high)
        )
        say(f"\nPoints of hit rate. The truth: {truth}. Switchback: {effect}, from {low} to {high}.")
        say(f"Verdict: {found.verdict or 'unknown'}. {' '.join(found.reasons)}")
    sys.exit(not found.outcome.ok)


def _show_plan(plan: Plan, as_json: bool) -> None:
    hosts = [split_address(address)[0] for address in plan.machines[: plan.fleet.busiest_machines]]
    events = [
        {"in_s": round((at_us - wall_us()) / SECOND_US, 1), "at": format_instant(at_us), "what": what}
        for at_us, what in plan.timeline
    ]
    if as_json:
        print_json({"experiment": plan.name, "busiest": hosts, "timeline": events})
        return
    say(
        f"{plan.name}: the busiest cluster has machines 0 to {len(hosts) - 1} to itself:\n{' '.join(hosts)}\n"
    )
    print_table(["in seconds", "at", "what"], [list(event.values()) for event in events])


if __name__ == "__main__":
    try:
        commands(prog_name="python -m verification.scenarios.large")
    except (SwitchbackError, OSError) as error:
        sys.exit(str(error))
