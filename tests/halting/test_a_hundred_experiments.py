"""A hundred experiments on three real servers, with one culprit, through a reader's death and a cut."""

import socket
import threading
import time
from collections import Counter
from contextlib import ExitStack, suppress
from random import Random

from msgspec.structs import astuple, replace

import switchback
from switchback.cli.blocks import sealed_blocks
from switchback.cli.client import Client
from switchback.cli.fleet import read_histories
from switchback.node.link.dialer import Dialer
from switchback.schedule.experiment import Metric
from switchback.wire.limits import MAX_EXPERIMENTS
from switchback.wire.stamp import Status
from tests.halting.watch_rig import plan
from tests.schedule.world import S
from tests.server.test_workers import processes_of
from tests.waiting import until
from verification.harness.margins import Limit

CLUSTERS, BLOCK_S, BLOCKS = "abcd", 4, 28
METRICS = {"ms": Metric("lower"), "error": Metric("lower", halt_above=0.05)}


class Cable:
    """To a server's door. While it is cut, it holds every byte back."""

    def __init__(self, stack, address):
        self.is_whole, self._stack = threading.Event(), stack
        self.is_whole.set()
        stack.callback(self.is_whole.set)
        self._listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        self.address = f"127.0.0.1:{self._listener.getsockname()[1]}"
        threading.Thread(target=self._accept, args=address.rsplit(":", 1), daemon=True).start()

    def _accept(self, host, port):
        with suppress(OSError):
            while near := self._stack.enter_context(self._listener.accept()[0]):
                self.is_whole.wait()
                far = self._stack.enter_context(socket.create_connection((host, int(port))))
                for ends in (near, far), (far, near):
                    threading.Thread(target=self._carry, args=ends, daemon=True).start()

    def _carry(self, source, sink):
        with suppress(OSError):
            while (data := source.recv(1 << 16)) and self.is_whole.wait():
                sink.sendall(data)
        with suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


def create_together(client, experiments, timed=10):
    """The servers cannot be asked for a common start, so the lead rests on how long the first few take."""
    began_s = time.time()
    for experiment in experiments[:timed]:
        client.post("/v1/experiments", {"experiment": experiment})
    lead_s = 10 + 3 * (time.time() - began_s) * len(experiments) / timed
    start_us = int((began_s := time.time()) + lead_s) * S
    for place, experiment in enumerate(experiments):
        path = f"/v1/experiments/{experiment.name}/edit" if place < timed else "/v1/experiments"
        client.post(path, {"experiment": replace(experiment, start_us=start_us)})
    assert time.time() - began_s < Limit(lead_s)
    time.sleep(max(0, start_us / S - 20 - time.time()))
    return start_us


def test_only_the_culprit_is_withdrawn_and_every_seal_is_exact(install, tmp_path, monkeypatch):
    install.up(3)
    monkeypatch.setattr(Dialer, "welcomed", lambda *_: None)  # Or a node would call around the cut.
    client, usual = Client(patience_s=60), {"start_us": int(time.time() + 86_400) * S, "lease_us": 300 * S}
    short = {"block_us": BLOCK_S * S, "washout_us": S, "blocks": BLOCKS, **usual}
    harmless = [
        replace(plan(f"harmless-{n}", 0, METRICS, CLUSTERS[n % 4], **short), seed=n) for n in range(99)
    ]
    start_us = create_together(client, [plan("culprit", 0, METRICS, "ab", **usual), *harmless])

    with ExitStack() as stack:
        cable, config = Cable(stack, install.config.ingest[0]), install.config
        configs = dict.fromkeys(CLUSTERS, config) | {"b": replace(config, ingest=(cable.address,))}
        nodes = {
            name: switchback.connect(name, config=its, spool_dir=tmp_path / name)
            for name, its in configs.items()
        }
        done, harms, random = threading.Event(), threading.Event(), Random(1)
        recorded, statuses = Counter(), {}

        def serve():
            """Only well inside the run, so that each request belongs in one of its seals."""
            done.wait(start_us / S + 1 - time.time())
            while not done.wait(0.02) and time.time() < start_us / S + (BLOCKS - 0.5) * BLOCK_S:
                for cluster, node in nodes.items():
                    request = node.begin()
                    fails = harms.is_set() and cluster in "ab" and request.arm("culprit") == "treatment"
                    for stamp in request.stamps:
                        request.arm(stamp.experiment)
                        statuses[stamp.experiment, cluster] = stamp.status
                    request.record(ms=random.gauss(20, 2), error=fails)
                    recorded[cluster] += 1

        for node in nodes.values():
            stack.callback(node.close, timeout=0)
        (serving := threading.Thread(target=serve)).start()
        stack.callback(serving.join)
        stack.callback(done.set)

        until(lambda: recorded["b"] > 300)
        cable.is_whole.clear()
        harms.set()
        harmed_s = time.monotonic()
        for server in "s1", "s2", "s3":
            for reader in processes_of(install, server, "reader", "1"):
                reader.kill()
        until(lambda: statuses["culprit", "a"] is statuses["culprit", "b"] is Status.SUSPENDED)
        assert time.monotonic() - harmed_s <= Limit(60)
        cable.is_whole.set()

        def seals_of(experiment):
            found = list(sealed_blocks(client, experiment.name, list(experiment.weights)))
            return found if len(found) == BLOCKS else time.sleep(1)

        time.sleep(ahead_s := max(0, start_us / S + BLOCKS * BLOCK_S - time.time()))
        for experiment in harmless:
            seals = until(lambda experiment=experiment: seals_of(experiment), 150 - ahead_s)
            assert not any(seal.missing for seal in seals)
            assert sum(sum(astuple(seal.counts)) for seal in seals) == recorded[seals[0].cluster]

    records = {each.name: each for each in read_histories(config)}
    assert records["culprit"].suspensions and not any(records[each.name].trip for each in harmless)
    results = [client.get(f"/v1/experiments/{each.name}/results") for each in harmless]
    withheld = [each["headline"] for each in results if each["verdict"] == "withheld"]
    print(
        Counter(each["verdict"] for each in results),
        Counter(len(each.suspensions) for each in records.values()),
    )
    assert len(withheld) <= Limit(9), withheld
    assert not any(records[each.name].halted_us for each in harmless)


def test_one_request_counts_in_as_many_experiments_as_a_cluster_takes(install, tmp_path):
    install.up(1)
    client, names = Client(patience_s=60), [f"e{number}" for number in range(MAX_EXPERIMENTS)]
    with switchback.connect("a", spool_dir=tmp_path) as node:
        assert node.wait_ready(60)
        for name in names:
            experiment = plan(
                name, 0, {"ms": Metric("lower")}, block_us=10 * S, blocks=1000, lease_us=300 * S
            )
            client.post(
                "/v1/experiments", {"experiment": replace(experiment, start_us=None, auto_halt=False)}
            )

        def recorded_in_all():
            request = node.begin()
            is_in_all = [stamp.status for stamp in request.stamps] == [Status.CONFIRMED] * len(names)
            request.record(ms=1) if is_in_all else request.discard()
            return is_in_all

        def counted(name):
            return sum(sum(astuple(seal.counts)) for seal in sealed_blocks(client, name, ["a"]))

        until(recorded_in_all)
        assert node.flush(60)
        assert [until(lambda name=name: counted(name)) for name in names] == [1] * len(names)
