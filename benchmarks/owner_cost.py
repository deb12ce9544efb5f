"""An owner's CPU by part, as the experiments on each cluster grow. Time is simulated, and nothing is stored.

    python -m benchmarks.owner_cost [--experiments 1 10 30 100] [--aligned] [--young] [--block 300]

The real catalog, shards, ledgers and `WatchHealth` take one whole block of the large run's load: 37 relays a
cluster, each with a batch of 26,000 rows every 2 s and a renewal each minute, and 27 watches that look every
2.5 s. Every batch has a long request and counts of unrecorded ones, and the requests that are under way at
the end of a block finish after it. It prints nanoseconds a measurement, and a digest of all the seals and of
the blocks still open, which must be the same for two versions of the code.
"""

import argparse
import asyncio
import datetime
import gc
import itertools
import json
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from itertools import pairwise
from random import Random
from types import SimpleNamespace
from typing import Any, cast
from unittest.mock import patch

import msgspec
import numpy as np
from blake3 import blake3
from msgspec.structs import replace

from benchmarks.bulk_rows import METRICS
from benchmarks.main_job import EXPERIMENT
from switchback.clock import SECOND_US, Interval, SystemClock
from switchback.ledger.ledger import Ledger
from switchback.ledger.seal import Seal
from switchback.log.chain import Head, LogWriter
from switchback.metadata.sqlite import SqliteMeta
from switchback.schedule.files import parse_experiment
from switchback.schedule.plan import BlockPlan
from switchback.segments.pack import new_name
from switchback.segments.replicated.heap import keep_freed_buffers
from switchback.segments.store import Lane, PackGroup, Ref
from switchback.server.catalog.catalog import Catalog, CatalogRead
from switchback.server.ingest.owned_shard import OwnedShard
from switchback.server.ingest.pace import Pace
from switchback.server.ingest.senders import Sender
from switchback.server.ingest.shard import Ready, Shard
from switchback.server.watch.deltas import Watching
from switchback.server.watch.harm_watch import LOOK_EVERY_S
from switchback.server.watch.watch_health import WatchHealth
from switchback.wire.batch import Batch, Group, LongRequests, Unrecorded
from switchback.wire.frames import encode_frame
from switchback.wire.messages import Hello, Renew, Send, Welcome
from switchback.wire.packing import pack, with_unrecorded_each
from switchback.wire.rounding import Rounding
from switchback.wire.stamp import Arm, Stamp, Status

START_US = 1_800_000_000 * SECOND_US
WATCHES, WARM_UP_S, SAMPLES, RENEW_S = 27, 20, 50, 60
OUTLASTING_US = 5_000
"""The rows of requests that began before an edge reach this far past it."""


class Stopwatch:
    """CPU seconds by part. A part inside another is taken out of that."""

    def __init__(self) -> None:
        self.spent_s: Counter[str] = Counter()
        self._inside = [""]

    @contextmanager
    def part(self, name: str) -> Iterator[None]:
        self._inside.append(name)
        began_s = time.process_time()
        yield
        took_s = time.process_time() - began_s
        self.spent_s[self._inside.pop()] += took_s  # type: ignore[assignment]
        self.spent_s[self._inside[-1]] -= took_s  # type: ignore[assignment]

    def timing(self, name: str, method: Callable[..., Any]) -> Callable[..., Any]:
        def timed(*arguments: Any) -> Any:
            with self.part(name):
                return method(*arguments)

        return timed


class Relay:
    """One stream, and its line as a shard sees that."""

    def __init__(self, cluster: str, number: int, rounding: Rounding, sizes: Counter[str]) -> None:
        stream = blake3(f"{cluster}{number}".encode()).hexdigest(16)
        self.call(Hello(1, "", cluster, stream, f"relay-{number}", "app", 0, 0))
        self._rounding, self._sizes, self._seq = rounding, sizes, 0
        self._under_way: tuple[tuple[Stamp, ...], int] = (), 0

    def call(self, hello: Hello) -> None:
        self.sender = Sender(hello, START_US)
        self.called_us, self.host = START_US, SimpleNamespace(detach=lambda _: None)

    def reply(self, *messages: Any, **_: object) -> None:
        self._sizes["replies"] += sum(len(encode_frame(each)) for each in messages if each is not None)

    def cut(self, sample: Batch, spans: list[tuple[int, tuple[Stamp, ...]]], now_us: int, open_: int) -> Send:
        """`spans` are when each of its groups begins, and `open_` requests are under way."""
        groups = []
        for group, (from_us, stamps) in zip(sample.groups, spans, strict=True):
            long = LongRequests(from_us - 300_000, 400_000)
            last_us = from_us + group.last_us - START_US
            groups.append(
                replace(group, stamps=stamps, first_us=from_us, last_us=last_us, long_requests=long)
            )
        before, self._under_way = self._under_way, (spans[-1][1], open_)
        changes: Counter[tuple[str, int]] = Counter()
        for (stamps, count), sign in (before, -1), (self._under_way, 1):
            changes.update({(each.experiment, each.block): sign * count for each in stamps})
        batch = replace(
            sample,
            stream=self.sender.hello.stream,
            seq=self._seq,
            watermark_us=now_us,
            groups=tuple(groups),
            copy_of=1,
            deaths=(),
            unrecorded=tuple(Unrecorded(*block, change) for block, change in changes.items() if change),
        )
        self._seq += 1
        return Send(msgspec.msgpack.encode(with_unrecorded_each(batch, self._rounding)), can_wait=True)


class Samples:
    """Packed rows, by the lengths of a batch's groups."""

    def __init__(self, rows_per_us: float, rounding: Rounding) -> None:
        self._rows_per_us, self._rounding = rows_per_us, rounding
        self._made: dict[tuple[tuple[int, ...], int], Batch] = {}

    def get(self, lengths_us: tuple[int, ...], number: int) -> Batch:
        if (key := (lengths_us, number % SAMPLES)) not in self._made:
            random = np.random.default_rng([*lengths_us, key[1]])
            groups, planes = zip(*(self._draw(length_us, random) for length_us in lengths_us), strict=True)
            batch = Batch(1, "", 0, START_US, (), groups, b"")
            self._made[key] = pack(batch, b"".join(planes), self._rounding, 0, key[1])
        return self._made[key]

    def _draw(self, length_us: int, random: np.random.Generator) -> tuple[Group, bytes]:
        rows = int(length_us * self._rows_per_us)
        steps = np.diff(np.sort(random.integers(0, length_us - 1000, rows)), prepend=0).astype("<u4")
        steps[0] = 0
        latency = np.exp(random.standard_normal(rows) * 0.6 + 0.7).astype("<f4")
        flags = [(random.random(rows) < share).view(np.uint8) for share in (0.55, 0.002)]
        planes = b"".join(c.view(np.uint8).reshape(rows, -1).T.tobytes() for c in (steps, latency, *flags))
        return Group((), METRICS, ("f", "B", "B"), rows, START_US, START_US + int(steps.sum())), planes


def experiment_text(options: argparse.Namespace, clusters: list[str], number: int, count: int) -> bytes:
    start_s = START_US // SECOND_US - (0 if options.young else 2 * options.block)
    start_s -= 0 if options.aligned else number * options.block // count
    text = EXPERIMENT.format(
        clusters=json.dumps(clusters),
        start=datetime.datetime.fromtimestamp(start_s, datetime.UTC).isoformat(),
        block_s=options.block,
        washout_ms=options.block * 250,
        seed=number,
    )
    text = text.replace('"eviction"', f'"experiment-{number}"').replace("policy =", f"policy-{number} =")
    return text.replace("0.99]", '0.99], precision = "0.1%"').encode()


def spans_of(plans: list[BlockPlan], from_us: int, to_us: int) -> tuple[list[Any], tuple[int, ...]]:
    """When each group of a batch begins, with its stamps, and how long each lasts."""
    plans = sorted(plans, key=lambda plan: plan.experiment)
    edges_us = sorted({from_us, *(plan.start_us for plan in plans if from_us < plan.start_us < to_us)})
    spans, lengths_us = [], []
    for at_us, until_us in pairwise([*edges_us, to_us]):
        held = (plan for plan in plans if plan.start_us <= at_us < plan.end_us)
        stamps = tuple(Stamp(p.experiment, p.version, p.block, Arm(p.arm), Status.CONFIRMED) for p in held)
        spans.append((at_us, stamps))
        lengths_us.append(until_us - at_us + OUTLASTING_US * (until_us < to_us))
    return spans, tuple(lengths_us)


class Run:
    def __init__(self, options: argparse.Namespace, count: int, meta: SqliteMeta) -> None:
        self.watch = Stopwatch()
        self.sizes: Counter[str] = Counter()
        self.rows = 0
        self._options, self._count, self._now_us = options, count, START_US - 3600 * SECOND_US
        self._catalog = Catalog(meta, lambda: Interval(self._now_us, self._now_us))
        self._shards: dict[str, OwnedShard] = {}
        self._relays: dict[OwnedShard, list[Relay]] = {}
        self._packs: dict[Lane, str] = {}
        self._seals: list[tuple[int, str]] = []
        """Each block's end, and its digest."""
        self._random, self._looks, self._offsets = Random(1), 0, itertools.count()

    def timing_parts(self) -> ExitStack:
        patches = ExitStack()
        for name, kind, method in (
            ("batches", Shard, "_take_messages"),
            ("seals", Shard, "_seal"),
            ("checkpoints", Ledger, "checkpoint"),
        ):
            patches.enter_context(patch.object(kind, method, self.watch.timing(name, getattr(kind, method))))
        return patches

    async def run(self) -> str:
        """Return the digest."""
        options, catalog = self._options, self._catalog
        await self._set_up()
        core = SimpleNamespace(catalog=catalog, shards=self._shards, healthy=True, time=catalog)
        core.owned = SimpleNamespace(before_claim=[])
        health = WatchHealth(cast(Any, core))
        samples = Samples(
            options.rows / options.every / SECOND_US, catalog.rounding(next(iter(self._shards)))
        )
        gc.collect()
        gc.freeze()
        for second in range(WARM_UP_S + options.block):
            if second == WARM_UP_S:
                self.rows = 0
                self.watch.spent_s.clear()
                self.sizes.clear()
            self._now_us = START_US + second * SECOND_US
            await catalog.move_horizons()
            await catalog.follow(CatalogRead(0, 0, self._now_us))
            for owned in self._shards.values():
                self._send(owned, samples, second)
                while self._step(owned, second).unfinished:
                    pass
            with self.watch.part("watch"):
                self._look(health, second)
        digests = [digest for _, digest in self._seals]
        for owned in self._shards.values():
            ledger = cast(Shard, owned.held).ledger
            digests.append(repr([sorted(each.long_requests.items()) for each in ledger.tallies()]))
            digests += (ledger.seal(*plan.place).digest() for plan in owned.state.open_plans())
        return blake3("".join(digests).encode()).hexdigest(6)

    async def _set_up(self) -> None:
        options, catalog, clock = self._options, self._catalog, SystemClock()
        clusters = [f"cache-{number:02}" for number in range(options.shards)]
        for number in range(self._count):
            text = experiment_text(options, clusters, number, self._count)
            await catalog.create(parse_experiment(text, "benchmark").experiment)
        self._now_us = START_US
        await catalog.refresh()
        owner = self._owner = SimpleNamespace(server_token="", catalog=catalog, clock=clock, pace=Pace(clock))
        owner.redial_us = owner.gather_us = 0
        for cluster in clusters:
            owned = self._shards[cluster] = OwnedShard(cluster, cast(Any, owner))
            owned.held = Shard(LogWriter(cluster, Head(), 1), Ledger.empty(cluster), owned.senders, catalog)
            self._relays[owned] = [
                Relay(cluster, n, catalog.rounding(cluster), self.sizes) for n in range(options.streams)
            ]
            for relay in self._relays[owned]:
                owned.attach(cast(Any, relay))

    def _send(self, owned: OwnedShard, samples: Samples, second: int) -> None:
        every_s = self._options.every
        spans, lengths_us = spans_of(
            owned.state.open_plans(), self._now_us - every_s * SECOND_US, self._now_us
        )
        for number, relay in enumerate(self._relays[owned], second):
            if second >= every_s and number % every_s == 0:
                sample, open_ = samples.get(lengths_us, number), self._random.randint(20, 45)
                owned.receive(cast(Any, relay), relay.cut(sample, spans, self._now_us, open_))
            if number % RENEW_S == 0:
                owned.receive(cast(Any, relay), Renew(can_wait=True))

    def _step(self, owned: OwnedShard, second: float, budget_bytes: int = 1 << 25) -> Ready:
        shard = cast(Shard, owned.held)
        with self.watch.part("steps"):
            ready = cast(Ready, shard.step(self._now_us, int(second * SECOND_US), budget_bytes, ()))
            lanes = shard.lanes(ready.draft) if ready.draft else []
        if draft := ready.draft:
            for lane in lanes:
                self._packs.setdefault(lane, new_name("raw", self._random, PackGroup(0, lane)))
            packs = [self._packs[lane] for lane in lanes]
            raw = list(map(self._store, packs, draft.raw))
            kept = [self._store(packs[0], data) for data in draft.kept]
            shard.log.committed(shard.log.move(draft, raw, kept).head, 1, self._now_us)
            self.sizes["steps"] += len(draft.raw[0])
            self.sizes["checkpoints"] += sum(map(len, draft.raw[1:]))
        with self.watch.part("answers"):
            owned.answer(ready, Welcome(("a:1",)))
        self.rows += ready.delivered
        self._seals += ((each.plan.end_us, each.digest()) for each in ready.reports if isinstance(each, Seal))
        return ready

    def _store(self, pack: str, data: bytes) -> Ref:
        return Ref(pack, next(self._offsets), len(data), bytes(32))

    def _look(self, health: WatchHealth, second: int) -> None:
        """Each watch that has an experiment asks, and so does the time keeper's."""
        health.pass_second()
        names, watches = list(self._catalog.records), min(self._count + 1, WATCHES)
        while self._looks < second * watches / LOOK_EVERY_S:
            self._looks += 1
            ages_s = dict.fromkeys(names[self._looks % watches :: WATCHES], 1000.0)
            watching = Watching(ages_s=ages_s, wants_all=self._looks % watches == watches - 1)
            msgspec.msgpack.encode(health.totals(watching))


async def measure(options: argparse.Namespace, count: int) -> None:
    with tempfile.TemporaryDirectory() as folder:
        run = Run(options, count, meta := SqliteMeta(f"{folder}/meta.sqlite"))
        with run.timing_parts():
            digest = await run.run()
        await meta.close()
    parts_ns = {name: each / run.rows * 1e9 for name, each in sorted(run.watch.spent_s.items()) if name}
    print(
        f"{count:3} experiments: {sum(parts_ns.values()):5.1f} ns =",
        " + ".join(f"{name} {each:.1f}" for name, each in parts_ns.items()),
        "| bytes:",
        ", ".join(f"{name} {size / run.rows:.3f}" for name, size in sorted(run.sizes.items())),
        f"| seals {digest}",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--experiments", type=int, nargs="+", default=[1, 10, 30, 100])
    for name, value in {"shards": 2, "streams": 37, "rows": 26_000, "every": 2, "block": 300}.items():
        parser.add_argument(f"--{name}", type=int, default=value)
    parser.add_argument("--aligned", action="store_true", help="all experiments' blocks begin together")
    parser.add_argument("--young", action="store_true", help="the experiments begin with the run")
    options = parser.parse_args()
    keep_freed_buffers()
    gc.set_threshold(20_000)  # These two as in a server.
    for count in options.experiments:
        asyncio.run(measure(options, count))


if __name__ == "__main__":
    main()
