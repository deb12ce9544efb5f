"""`switchback relay`."""

import asyncio
import signal
import socket
from pathlib import Path

import click
import uvloop

from switchback.config import load_config, token_reader
from switchback.errors import InputError
from switchback.node.spool.spool import DEFAULT_SPOOL_BYTES
from switchback.relay.service import Relay, RelayOptions
from switchback.service.logs import start_logging
from switchback.wire.limits import check_cluster_name, check_label


@click.command()
@click.argument("folder", metavar="DIR", type=click.Path(file_okay=False, path_type=Path))
@click.option(
    "--cluster",
    "clusters",
    metavar="NAME",
    multiple=True,
    help="Always hold a grant for this cluster, so that even its first process has an arm at once.",
)
@click.option("--name", metavar="NAME", help="The relay's name in rosters.  [default: HOST:relay]")
@click.option(
    "--spool-mib",
    type=click.IntRange(1, 1 << 20),
    default=DEFAULT_SPOOL_BYTES >> 20,
    show_default=True,
    help="The most that may wait in DIR for the servers.",
)
def relay(folder: Path, clusters: tuple[str, ...], name: str | None, spool_mib: int) -> None:
    """Serve every process on this machine, in any cluster, until stopped.

    Apps find it through SWITCHBACK_RELAY=DIR. Whoever can reach DIR can record measurements.
    """
    name = f"{socket.gethostname()[:100]}:relay" if name is None else name
    check_label("A relay's name", name)
    for cluster in clusters:
        check_cluster_name(cluster)
    config = load_config(None)
    if not config.ingest or not config.node_token:
        raise InputError("A relay needs `ingest` and `node_token` in its client configuration.")
    start_logging("relay")
    uvloop.run(_run(RelayOptions(folder.absolute(), config, token_reader(), name, spool_mib << 20, clusters)))


async def _run(options: RelayOptions) -> None:
    stopping = asyncio.Event()
    for number in signal.SIGTERM, signal.SIGINT, signal.SIGHUP:
        asyncio.get_running_loop().add_signal_handler(number, stopping.set)
    await Relay(options).run(stopping)


COMMANDS = [relay]
