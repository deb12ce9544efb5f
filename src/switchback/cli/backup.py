"""`backup` and `restore`."""

import getpass
import shlex
import socket
from pathlib import Path

import click

from switchback.api.backup import Snapshot
from switchback.backup import restore as restoring
from switchback.backup.folder import BackupFolder, describe_loss
from switchback.backup.save import save
from switchback.backup.source import fetching
from switchback.cli.client import Client
from switchback.cli.deploy import s3_option
from switchback.cli.options import FOLDER, install_folder
from switchback.cli.output import clean, json_option, note, print_json, say
from switchback.config import CONFIG_VARIABLE
from switchback.deploy.install import Install
from switchback.errors import FormatError, InputError
from switchback.ledger.seal import LATEST_FORMAT
from switchback.schedule.durations import format_second
from switchback.segments.bucket import Bucket


@click.command()
@click.argument("folder", metavar="DIR", type=FOLDER)
@click.option("--verify", is_flag=True, help="Also read what earlier runs stored, and mend any damage.")
@json_option
def backup(folder: Path, verify: bool, as_json: bool) -> None:
    """Copy a running install into DIR. Run it again to add what is new.

    If it is interrupted, the backup that DIR held before is still whole.
    """
    client = Client()
    if not client.config.admin_token:
        raise InputError("This command needs `admin_token` in the client configuration.")
    saved, fetched_bytes = save(
        BackupFolder(folder),
        fetching(client.config),
        lambda: client.get("/v1/backup/snapshot", type=Snapshot, reads_format=LATEST_FORMAT),
        verify=verify,
    )
    size_bytes, snapshot = saved.size_bytes, saved.snapshot
    if as_json:
        sizes = {"bytes": size_bytes, "fetched_bytes": fetched_bytes}
        print_json({"backup": saved.id, "at_us": snapshot.at_us, "revision": snapshot.revision, **sizes})
    else:
        when = format_second(snapshot.at_us)
        say(
            f"{clean(folder)} holds backup {saved.id}, of the install as it was at {when}: "
            f"{size_bytes / 1e6:,.1f} MB, of which {fetched_bytes / 1e6:,.1f} MB are new."
        )
    if loss := describe_loss(saved):
        raise FormatError(f"{loss} Every later run asks for them again.")


@click.command()
@click.argument("source", metavar="BACKUP", type=FOLDER)
@install_folder
@click.option("--servers", type=int, help="For a new install on this machine, as in `up`. Default: 1.")
@s3_option
@json_option
def restore(source: Path, folder: Path, servers: int | None, s3: Bucket | None, as_json: bool) -> None:
    """Fill the empty install in DIR from BACKUP. If DIR holds none, make one on this machine.

    Unfinished experiments end, and the blocks that the backup had not sealed never seal. `export` has
    the measurements that the backup had of them.
    """
    install, operator = Install(folder), f"{getpass.getuser()}@{socket.gethostname()}"
    restored = restoring.restore(BackupFolder(source), install, servers, s3, operator, note)
    if as_json:
        return print_json(restored)
    when = format_second(restored.backup_us)
    say(f"Restored backup {restored.backup}. Whatever happened after {when} is gone.")
    for ended in restored.ended:
        first = min(ended.lost_from.values(), default=None)
        lost = "" if first is None else f" Unsealed blocks are lost, from block {first} on."
        when = format_second(ended.leases_end_us)
        say(f"Ended {ended.name}.{lost} Even cut-off nodes run control by {when}.")
    if restored.ended:
        say("If an edit after the backup lengthened a lease, that is later by as much.")
    if any(ended.lost_from for ended in restored.ended):
        say("`switchback export` has the measurements that the backup had of the lost blocks.")
    say("Credentials are as they were then. Revoke again any that were revoked since.")
    say(f"export {CONFIG_VARIABLE}={clean(shlex.quote(str(install.config_path)))}")


COMMANDS = [backup, restore]
