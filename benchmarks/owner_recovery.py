"""What a takeover and its backlog cost an owner, by phase. Time is simulated, and segments stay in memory.

    python -m benchmarks.owner_recovery [--experiments 10] [--outage 60] [--shards 8] [--streams 250]

The load is that of `owner_cost`, by default as in the run of 100 million a second. After a steady half minute
the shards have no owner for `--outage` seconds. A new one replays them, greets every node, and takes what
has piled up, within the nodes' credit and its own budget, until every block that has ended is sealed.
The digest of all seals must be the same for any budget, and for two versions of the code.
"""

import argparse
import asyncio
import gc
import tempfile
from collections import Counter, deque
from collections.abc import Sequence
from typing import Any, cast

from blake3 import blake3

from benchmarks.owner_cost import START_US, Relay, Run, Samples, spans_of
from switchback.clock import SECOND_US
from switchback.log.chain import LogWriter
from switchback.metadata.sqlite import SqliteMeta
from switchback.segments.pack import new_name
from switchback.segments.replicated.heap import keep_freed_buffers
from switchback.segments.store import PackGroup, Ref, SegmentKind
from switchback.server.catalog.catalog import CatalogRead
from switchback.server.ingest import errands, limits
from switchback.server.ingest.owned_shard import OwnedShard
from switchback.server.ingest.shard import Shard
from switchback.wire.messages import Send

STEADY_S = 30


class Recovery(Run):
    def __init__(self, options: argparse.Namespace, meta: SqliteMeta) -> None:
        super().__init__(options, options.experiments, meta)
        self.counts: Counter[str] = Counter()
        self._stores = errands.Stores(meta, self)
        self._segments: dict[Ref, bytes] = {}
        self._spools: dict[Relay, deque[Send]] = {}

    async def put(self, kind: SegmentKind, segments: Sequence[bytes], group: Any = None) -> list[Ref]:
        self.counts["archived kB"] += sum(map(len, segments)) // 1000
        return [self._store(new_name(kind, self._random, PackGroup()), each) for each in segments]

    async def get(self, ref: Ref) -> bytes:
        return self._segments[ref]

    async def run(self) -> str:
        options = self._options
        await self._set_up()
        rounding = self._catalog.rounding(next(iter(self._shards)))
        samples = Samples(options.rows / options.every / SECOND_US, rounding)
        for second in range(STEADY_S):
            await self._go_to(second)
            for owned in self._shards.values():
                self._send(owned, samples, second)
                self._step(owned, second)
        for second in range(STEADY_S, end_s := STEADY_S + options.outage):
            await self._go_to(second)
        for owned in self._shards.values():
            self._spool(owned, samples, end_s)
        self.rows = 0
        self.watch.spent_s.clear()
        gc.collect()
        gc.freeze()
        for owned in list(self._shards.values()):
            await self._take_over(owned)
        reported_us = self._now_us - (options.every + 1) * SECOND_US
        await self._drain(end_s, reported_us)
        digests = sorted(digest for end_us, digest in self._seals if end_us <= reported_us)
        self.counts["seals"] = len(digests)
        return blake3("".join(digests).encode()).hexdigest(6)

    def _store(self, pack: str, data: bytes) -> Ref:
        self._segments[ref := super()._store(pack, data)] = data
        return ref

    async def _go_to(self, second: float) -> None:
        self._now_us = START_US + int(second * SECOND_US)
        await self._catalog.move_horizons()
        await self._catalog.follow(CatalogRead(0, 0, self._now_us))

    def _spool(self, owned: OwnedShard, samples: Samples, end_s: int) -> None:
        every_s, state = self._options.every, owned.state
        plans = state.open_plans() + (self._catalog.plans(owned.name, state.opened, self._now_us) or [])
        for second in range(STEADY_S, end_s):
            now_us = START_US + second * SECOND_US
            spans, lengths_us = spans_of(plans, now_us - every_s * SECOND_US, now_us)
            # What is under way at a block's last report may end before its seal, or after.
            under_way = 0 if any(plan.end_us == now_us for plan in plans) else 30
            for number, relay in enumerate(self._relays[owned], second):
                if number % every_s == 0:
                    send = relay.cut(samples.get(lengths_us, number), spans, now_us, under_way)
                    self._spools.setdefault(relay, deque()).append(send)
                    self.counts["batches"] += 1

    async def _take_over(self, old: OwnedShard) -> None:
        owned = self._shards[old.name] = OwnedShard(old.name, cast(Any, self._owner))
        with self.watch.part("replay"):
            writer = LogWriter(old.name, cast(Shard, old.held).log.head, 1)
            owned.held = Shard(writer, await writer.load(self), owned.senders, self._catalog)
        self._relays[owned] = self._relays.pop(old)
        with self.watch.part("attaching"):
            for relay in self._relays[owned]:
                relay.call(relay.sender.hello)
                owned.attach(cast(Any, relay))

    async def _drain(self, second: float, reported_us: int) -> None:
        """The ledger's clock stands still until the backlog is in, so that seals do not depend on pace."""
        budget_bytes = int(self._options.budget * (1 << 20)) // len(self._shards)
        while waiting := [each for each in self._shards.values() if self._is_behind(each, reported_us)]:
            for owned in waiting:
                with self.watch.part("receiving"):
                    for relay in self._relays[owned]:
                        spool, sender = self._spools[relay], relay.sender
                        while spool and not sender.lacks_credit:
                            owned.receive(cast(Any, relay), spool.popleft())
                ready = self._step(owned, second, budget_bytes)
                self.counts["steps"] += 1
                with self.watch.part("errands"):
                    for errand in ready.errands:
                        await errands.run(errand, self._stores, owned.name)
            self.counts["commits"] += 1
            second += 0.25

    def _is_behind(self, owned: OwnedShard, reported_us: int) -> bool:
        is_sending = owned.senders.waiting() or any(map(self._spools.get, self._relays[owned]))
        return bool(is_sending) or any(plan.end_us <= reported_us for plan in owned.state.open_plans())


async def measure(options: argparse.Namespace) -> None:
    with tempfile.TemporaryDirectory() as folder:
        run = Recovery(options, meta := SqliteMeta(f"{folder}/meta.sqlite"))
        with run.timing_parts():
            digest = await run.run()
        await meta.close()
    spent_s = {name: each for name, each in run.watch.spent_s.items() if name}
    print(
        ", ".join(f"{count} {name}" for name, count in run.counts.items()),
        f"| seals {digest}\nCPU ms:",
        " + ".join(f"{name} {each * 1000:.0f}" for name, each in sorted(spent_s.items())),
        f"\n{sum(spent_s.values()) / run.counts['batches'] * 1e6:.0f} µs a batch,",
        f"{sum(spent_s.values()) / run.rows * 1e9:.2f} ns a row",
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    numbers = {"experiments": 10, "outage": 60, "shards": 8, "streams": 250, "rows": 10_000, "every": 10}
    for name, value in (numbers | {"block": 1200, "budget": 2 * limits.BUDGET_BYTES / (1 << 20)}).items():
        parser.add_argument(f"--{name}", type=type(value), default=value)
    parser.add_argument("--room", type=int, default=limits.OPEN_SUMMARIES, help="for overdue summaries")
    parser.set_defaults(aligned=True, young=True)
    keep_freed_buffers()
    gc.set_threshold(20_000)
    options = parser.parse_args()
    limits.OPEN_SUMMARIES = options.room
    asyncio.run(measure(options))


if __name__ == "__main__":
    main()
