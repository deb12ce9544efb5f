"""Commands that start, stop and change an install's servers."""

import os
import shlex
from pathlib import Path

import click
import msgspec

from switchback.cli.options import install_folder
from switchback.cli.output import clean, say
from switchback.config import CONFIG_VARIABLE
from switchback.deploy.certificates import read_authorities
from switchback.deploy.install import Install
from switchback.deploy.kubernetes import FORWARDED_CONFIG, fitted, forwarded_config, secrets_of, servers_of
from switchback.deploy.machines import make_bundles, parse_server
from switchback.deploy.manifest import check_count
from switchback.deploy.readiness import planned_tolerance
from switchback.deploy.zones import checked_zone, dealt
from switchback.durable import write_secret
from switchback.errors import InputError
from switchback.segments.bucket import Bucket, parse_bucket

s3_option = click.option(
    "--s3",
    metavar="URL",
    callback=lambda _context, _option, url: None if url is None else parse_bucket(url, os.environ),
    help="Keep a new install's segments at https://HOST/BUCKET[/PREFIX], and not on its disks. "
    "Keys come from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.",
)

zones_option = click.option(
    "--zones",
    metavar="A,B,C",
    callback=lambda _context, _option, text: (
        [] if text is None else [checked_zone(zone.strip()) for zone in text.split(",")]
    ),
    help="Deal the servers to these zones in turn. Each is ZONE or REGION/ZONE.",
)

trust_option = click.option(
    "--trust",
    metavar="FILE",
    type=Path,
    callback=lambda _context, _option, file: read_authorities(file) if file else "",
    help="Also trust this authority of your own, so that servers can show certificates that it signed.",
)


@click.command()
@install_folder
@click.option(
    "--servers", type=int, help="1 runs on SQLite. 3 or more run on etcd. Default: as before, or 1."
)
@click.option("--host", metavar="IP", help="The address that new servers listen on. Default: loopback.")
@zones_option
@s3_option
def up(folder: Path, servers: int | None, host: str | None, zones: list[str], s3: Bucket | None) -> None:
    """Start servers on this machine, and return when they are ready.

    Run it again to restart whatever is down, or with a larger --servers to add servers.
    A server that has a zone keeps it.
    """
    install = Install(folder)
    install.up(servers, hosts=host or (), zones=zones, s3=s3)
    count = len(install.manifest().servers)
    say(f"{count} servers are ready." if count > 1 else "The server is ready.")
    say(f"The web page is at {clean(install.config.api[0])} (your browser will not know its certificate).")
    say(f"export {CONFIG_VARIABLE}={clean(shlex.quote(str(install.config_path)))}")


@click.command()
@install_folder
def down(folder: Path) -> None:
    """Stop the servers that `up` started. Their data stays."""
    Install(folder).down()
    say("Stopped.")


@click.command()
@install_folder
@click.argument("servers", metavar="NAME=ADDRESS[:PORT][@ZONE]...", nargs=-1, required=True)
@s3_option
@trust_option
def bundle(folder: Path, servers: tuple[str, ...], s3: Bucket | None, trust: str) -> None:
    """Make a bundle for each machine of a real deployment, or add machines to one.

    With NAME=ADDRESS@ZONE, as in a=10.0.0.1@eu/a, copies and etcd's seats are spread over zones. A zone may
    be REGION/ZONE. To give a running install zones, name all its servers again, each with its zone.
    """
    install = Install(folder)
    before = install.manifest() if install.manifest_file.exists() else None
    manifest = make_bundles(install, [parse_server(text) for text in servers], s3, trust)
    for member in manifest.servers:
        say(f"Copy {clean(install.bundle(member.name).folder)} to {member.host}.")
    say("On each, run `switchback server BUNDLE --data DIR`. Restart running servers one at a time.")
    if not before:
        say("When they all run, open the install to nodes with `switchback init`.")
    elif before.members != manifest.members or not {*before.servers} <= {*manifest.servers}:
        say("Zones or etcd's members have changed, so the running servers need their new bundles too.")
    if manifest.members:
        say(f"etcd runs on {', '.join(member.name for member in manifest.members)}.")
        say(f"Once all run: {planned_tolerance(manifest).text}")
    say(f"Clients need {clean(install.config_path)}. Keep {clean(install.manifest_file)} safe.")


@click.command()
@install_folder
@click.option("--namespace", required=True, help="Of the Helm release.")
@click.option("--release", default="switchback", show_default=True, help="The Helm release's name.")
@click.option("--servers", default=3, show_default=True, help="As `servers.count` in the chart's values.")
@zones_option
@click.option("--no-zones", is_flag=True, help="The pods are in one zone, or in none.")
@s3_option
@trust_option
def kubernetes(
    folder: Path,
    namespace: str,
    release: str,
    servers: int,
    zones: list[str],
    no_zones: bool,
    s3: Bucket | None,
    trust: str,
) -> None:
    """Make an install for the Helm chart, and print its Secrets for `kubectl apply -f -`.

    --zones says where the pods are, in their order. It deals etcd's seats by that. With over three servers,
    give that or --no-zones.
    """
    check_count(servers)
    install, wanted = Install(folder), dealt(servers_of(release, namespace, servers), zones)
    if install.manifest_file.exists() and install.manifest().servers[0].host != wanted[0].host:
        raise InputError(
            f"{folder} is the install of {install.manifest().servers[0].host}. Name a new folder."
        )
    has_zones = bool(zones or (install.manifest_file.exists() and install.manifest().servers[0].zone))
    if has_zones and no_zones:
        raise InputError("These servers have zones, so leave out --no-zones.")
    if servers > 3 and not (has_zones or no_zones):
        raise InputError(
            "Only some of these servers get etcd's seats, and if most of those are in one zone, its loss "
            "stops all writes. Give every pod's zone in order, as in --zones a,b,c,a,b, or give --no-zones."
        )
    make_bundles(install, wanted, s3 and fitted(s3), trust)
    write_secret(install.folder / FORWARDED_CONFIG, forwarded_config(install))
    click.echo(msgspec.json.encode(secrets_of(install, release, namespace)))


COMMANDS = [up, down, bundle, kubernetes]
