"""`status`: what the servers say of themselves, joined with the processes that this machine can see."""

import os
from collections.abc import Collection

import click
from msgspec.structs import replace

from switchback.api.status import Concern, ServerStatus, Status
from switchback.cli.blocks import print_waiting
from switchback.cli.client import Client, own_config
from switchback.cli.output import clean, json_option, print_json, print_table, say
from switchback.config import CONFIG_VARIABLE
from switchback.deploy.install import LocalServer, etcd_waits, local_servers
from switchback.errors import UnavailableError
from switchback.wording import concerns
from switchback.wording.disk import outlook
from switchback.wording.format import size
from switchback.wording.states import LABELS, server_state

ANSWER_TIMEOUT_S = 4
PATIENCE_S = 1


@click.command()
@json_option
def status(as_json: bool) -> None:
    """Show the servers, the experiments, and what needs attention."""
    config = own_config()
    local = local_servers(os.environ[CONFIG_VARIABLE])
    waits = etcd_waits(os.environ[CONFIG_VARIABLE])
    said = [f"etcd on {name} does not vote: {why}." for name, why in waits.items()]
    if local and not any(server.up for server in local):
        problems = [] if waits else ["No server is running. `switchback up DIR` starts them."]
        report = Status(servers=[], problems=problems)
    else:
        try:
            report = Client(config, ANSWER_TIMEOUT_S, PATIENCE_S).get("/v1/status", type=Status)
        except UnavailableError as error:
            if not local:
                raise UnavailableError("\n".join([*said, str(error)])) from error
            report = Status(servers=[], problems=[] if waits else [str(error)])
    servers = _joined(report.servers, local, waits)
    told = report.attention or [Concern("install", text, urgent=True) for text in report.problems]
    quiet = [replace(server, etcd_problem="") if server.name in waits else server for server in servers]
    attention = [
        *concerns.of_servers(quiet if report.servers else []),
        *(Concern("install", text, urgent=True) for text in said),
        *(concern for concern in told if concern.kind != "server"),
    ]
    attention = concerns.worst_first(attention)
    report = replace(report, servers=servers, problems=[*said, *report.problems], attention=attention)
    return print_json(report) if as_json else _print(report)


def _joined(
    answered: list[ServerStatus], local: list[LocalServer], waits: Collection[str]
) -> list[ServerStatus]:
    servers = {server.name: server for server in answered}
    for seen in local:
        server = servers.get(seen.name) or ServerStatus(
            name=seen.name, up=False, dir="", pids=[], problem="it gives no answer"
        )
        problem = server.problem if seen.up or server.up else "its server process is not running"
        waiting = server.waits_for_quorum or (seen.name in waits and not server.up)
        servers[seen.name] = replace(
            server, dir=seen.dir, pids=sorted(seen.pids), problem=problem, waits_for_quorum=waiting
        )
    return sorted(servers.values(), key=lambda server: (len(server.name), server.name))


def _row(server: ServerStatus) -> tuple[object, ...]:
    pids = ",".join(map(str, server.pids)) or "-"
    if not server.storage:
        return server.name, server_state(server), *"------", pids, server.dir
    sizes = server.storage.stored_bytes, server.storage.free_bytes
    return (
        *(
            server.name,
            server_state(server),
            len(server.shards),
            server.streams,
            f"{size(server.load_bytes_per_s)}/s",
        ),
        *(("in S3", "-") if server.storage.bucket else map(size, sizes)),
        "-" if server.time_error_us is None else f"{server.time_error_us / 1000:.1f} ms",
        *(pids, server.dir),
    )


def _print(report: Status) -> None:
    columns = ["SERVER", "STATE", "SHARDS", "STREAMS", "LOAD", "STORED", "FREE", "TIME ERROR", "PIDS", "DIR"]
    rows = [list(_row(server)) for server in report.servers]
    if any(server.zone for server in report.servers):
        columns.insert(1, "ZONE")
        for row, server in zip(rows, report.servers, strict=True):
            row.insert(1, server.zone or "-")
    print_table(columns, rows)
    if report.can_bear and report.servers[1:]:
        say(f"\n{clean(report.can_bear.text)}")
    if report.experiments:
        say()
        print_table(
            ("EXPERIMENT", "STATE", "CLUSTERS", "PROGRESS"),
            (
                (e.name, LABELS[e.phase].lower() if e.phase else e.state, e.clusters, e.progress)
                for e in report.experiments
            ),
        )
    for experiment in filter(lambda each: each.receipts, report.experiments):
        say(clean(f"{experiment.name}: {experiment.receipts}"))
    if report.disk and not report.disk.full_at_us:
        say(f"\n{outlook(report.disk)}")
    print_waiting([block for block in report.waiting if block.overdue], "Overdue for a seal:")
    say(
        "\n"
        + "\n".join(map(concerns.labelled, report.attention) if report.attention else [concerns.ALL_WELL])
    )


COMMANDS = [status]
