"""`switchback server`. It imports little, since nodes wait for it after an outage."""

import os
from pathlib import Path

import click

from switchback.cli.options import FOLDER
from switchback.deploy.bundle import Bundle
from switchback.deploy.processes import launcher_command
from switchback.errors import InputError
from switchback.service.sockets import every_address
from switchback.wire.addresses import is_ip


@click.command()
@click.argument("folder", metavar="BUNDLE", type=FOLDER)
@click.option("--data", type=FOLDER, required=True, help="The folder for all that this server stores.")
@click.option("--bind", metavar="IP", help="Default: the bundle's address, or all if that is a DNS name.")
@click.option("--work-dir", type=FOLDER, help="A folder for the server's notes, if the bundle is read-only.")
@click.option(
    "--certificate", type=Path, help="One of your own to show, as PEM. It needs --key and --work-dir."
)
@click.option("--key", type=Path, help="That certificate's key.")
def server(
    folder: Path,
    data: Path,
    bind: str | None,
    work_dir: Path | None,
    certificate: Path | None,
    key: Path | None,
) -> None:
    """Run one machine of a real deployment, in the foreground, from a folder that `bundle` made."""
    if (certificate or key) and not (certificate and key and work_dir):
        raise InputError("A certificate of your own needs all of --certificate, --key and --work-dir.")
    source = Bundle(folder.absolute() if work_dir else folder.resolve())
    host = source.machine().server.host
    if bind is None:
        bind = host if is_ip(host) else "127.0.0.1" if host == "localhost" else every_address()
    if not is_ip(bind):
        raise InputError(f"--bind takes an IP address, not {bind!r}.")
    if work_dir:
        from switchback.deploy.work_dir import linked_bundle  # slow to import

        source = linked_bundle(
            source, work_dir.resolve(), (certificate, key) if certificate and key else None
        )
    command = launcher_command(source, data.resolve(), bind)
    os.chdir("/")
    os.execv(command[0], command)


COMMANDS = [server]
