"""Real shard logs, written as an owner would write them, in a store whose segments a test can take away."""

from array import array

import msgspec
from blake3 import blake3

from switchback.errors import UnavailableError
from switchback.ledger.ledger import Ledger
from switchback.ledger.records import Deliver, Join, Open, Sealed, Step, Upgrade
from switchback.ledger.seal import LATEST_FORMAT, Seal
from switchback.log.chain import LogWriter
from switchback.schedule.experiment import Experiment, Metric
from switchback.schedule.grants import Schedule
from switchback.schedule.versions import ExperimentRecord
from switchback.segments.store import Ref
from switchback.server.results.blocks import block_page
from switchback.server.scans.scan import Scan
from switchback.wire.batch import Rows, encode_batch
from switchback.wire.stamp import Stamp, Status

S = 1_000_000
T0 = 1_800_000_000 * S
BLOCK_S = 20


def new_record(name="e", clusters=("a", "b"), blocks=40, metrics=("x",), seed=1):
    experiment = Experiment(
        name=name,
        weights=dict.fromkeys(clusters, 1.0),
        start_us=T0,
        block_us=BLOCK_S * S,
        washout_us=5 * S,
        blocks=blocks,
        seed=seed,
        primary=metrics[0],
        metrics={metric: Metric("lower", (0.5,)) for metric in metrics},
        missing_after_us=5 * S,
        coin="matched",
    )
    return msgspec.structs.replace(ExperimentRecord.begin(experiment), horizon=blocks)


class MemoryStore:
    def __init__(self):
        self.segments = {}
        self.hidden = set()
        self.gets = 0

    async def put(self, kind, segments, group=None):
        refs = [Ref(kind, 0, len(segment), blake3(segment).digest()) for segment in segments]
        self.segments.update(zip(refs, segments, strict=True))
        self.hidden = self.hidden - set(refs)  # A real store would give the same bytes a new place.
        return refs

    async def get(self, ref):
        self.gets += 1
        if ref in self.hidden:
            raise UnavailableError("no server has the segment")
        return self.segments[ref]


class Owner:
    """One cluster with the streams s0 and s1. `seals` and `sent` are the test's own record of it."""

    def __init__(self, meta, store, cluster, *records):
        self.meta, self.store, self.cluster = meta, store, cluster
        self.schedules = {record.name: Schedule(record) for record in records}
        self.ledger = Ledger.empty(cluster)
        self.log = None
        self.seals = []
        self.sent = []
        self.seqs = {}
        self.second = 0

    def stamp(self, block, name="e", status=Status.CONFIRMED):
        plan = self.schedules[name].plans(self.cluster, block, T0 + block * BLOCK_S * S)[0]
        return Stamp(name, plan.version, block, plan.arm, status)

    def batch(self, stream, watermark_s, *groups, shift_us=0):
        """Each group is (stamps, seconds, {metric: values})."""
        seq = self.seqs[stream] = self.seqs.get(stream, -1) + 1
        rows = [
            Rows(
                tuple(stamps),
                [T0 + round(second * S) for second in seconds],
                {name: v if isinstance(v, array) else array("d", v) for name, v in columns.items()},
            )
            for stamps, seconds, columns in groups
        ]
        times_us = [time_us + shift_us for group in rows for time_us in group.times_us]
        self.sent += [(stream, seq, row, time_us) for row, time_us in enumerate(times_us)]
        watermark_us = None if watermark_s is None else T0 + watermark_s * S
        return Deliver(encode_batch(stream, seq, watermark_us, rows), shift_us, False)

    async def step(self, second, *records, checkpoint=False, forge=lambda seal: (seal, seal.digest())):
        """`forge` gives the seal to publish and the digest to log."""
        if self.log is None:
            self.log = await LogWriter.claim(self.meta, self.cluster, "test")
            records = [*(Join(stream, f"node-{stream}", "app", T0) for stream in ("s0", "s1")), *records]
        ledger, at_us, self.second = self.ledger, T0 + second * S, second
        state_before = ledger.checkpoint() if checkpoint else None
        opens = [
            Open(plan)
            for name, schedule in self.schedules.items()
            for plan in schedule.plans(self.cluster, ledger.state.opened.get(name, -1) + 1, at_us)
        ]
        upgrade = [Upgrade(LATEST_FORMAT)] * bool(ledger.upgrade_due())
        step = Step(at_us, second * S, [*upgrade, *opens, *records])
        reports = ledger.replay(step)
        for plan in ledger.due():
            seal, digest = forge(ledger.seal(plan.experiment, plan.block))
            step.records.append(Sealed(plan.experiment, plan.block, digest))
            reports.append(seal)
        self.seals += [report for report in reports if isinstance(report, Seal)]
        draft = self.log.draft(step, reports, state_before)
        head = self.log.next_head(
            draft, await self.store.put("raw", draft.raw), await self.store.put("kept", draft.kept)
        )
        outcome = await self.meta.transact(put={self.log.key: msgspec.msgpack.encode(head)})
        self.log.committed(head, outcome.revision, at_us)

    async def run(self, blocks, streams=("s0", "s1"), **options):
        """Deliver and seal that many more blocks, with a checkpoint now and then."""
        if self.log is None:
            await self.step(0)
        first = self.second // BLOCK_S
        for block in range(first, first + blocks):
            start, end = block * BLOCK_S, (block + 1) * BLOCK_S
            stamps = [self.stamp(block, name) for name in self.schedules]
            values = [(block * 7 + i * 3 + ord(self.cluster[0])) % 11 + 0.1 for i in range(4)]
            group = stamps, [start + 1, start + 6, start + 12, start + 19.5], {"x": values}
            await self.step(end, *(self.batch(s, end, group) for s in streams), checkpoint=block % 3 == 1)
            await self.step(end + 4, **options)

    def scan(self, kind, name="e", blocks=None, late=None):
        seals = [
            s for s in self.seals if s.plan.experiment == name and (not blocks or s.plan.block in blocks)
        ]
        digests = {seal.plan.block: seal.digest() for seal in seals}
        first = blocks.start if blocks else 0
        return Scan(
            kind, self.schedules[name].record, self.cluster, self.log.head, first, digests, late or {}
        )


async def listed(reader, name="e", clusters=("a", "b"), blocks=range(10**6)):
    found, after = [], None
    while True:
        page = await block_page(reader, name, clusters, blocks, after)
        found += page.blocks
        if page.next is None:
            return found
        after = found[-1].cluster, found[-1].block
