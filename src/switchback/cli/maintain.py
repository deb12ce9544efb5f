"""Commands that change a running install's servers and secrets."""

import os
from contextlib import suppress
from functools import partial
from pathlib import Path

import click

from switchback.api.credentials import Initialized
from switchback.api.status import Status
from switchback.cli.client import Client
from switchback.cli.options import FOLDER, install_folder
from switchback.cli.output import clean, note, say
from switchback.clock import SECOND_US
from switchback.config import CONFIG_VARIABLE
from switchback.deploy import readiness, removal, rotation
from switchback.deploy.bundle import Bundle
from switchback.deploy.etcd import recovery
from switchback.deploy.faults import unseated
from switchback.deploy.initializing import INIT_PATH, initialize
from switchback.deploy.install import Install
from switchback.deploy.kubernetes import FORWARDED_CONFIG
from switchback.errors import InputError, SwitchbackError, UnavailableError
from switchback.schedule.durations import parse_duration_us
from switchback.wording.format import listed, size

_STATUS_TIMEOUT_S = 4
_ROLL = "Copy each bundle to its machine, and restart the servers one at a time"
_AFTER_STEP = {
    1: "Step 1 of 3: a new authority is trusted too. Give every client the new client.toml, restart "
    "running nodes, then run this again.",
    2: "Step 2 of 3: the servers have new certificates. Run this again to stop trusting the old ones.",
    3: "Step 3 of 3: the old authority is no longer trusted. Give every client the new client.toml.",
}


@click.command()
@install_folder
@click.option("--timeout", default="10m", show_default=True, help="Fail after this long.")
@click.option("--quick", is_flag=True, help="Read no copy. Enough for a restart, but not to give up a disk.")
def wait(folder: Path, timeout: str, quick: bool) -> None:
    """Wait until every server works and has room, every etcd member votes, and all data has all its copies.

    The servers read every copy first. Run it between restarts, since `status` shows a server as up sooner
    than that. It then says which loss the install can bear.
    """
    install, timeout_s = Install(folder), parse_duration_us(timeout) / SECOND_US
    try:
        can_bear = readiness.wait_whole(install, timeout_s, note, quick)
    except UnavailableError:
        if (status := _status_of(install)) and status.can_bear:
            note(clean(status.can_bear.text))
        raise
    if closed := readiness.why_closed(install):
        return say(f"Every server works. {closed}")
    say("Every server works. No copy was read, so give up no disk." if quick else "The install is whole.")
    say(clean(can_bear.text))
    if install.manifest().s3 and not quick:
        say("Its bucket lists every object. `switchback audit NAME` reads what an experiment has there.")


def _status_of(install: Install) -> Status | None:
    with suppress(SwitchbackError):
        return Client(install.config, _STATUS_TIMEOUT_S, 0).get("/v1/status", type=Status)
    return None


@click.command()
@click.argument("folder", metavar="[DIR]", type=FOLDER, required=False)
def init(folder: Path | None) -> None:
    """Open an empty install to nodes. What they had spooled for an earlier one's experiments is discarded.

    Run it once for a new install, unless `up` made it. If the install has been open before, this replaces the
    admin's and the reader's tokens in DIR/client.toml. DIR is by default that of your client configuration.
    """
    client = Client()
    install = Install(folder or Path(os.environ[CONFIG_VARIABLE]).resolve().parent)
    if not install.manifest_file.exists():
        raise InputError(
            f"{install.folder} has no install.toml. Name the install's folder: `switchback init DIR`."
        )
    ask = partial(client.call, "POST", INIT_PATH, type=Initialized, token=install.manifest().server_token)
    roles = initialize(install.folder, (install.config_path, install.folder / FORWARDED_CONFIG), ask)
    say("The install is initialized.")
    if roles:
        whose = f"{', '.join(roles[:-1])} and {roles[-1]}"
        say(f"Its {whose} tokens are new, and are in {clean(install.config_path)}.")
    if roles and "node" not in roles:
        say("The first node token works. If you revoked that from another folder, do so again.")


@click.command()
@install_folder
@click.argument("names", metavar="NAME...", nargs=-1, required=True)
@click.option(
    "--accept-loss", is_flag=True, help="Remove them even if they may have the only copy of some data."
)
def remove(folder: Path, names: tuple[str, ...], accept_loss: bool) -> None:
    """Take servers out of an install for good. Waits until their data has its copies without them.

    Any number that are dead can be removed while etcd has a quorum, and the others have all the data.
    """
    install = Install(folder)
    before = install.manifest()
    after = removal.remove(install, names, note, accept_loss)
    say(f"Removed {clean(', '.join(names))}.")
    if not after.local and (after.members != before.members or {*names} & {*before.removed}):
        new = unseated(install.bundle(after.servers[0].name).tls(), after.servers)
        first = f", beginning with {listed(member.name for member in new)}" if new else ""
        say(f"etcd's members have changed. {_ROLL}{first}.")
    folders = f": {', '.join(clean(install.data(name)) for name in names)}" if after.local else "."
    if lost_bytes := removal.await_repair(install, note):
        say(f"The logs name {size(lost_bytes)} that no working server has. Keep the removed data{folders}")
        if not accept_loss:
            raise click.exceptions.Exit(1)
    else:
        say(f"The removed data is no longer needed{folders}")


@click.command()
@install_folder
@click.argument("secret", type=click.Choice(["certificates", "server-token"]))
def rotate(folder: Path, secret: str) -> None:
    """Replace the certificates, in three runs with no pause in service, or the servers' shared token."""
    install = Install(folder)
    local = install.manifest().local
    if secret == "certificates":
        step = rotation.rotate_certificates(install)
        say(_AFTER_STEP[step] if local else f"{_ROLL}. That completes:\n{_AFTER_STEP[step]}")
    else:
        rotation.rotate_server_token(install)
        say(
            "Replaced."
            if local
            else "Copy each bundle to its machine, then restart all the servers together."
        )


@click.command()
@click.argument("folder", metavar="DIR_OR_BUNDLE", type=FOLDER)
def recover(folder: Path) -> None:
    """Start etcd without waiting for the servers that do not answer.

    Use it only if they are gone for good, or a server's log asks for it. A write is lost if no disk that
    answers still has it.
    """
    source = Bundle(folder)
    if not source.machine_file.exists():
        install = Install(folder)
        source = install.bundle(install.manifest().servers[0].name)
    absent = recovery.recover(source)
    if absent is None:
        say("etcd has a quorum already. Nothing was changed.")
    else:
        say(f"etcd has a quorum again{', without ' + ', '.join(absent) if absent else ''}.")
        say("Any write that no remaining disk had is lost, so repeat recent halts and revocations.")


COMMANDS = [wait, init, remove, rotate, recover]
