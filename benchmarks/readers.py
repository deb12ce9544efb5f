"""Many large experiments at a block's end: python -m benchmarks.readers [--experiments 100] [--servers 24]

All experiments seal a block at one instant, which is the worst case. One process summarizes those seals, as
the senior server's reader does. Another is the reader that is dealt the most experiments. It is asked for
each one's results once a second. There is no HTTP, and the summaries are on a shared disk.
The quiet rest of each 20-minute block is not waited for: a sample of reads stands for it. Then that reader's
death is dealt with, and `benchmarks.watch_look` times the harm watch.

Only the last two blocks are sealed for every experiment. All share one experiment's summaries of the earlier
ones, since 40 million seals would take hours to make. Each still has a panel and an analysis of its own.
"""

import argparse
import asyncio
import multiprocessing
import resource
import tempfile
import time
import unittest.mock
from collections import defaultdict
from functools import partial
from multiprocessing.connection import Connection
from pathlib import Path
from typing import cast

import msgspec
import numpy as np
import uvloop

from benchmarks import watch_look
from benchmarks.reports import Logs, histories_of
from switchback.analysis.results import results
from switchback.cli.results import PATIENCE_US
from switchback.clock import SystemClock
from switchback.metadata.sqlite import SqliteMeta
from switchback.schedule.grants import Schedule
from switchback.schedule.versions import ExperimentRecord
from switchback.segments.replicated.disks import DiskSegments
from switchback.segments.store import Ref, SegmentStore
from switchback.server.placement.assignment import Assignment
from switchback.server.placement.heartbeat import Member
from switchback.server.results import follower as follower_module
from switchback.server.results.follower import Follower
from switchback.server.results.reader import Reader
from switchback.server.results.stand_ins import StandIns
from switchback.server.results.summaries import SUMMARIES, Directory, load, store_all


class Files:
    """A store of segments that two processes can share."""

    def __init__(self, folder: Path) -> None:
        self._folder, self._count = folder, 0

    async def put(self, _: str, segments: list[bytes]) -> list[Ref]:
        refs = []
        for data in segments:
            self._count += 1
            (self._folder / str(self._count)).write_bytes(data)
            refs.append(Ref("file".ljust(37), self._count, len(data), self._count.to_bytes(32)))
        return refs

    async def get(self, ref: Ref) -> bytes:
        return (self._folder / str(ref.offset)).read_bytes()


def open_logs(options: argparse.Namespace, folder: Path) -> tuple[list[ExperimentRecord], Logs]:
    first = histories_of(options)[0].experiment
    begun = (
        ExperimentRecord.begin(msgspec.structs.replace(first, name=f"e{n}"))
        for n in range(options.experiments)
    )
    records = [msgspec.structs.replace(each, horizon=options.blocks) for each in begun]
    return records, Logs(records[:1], cast(DiskSegments, Files(folder)), SqliteMeta(folder / "meta"))


def hands_of(
    records: list[ExperimentRecord], servers: int, dead: str = ""
) -> dict[str, list[ExperimentRecord]]:
    """By server, the largest first."""
    names = tuple(name for n in range(servers) if (name := f"server-{n + 1}") != dead)
    members = {name: Member(name=name, api_url="", ingest_address="", pid=0, data_dir="") for name in names}
    assignment, hands = Assignment(members=members, readers=names), defaultdict(list)
    for record in records:
        hands[cast(Member, assignment.reader_of(record.name)).name].append(record)
    return dict(sorted(hands.items(), key=lambda pair: -len(pair[1])))


async def share_summaries(logs: Logs, records: list[ExperimentRecord]) -> None:
    store, entry = cast(SegmentStore, logs), (await logs.meta.transact(read=[SUMMARIES])).entries[SUMMARIES]
    old = await load(store, msgspec.msgpack.decode(entry.value, type=Ref), Directory)
    indexes = {each.name: old.indexes["e0"] for each in records}
    (ref,) = await store_all(store, [Directory(old.cursors, indexes)])
    await logs.meta.transact(put={SUMMARIES: msgspec.msgpack.encode(ref)})
    logs.schedules = [Schedule(each) for each in records]


async def publish(options: argparse.Namespace, folder: Path) -> None:
    records, logs = open_logs(options, folder)
    follower = Follower(logs.meta, cast(SegmentStore, logs))
    for block in range(options.blocks - 2):
        await logs.seal(block, stored=False)
        await follower.publish_if_due()
    with unittest.mock.patch.multiple(follower_module, PUBLISH_REPORTS=1, PUBLISH_REPORTS_PER_SHARD=0):
        await follower.publish_if_due()
    await share_summaries(logs, records)
    ours, theirs = multiprocessing.Pipe()
    spawn = multiprocessing.get_context("spawn")
    (reader := spawn.Process(target=run_reader, args=(options, folder, theirs), daemon=True)).start()
    theirs.close()
    for block in range(options.blocks - 2, options.blocks):
        ours.recv()
        await logs.seal(block, stored=True)
        ours.send(began := time.monotonic())
        await follower.publish_if_due()
        print(f"block {block}: summarized in {time.monotonic() - began:.1f} s", flush=True)
    reader.join()
    assert reader.exitcode == 0
    dealt = max(map(len, hands_of(records, options.servers).values()))
    print(f"a look of the watch over {dealt}:")
    await watch_look.measure(options.experiments, options.clusters, looks=20, dealt=dealt)
    await logs.meta.close()


async def read(options: argparse.Namespace, folder: Path, publisher: Connection) -> None:
    records, logs = open_logs(options, folder)
    hands = hands_of(records, options.servers)
    server, hand = next(iter(hands.items()))
    all_waits_s, weights = list[float](), list[float]()
    reader = Reader(logs.meta, cast(SegmentStore, logs), lambda _: True, lambda _: not options.drop_panels)

    stand_ins, ages_s = StandIns(SystemClock().monotonic_us), [0.0]

    async def wait_s(record: ExperimentRecord, blocks: int, is_current: bool = False) -> float:
        """As the command asks, or as the server does when a pair is sealed."""
        began, ask = (
            time.monotonic(),
            stand_ins.current if is_current else partial(stand_ins.within, PATIENCE_US),
        )
        found = await ask(record, (), partial(reader.analyze, record, results))
        assert found.age_us or (found.seals and found.seals.count == options.clusters * (blocks - blocks % 2))
        ages_s.append((found.age_us or 0) / 1e6)
        return time.monotonic() - began

    async def waits_s(blocks: int, is_current: bool = False) -> list[float]:
        return await asyncio.gather(*(wait_s(each, blocks, is_current) for each in hand))

    print(f"{len(hand)} panels from nothing: {max(await waits_s(options.blocks - 2)):.1f} s", flush=True)
    for blocks in options.blocks - 1, options.blocks:
        publisher.send(None)
        sealed_at, asked = publisher.recv(), [asyncio.create_task(waits_s(blocks, is_current=True))]
        while not (await asyncio.wait(asked[:1], timeout=sealed_at + len(asked) - time.monotonic()))[0]:
            asked.append(asyncio.create_task(waits_s(blocks)))
        fresh_s = time.monotonic() - sealed_at
        busy = np.concatenate(await asyncio.gather(*asked[1:], waits_s(blocks)))
        quiet = np.concatenate([await waits_s(blocks) for _ in range(20)])
        quiet_reads = max(len(hand) * hand[0].experiment.block_us / 1e6 - len(busy), 0)
        all_waits_s += *busy, *quiet
        weights += [1] * len(busy) + [quiet_reads / len(quiet)] * len(quiet)
        print(
            f"block {blocks - 1}: all fresh in {fresh_s:.1f} s. Meanwhile {sum(busy > 2)} of {len(busy)} "
            f"reads took over 2 s, at worst {busy.max():.1f} s. "
            f"Afterwards {np.median(quiet):.3f} s at the median, at worst {quiet.max():.3f} s",
            flush=True,
        )
    p99_s = np.quantile(all_waits_s, 0.99, weights=weights, method="inverted_cdf")
    slow = np.average(np.array(all_waits_s) > 2, weights=weights)
    print(f"over the whole pair: {p99_s:.2f} s at p99, and {slow:.2%} of reads took over 2 s")
    print(f"the oldest results that stood in were {max(ages_s):.0f} s old")
    after = hands_of(records, options.servers + (options.servers == 1), dead=server)
    moved = [each for name, its in after.items() for each in its if each not in hands.get(name, ())]
    reader = Reader(logs.meta, cast(SegmentStore, logs))
    print(
        f"its death moves {len(moved)} experiments, of which {sum(each in hand for each in moved)} were its "
        f"own. One's next reader answers after {await wait_s(moved[0], options.blocks, True):.1f} s"
    )
    print(f"the reader's peak: {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1e6:.1f} GB")
    await logs.meta.close()


def run_reader(options: argparse.Namespace, folder: Path, publisher: Connection) -> None:
    uvloop.run(read(options, folder, publisher))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in ("experiments", 100), ("servers", 24), ("clusters", 400), ("blocks", 1008):
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--drop-panels", action="store_true", help="keep no more than if none were dealt")
    with tempfile.TemporaryDirectory() as scratch:
        uvloop.run(publish(parser.parse_args(), Path(scratch)))
