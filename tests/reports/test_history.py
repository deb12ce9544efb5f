"""`plan --history`, on a real server that is sent five days of measurements outside any experiment."""

import asyncio
import json
import math
import time
import uuid
from array import array

import numpy as np
import pytest

from switchback.api.totals import TotalsView
from switchback.cli.client import Client
from switchback.config import TLS_NAME
from switchback.errors import InputError
from switchback.schedule.experiment import MINUTE_US
from switchback.wire import messages as wire
from switchback.wire.addresses import host_and_port
from switchback.wire.batch import Rows, encode_batch
from switchback.wire.frames import FROM_SERVER, FrameReader, encode_frame

MINUTES, ROWS_A_MINUTE = 5 * 1440, 4


async def deliver(config, cluster, rows):
    stream = uuid.uuid4().hex
    address = host_and_port(config.ingest[0])
    reader, writer = await asyncio.open_connection(*address, ssl=config.tls(), server_hostname=TLS_NAME)
    hello = wire.Hello(wire.PROTOCOL, config.node_token, cluster, stream, "app", "app", 0, 0)
    send = wire.Send(encode_batch(stream, 0, rows.times_us[-1], [rows]))
    writer.write(b"".join(map(encode_frame, (hello, send, wire.Close()))))
    assert wire.Closed() in FrameReader(FROM_SERVER).feed(await reader.read())
    writer.close()


def test_a_plan_from_the_servers_totals_is_the_plan_from_the_same_history_in_a_file(
    one_server, cli, tmp_path
):
    assert "No node has recorded 'x'" in cli("plan", "--history", "x", check=False).stderr
    start_us = (time.time_ns() // 1000 // (5 * MINUTE_US) * 5 - MINUTES) * MINUTE_US
    times_us = range(start_us, start_us + MINUTES * MINUTE_US, MINUTE_US // ROWS_A_MINUTE)
    values = {cluster: np.random.default_rng(ord(cluster)).lognormal(size=len(times_us)) for cluster in "abc"}
    for cluster, column in values.items():
        asyncio.run(
            deliver(one_server.config, cluster, Rows((), times_us, {"latency_ms": array("d", column)}))
        )
    one_server.down()
    one_server.up()

    for beyond in "minutes=0", "minutes=1441", "days=0":
        with pytest.raises(InputError, match="out of range"):
            Client().get(f"/v1/totals?metric=latency_ms&{beyond}", type=TotalsView)
    totals = Client().get("/v1/totals?metric=latency_ms&cluster=b", type=TotalsView)
    assert (totals.clusters, totals.start_us, totals.counts[0][:MINUTES]) == (["b"], start_us, [4] * MINUTES)
    assert totals.sums[0][:MINUTES] == list(map(math.fsum, values["b"].reshape(MINUTES, -1)))
    lines = [
        f"{cluster},{step},{len(some)},{some.sum()}"
        for cluster in "ab"
        for step, some in enumerate(values[cluster].reshape(MINUTES // 5, -1)[1:-1])
    ]
    (tmp_path / "history.csv").write_text("\n".join(["cluster,block,count,sum", *lines]))
    sources = (
        ["--history", "latency_ms", "--cluster", "a", "--cluster", "b"],
        [tmp_path / "history.csv", "--history-block", "5m"],
    )
    served, filed = (json.loads(cli("plan", *source, "--json").stdout) for source in sources)
    assert (
        served["detectable"] == pytest.approx(filed["detectable"]) and served["weights"] == filed["weights"]
    )
    assert "This history runs from" in cli("plan", "--history", "latency_ms").stdout
    assert "Did you mean `latency_ms`" in cli("plan", "--history", "latency", check=False).stderr
