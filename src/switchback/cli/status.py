"""`status`: what the servers say of themselves, joined with the processes that this machine can see."""

import os

import click
from msgspec.structs import replace

from switchback.api.status import Concern, ServerStatus, Status
from switchback.cli.blocks import print_waiting
from switchback.cli.client import Client, own_config
from switchback.cli.output import json_option, print_json, print_table, say
from switchback.config import CONFIG_VARIABLE
from switchback.deploy.install import LocalServer, etcd_waits, local_servers
from switchback.errors import UnavailableError
from switchback.wording import concerns
from switchback.wording.disk import outlook
from switchback.wording.format import size
from switchback.wording.states import LABELS

ANSWER_TIMEOUT_S = 4
PATIENCE_S = 1


@click.command()
@json_option
def status(as_json: bool) -> None:
    """Show the servers, the experiments, and the blocks that wait."""
    config = own_config()
    local = local_servers(os.environ[CONFIG_VARIABLE])
    waits = etcd_waits(os.environ[CONFIG_VARIABLE])
    if local and not any(server.up for server in local):
        problems = [] if waits else ["No server is running. `switchback up DIR` starts them."]
        report = Status(servers=[], problems=problems)
    else:
        try:
            report = Client(config, ANSWER_TIMEOUT_S, PATIENCE_S).get("/v1/status", type=Status)
        except UnavailableError as error:
            if not local:
                raise UnavailableError("\n".join([*waits, str(error)])) from error
            report = Status(servers=[], problems=[] if waits else [str(error)])
    servers = _joined(report.servers, local)
    told = report.attention or [Concern("install", text) for text in (*report.problems, *report.notes)]
    attention = [
        *(Concern("install", text, urgent=True) for text in waits),
        *concerns.of_servers(servers if report.servers else []),
        *(concern for concern in told if concern.kind != "server"),
    ]
    report = replace(report, servers=servers, problems=[*waits, *report.problems], attention=attention)
    return print_json(report) if as_json else _print(report)


def _joined(answered: list[ServerStatus], local: list[LocalServer]) -> list[ServerStatus]:
    servers = {server.name: server for server in answered}
    for seen in local:
        server = servers.get(seen.name) or ServerStatus(
            name=seen.name, up=False, dir="", pids=[], problem="it gives no answer"
        )
        problem = server.problem if seen.up or server.up else "its server process is not running"
        servers[seen.name] = replace(server, dir=seen.dir, pids=sorted(seen.pids), problem=problem)
    return sorted(servers.values(), key=lambda server: (len(server.name), server.name))


def _row(server: ServerStatus) -> tuple[object, ...]:
    pids = ",".join(map(str, server.pids)) or "-"
    if not server.storage:
        return server.name, "down", *"------", pids, server.dir
    sizes = server.storage.stored_bytes, server.storage.free_bytes
    return (
        *(
            server.name,
            "full" if server.storage.full else "up",
            len(server.shards),
            server.streams,
            f"{size(server.load_bytes_per_s)}/s",
        ),
        *(("in S3", "-") if server.storage.bucket else map(size, sizes)),
        "-" if server.time_error_us is None else f"{server.time_error_us / 1000:.1f} ms",
        *(pids, server.dir),
    )


def _print(report: Status) -> None:
    print_table(
        ("SERVER", "STATE", "SHARDS", "STREAMS", "LOAD", "STORED", "FREE", "TIME ERROR", "PIDS", "DIR"),
        map(_row, report.servers),
    )
    if report.experiments:
        say()
        print_table(
            ("EXPERIMENT", "STATE", "CLUSTERS", "PROGRESS"),
            (
                (e.name, LABELS[e.phase].lower() if e.phase else e.state, e.clusters, e.progress)
                for e in report.experiments
            ),
        )
    if report.disk and not report.disk.full_at_us:
        say(f"\n{outlook(report.disk)}")
    print_waiting(report.waiting)
    if report.attention:
        say("\n" + "\n".join(concerns.sentence(concern) for concern in report.attention))


COMMANDS = [status]
