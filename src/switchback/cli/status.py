"""`status`: what the servers say of themselves, joined with the processes that this machine can see."""

import os

import click
from msgspec.structs import replace

from switchback.api.status import ServerStatus, Status
from switchback.cli.blocks import print_waiting
from switchback.cli.client import Client, own_config
from switchback.cli.output import json_option, print_json, print_table, say
from switchback.config import CONFIG_VARIABLE
from switchback.deploy.install import LocalServer, etcd_waits, local_servers
from switchback.errors import UnavailableError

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
            report = Status(servers=[], problems=[str(error)])
    report = replace(report, servers=_joined(report.servers, local), problems=[*waits, *report.problems])
    return print_json(report) if as_json else _print(report)


def _joined(answered: list[ServerStatus], local: list[LocalServer]) -> list[ServerStatus]:
    servers = {server.name: server for server in answered}
    for seen in local:
        server = servers.get(seen.name) or ServerStatus(
            name=seen.name, up=False, dir="", pids=[], problem="it gave no answer"
        )
        problem = server.problem if seen.up or server.up else "its server process is not running"
        servers[seen.name] = replace(server, dir=seen.dir, pids=sorted(seen.pids), problem=problem)
    return sorted(servers.values(), key=lambda server: (len(server.name), server.name))


def _size(size_bytes: int) -> str:
    unit = min(max(len(str(size_bytes)) - 1, 0) // 3, 5)
    return f"{size_bytes / 1000**unit:.1f} {'kMGTP'[unit - 1]}B" if unit else f"{size_bytes} B"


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
            f"{_size(server.load_bytes_per_s)}/s",
        ),
        *(("in S3", "-") if server.storage.bucket else map(_size, sizes)),
        "-" if server.time_error_us is None else f"{server.time_error_us / 1000:.1f} ms",
        *(pids, server.dir),
    )


def _problems(server: ServerStatus) -> list[str]:
    problems = [server.problem]
    if storage := server.storage:
        problems += [
            storage.failure,
            f"it knows of {storage.short_packs:,} packs that lack a copy" if storage.short_packs else "",
            f"it knows of {_size(storage.lost_bytes)} with no good copy" if storage.lost_bytes else "",
        ]
    return [f"{server.name}: {problem}" for problem in problems if problem]


def _print(report: Status) -> None:
    print_table(
        ("SERVER", "STATE", "SHARDS", "STREAMS", "LOAD", "STORED", "FREE", "TIME ERROR", "PIDS", "DIR"),
        map(_row, report.servers),
    )
    if report.experiments:
        say()
        print_table(
            ("EXPERIMENT", "STATE", "CLUSTERS", "BLOCKS ENDED"),
            (
                (e.name, e.state, e.clusters, f"{e.ended_blocks:,} of {e.blocks:,}")
                for e in report.experiments
            ),
        )
    print_waiting(report.waiting)
    if problems := [
        *(problem for server in report.servers for problem in _problems(server)),
        *report.problems,
        *report.notes,
    ]:
        say("\n" + "\n".join(problems))


COMMANDS = [status]
