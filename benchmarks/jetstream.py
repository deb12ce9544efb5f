"""Switchback's cost beside that of NATS JetStream, on the same batches.

    make nats && python -m benchmarks.jetstream --row farepath [the options of scale.py]

First `scale.py` runs. Its batches are then read back from the log, and sent again, at their own pace, to
three NATS servers that keep three copies. Each stream has its own TLS connection, and the servers use TLS
between them. NATS drops duplicates by id. It does not decode or tally a batch, grant or seal, or sync before
it answers. It is tried with a JetStream stream for each cluster, and with one for all.
"""

import asyncio
import contextlib
import json
import logging
import ssl
import subprocess
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple
from zlib import crc32

import nats
import psutil
from nats.aio.client import Client
from nats.js import JetStreamContext

from benchmarks import behind_the_api, scale
from switchback.clock import SECOND_US
from switchback.deploy import certificates
from switchback.deploy.install import Install
from switchback.deploy.ports import free_ports
from switchback.ledger.records import Deliver
from switchback.ledger.shards import cluster_of
from switchback.log.chain import read_heads, read_since
from switchback.wire.batch import decode_batch

COPIES = 3
HOST = "127.0.0.1"
PATIENCE_S = 60


class Logged(NamedTuple):
    cluster: str
    sent_s: float
    """From the start of the load."""
    measurements: int
    data: bytes


Streams = dict[str, list[Logged]]


class Servers(NamedTuple):
    ports: list[int]
    processes: list[psutil.Process]
    tls: ssl.SSLContext

    async def connect(self, number: int) -> Client:
        url = f"tls://{HOST}:{self.ports[number % COPIES]}"
        return await nats.connect(url, tls=self.tls, connect_timeout=PATIENCE_S)

    def cpu_s(self) -> float:
        return sum(sum(process.cpu_times()[:2]) for process in self.processes)


async def logged_streams(install: Install, start_s: int) -> Streams:
    streams: Streams = defaultdict(list)
    async with behind_the_api.stores(install) as (meta, store):
        for shard, head in (await read_heads(meta)).items():
            async for step in (await read_since(store, head, 0))[1]:
                for data in (bytes(each.batch) for each in step.records if isinstance(each, Deliver)):
                    batch = decode_batch(data)
                    sent_s = (batch.watermark_us or step.at_us) / SECOND_US - start_s
                    streams[batch.stream].append(Logged(cluster_of(shard), sent_s, batch.count, data))
    return streams


@contextlib.contextmanager
def started() -> Iterator[Servers]:
    authority, ports = certificates.new_authority(), [free_ports(()) for _ in range(COPIES)]
    identity, processes = certificates.issue(authority, HOST), []
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as stack:
        (own := Path(folder, "own.pem")).write_text(identity.certificate + identity.key)
        (trusted := Path(folder, "authority.pem")).write_text(authority.certificate)
        tls = {"cert_file": str(own), "key_file": str(own), "ca_file": str(trusted), "timeout": PATIENCE_S}
        for port in ports:
            routes = [f"nats://{HOST}:{other + 1}" for other in ports if other != port]
            settings = {
                "server_name": f"n{port}",
                "listen": f"{HOST}:{port}",
                "max_payload": 8 << 20,
                "tls": tls,
                "jetstream": {"store_dir": f"{folder}/{port}"},
                "cluster": {"name": "bench", "listen": f"{HOST}:{port + 1}", "routes": routes, "tls": tls},
                "log_file": f"{folder}/{port}.log",
            }
            (file := Path(folder, f"{port}.conf")).write_text(json.dumps(settings, indent=1))
            process = stack.enter_context(subprocess.Popen(["nats-server", "--config", file]))
            stack.callback(process.kill)
            processes.append(psutil.Process(process.pid))
        yield Servers(ports, processes, ssl.create_default_context(cadata=authority.certificate))


async def add_stream(jetstream: JetStreamContext, name: str, subjects: list[str]) -> None:
    """It fails until the servers have elected a leader."""
    async with asyncio.timeout(PATIENCE_S):
        while True:
            with contextlib.suppress(nats.errors.Error):
                await jetstream.add_stream(name=name, subjects=subjects, num_replicas=COPIES)
                return
            await asyncio.sleep(0.5)


async def stored_checksums(jetstream: JetStreamContext, name: str, subject: str) -> list[int]:
    count = (await jetstream.stream_info(name)).state.messages
    reading, found = await jetstream.pull_subscribe(subject, "check", stream=name), list[int]()
    while len(found) < count:
        for message in await reading.fetch(min(256, count - len(found)), timeout=PATIENCE_S):
            found.append(crc32(message.data))
            await message.ack()
    return found


async def cost(
    servers: Servers, streams: Streams, by_cluster: bool, from_s: float, to_s: float
) -> float | None:
    """CPU-seconds per million, in that time of the load. All that was sent must be read back."""
    batches = [batch for some in streams.values() for batch in some]
    names = (
        {batch.cluster: f"batches.{batch.cluster}" for batch in batches}
        if by_cluster
        else {"all": "batches.*"}
    )
    operator = await servers.connect(0)
    for name, subject in names.items():
        await add_stream(operator.jetstream(), name, [subject])
    start_s = time.monotonic() + 1 - min(batch.sent_s for batch in batches)

    async def until(at_s: float) -> None:
        await asyncio.sleep(start_s + at_s - time.monotonic())

    async def send(number: int, stream: str) -> None:
        await until(streams[stream][0].sent_s)
        client = await servers.connect(number)
        for seq, batch in enumerate(streams[stream]):
            await until(batch.sent_s)
            subject, headers = f"batches.{batch.cluster}", {"Nats-Msg-Id": f"{stream}/{seq}"}
            await client.jetstream().publish(subject, batch.data, PATIENCE_S, headers=headers)
        await client.close()

    async def cpu_s_at(at_s: float) -> float:
        await until(at_s)
        return servers.cpu_s()

    sending = asyncio.gather(*(send(*each) for each in enumerate(streams)))
    before_s, after_s, _ = await asyncio.gather(cpu_s_at(from_s), cpu_s_at(to_s), sending)
    stored = [each for pair in names.items() for each in await stored_checksums(operator.jetstream(), *pair)]
    await operator.close()
    assert sorted(stored) == sorted(crc32(batch.data) for batch in batches)
    millions = sum(each.measurements for each in batches if from_s <= each.sent_s < to_s) / 1e6
    return (after_s - before_s) / millions if millions else None


def main() -> None:
    logging.getLogger("asyncio").setLevel(logging.ERROR)  # It warns at each close of a NATS connection.
    options = scale.parser(__doc__).parse_args()
    with scale.installed(options) as install:
        ours = scale.run(options, install)
        streams = asyncio.run(logged_streams(install, ours["start_s"]))
    assert not ours["problems"], ours["problems"]
    assert sum(batch.measurements for some in streams.values() for batch in some) == ours["recorded"]
    costs = {"switchback": ours[f"steady on {options.servers}"]["cpu_s_per_million"]}
    for name, by_cluster in ("jetstream_by_cluster", True), ("jetstream_one_stream", False):
        with started() as servers:
            costs[name] = asyncio.run(cost(servers, streams, by_cluster, options.settle, options.seconds))
    print(json.dumps({"cpu_s_per_million": costs}))


if __name__ == "__main__":
    main()
