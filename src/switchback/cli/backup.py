"""`backup`, `restore`, `rebuild` and `give-up`."""

import getpass
import shlex
import socket
from pathlib import Path

import click
from msgspec.structs import astuple

from switchback.api.backup import Snapshot
from switchback.backup import rebuild as rebuilding
from switchback.backup import restore as restoring
from switchback.backup.epoch import Ended
from switchback.backup.folder import BackupFolder, describe_loss
from switchback.backup.give_up import give_up
from switchback.backup.save import save
from switchback.backup.source import fetching
from switchback.cli.client import Client
from switchback.cli.deploy import s3_option
from switchback.cli.options import FOLDER, install_folder
from switchback.cli.output import clean, json_option, note, print_json, print_table, say
from switchback.config import CONFIG_VARIABLE
from switchback.deploy.install import Install
from switchback.errors import FormatError, InputError
from switchback.ledger.seal import LATEST_FORMAT
from switchback.schedule.durations import format_second
from switchback.segments.bucket import Bucket
from switchback.wording.format import count, listed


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

    Unfinished experiments are paused, and the blocks that the backup had not sealed never seal. `export` has
    the measurements that the backup had of them.
    """
    install, operator = Install(folder), _operator()
    restored = restoring.restore(BackupFolder(source), install, servers, s3, operator, note)
    if as_json:
        return print_json(restored)
    when = format_second(restored.backup_us)
    say(f"Restored backup {restored.backup}. Whatever happened after {when} is gone.")
    _tell_of(restored.ended)
    say("Credentials are as they were then. Revoke again any that were revoked since.")
    say(f"export {CONFIG_VARIABLE}={clean(shlex.quote(str(install.config_path)))}")


@click.command()
@install_folder
@click.option("--disks-are-current", is_flag=True, help="No disk came from a snapshot or copy. Runs go on.")
@click.option("--accept-loss", is_flag=True, help="Packs may be old or lost. Runs pause, as in a restore.")
@click.option("--history", type=int, metavar="ID", help="Which to take, if it has named more than one.")
@json_option
def rebuild(
    folder: Path, disks_are_current: bool, accept_loss: bool, history: int | None, as_json: bool
) -> None:
    """Make the metadata of the install in DIR anew from its packs, when etcd or metadata.sqlite is lost.

    Give either --disks-are-current, which keeps every acknowledged measurement and every seal, or
    --accept-loss. If the servers run on other machines, first stop them all, put an empty file named
    await-rebuild in each data folder, and start them.
    """
    if disks_are_current == accept_loss:
        raise InputError(
            "A rebuild cannot tell whether a disk was rolled back, and running on from one can change "
            "published seals. Give exactly one of --disks-are-current (no disk came from a snapshot or copy: "
            "runs go on) and --accept-loss (runs pause, and lost blocks are named). Nothing was changed."
        )
    rebuilt = rebuilding.rebuild(Install(folder), accept_loss, _operator(), note, history)
    if as_json:
        return print_json(rebuilt)
    say(
        f"Rebuilt {count(rebuilt.experiments, 'experiment')} and {count(rebuilt.shards, 'log')}, as they "
        f"were at {format_second(rebuilt.logs_end_us)}. From now on, back up into a new folder."
    )
    for name in rebuilt.outdated:
        say(f"The last `create` or `edit` of {name} reached no pack, so it has ended. Use a new name.")
    if rebuilt.may_lack_changes:
        say(
            "A damaged pack may have had the last changes, such as a revocation, an edit or a halt. Check "
            "`switchback credentials list`, `list` and `retention` now, and repeat what is missing."
        )
    if names := rebuilt.had_webhooks:
        say(f"The packs hold no webhook. Give that of {listed(names)} again, with `switchback edit FILE`.")
    _tell_of(rebuilt.ended)


@click.command("give-up")
@install_folder
@click.option("--force", is_flag=True, help="Give them up. Without this, they are only listed.")
@json_option
def give_up_lost(folder: Path, force: bool, as_json: bool) -> None:
    """Go on without the segments that the logs of the install in DIR name, and no server has.

    Seals stay. A cluster that was waiting for one loses its unsealed blocks. This cannot be undone.
    """
    found = give_up(Install(folder), force, _operator(), note)
    if as_json:
        print_json(found)
    elif not found.segments:
        say("Nothing is lost. Damage inside a file is found once a scrub or `switchback wait` has read it.")
    else:
        say(f"{'Gave up' if force else 'No server has'} these segments, of {listed(found.packs)}:")
        print_table(("CLUSTER", "SEGMENTS"), sorted(found.segments.items()))
        if found.unserved:
            advice = "" if force else " If a part of it is only down, bring that back instead."
            say(f"The store lists {listed(found.unserved)}, but fails to serve those bytes.{advice}")
        if found.blocks:
            say("\nThese blocks are lost:")
            print_table(
                ("EXPERIMENT", "CLUSTER", "FROM BLOCK", "TO BLOCK"), map(astuple, sorted(found.blocks))
            )
    if found.segments and not force:
        raise InputError("Nothing was changed. If no old disk or backup has those packs, add --force.")


def _operator() -> str:
    return f"{getpass.getuser()}@{socket.gethostname()}"


def _tell_of(stopped: list[Ended]) -> None:
    for ended in stopped:
        first = min(ended.lost_from.values(), default=None)
        lost = "" if first is None else f" Unsealed blocks are lost, from block {first} on."
        when = format_second(ended.leases_end_us)
        verb = "Paused" if ended.can_resume else "Ended"
        say(f"{verb} {ended.name}.{lost} Even cut-off nodes run control by {when}.")
    if stopped:
        say("If an edit that is gone lengthened a lease, that is later by as much.")
    if any(ended.can_resume for ended in stopped):
        say("After that time, `switchback resume NAME` goes on with one that nobody had halted.")
    if any(ended.lost_from for ended in stopped):
        say("`switchback export` has what is left of the lost blocks' measurements.")


COMMANDS = [backup, restore, rebuild, give_up_lost]
