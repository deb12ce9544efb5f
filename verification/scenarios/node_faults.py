"""Flip skew, the stampede, and a halt."""

import os
import signal
import time
from collections import defaultdict
from collections.abc import Iterable
from itertools import pairwise
from pathlib import Path

import numpy as np

from switchback.clock import SECOND_US
from switchback.fleet.reconcile import category
from switchback.fleet.recorder import Diary
from switchback.fleet.report import rows
from switchback.wire.stamp import Status
from verification.harness import network
from verification.harness.network import FAR, NODES, SERVERS
from verification.scenarios.clock import steady_us
from verification.scenarios.findings import Finding, none_of, seconds
from verification.scenarios.stage import NAME, Stage
from verification.scenarios.waits import Span, Waits

SAMPLE_S = 0.25


def flip_skew(stage: Stage) -> None:
    """Wall clocks spread over 2 s and stepping, frozen nodes, and requests that outlive their block."""
    size, block_s = stage.size, stage.size.pick(ci=4, full=10)
    stage.begin(block_s)
    healthy = stage.load(clock_spread_s=2, clock_step_s=3)
    sick = stage.load(
        nodes=max(size.clusters, size.nodes // 20),
        rate=size.rate / 20,
        seed=1,
        clock_spread_s=2,
        clock_step_s=3,
        slow_s=1.2 * block_s,
    )
    stage.warm_up()
    first = stage.reach(0.5) + 1
    for frozen_blocks in size.pick(ci=(0.5, 1.5), full=(0.5, 1.5, 0.5, 2.5)):
        stage.reach(0.8)
        stage.say(f"freezing {sick.fleet.spec.nodes} nodes for {frozen_blocks} blocks")
        _signal(sick.fleet.pids, signal.SIGSTOP)
        stage.sleep(frozen_blocks * block_s)
        _signal(sick.fleet.pids, signal.SIGCONT)
    last = stage.reach(0.5)
    stage.finish()

    by_clock_us: defaultdict[int, list[int]] = defaultdict(list)
    seen_us: defaultdict[int, list[int]] = defaultdict(list)
    for diary in healthy.fleet.diaries:
        for before, change in pairwise(diary.with_status(Status.CONFIRMED)):
            (old,), (new,) = before.stamps, change.stamps
            if diary.role == "app" and old.arm != new.arm and first <= new.block <= last:
                assert change.lag_us is not None
                by_clock_us[new.block].append(change.lag_us)
                seen_us[new.block].append(change.by_us)
    kept = [row for row in rows(healthy.fleet.tally) if row.kept and first <= row.block < last]
    excluded = sum(row.count for row in kept if category(row) != "included")
    outlived = [
        row for row in rows(sick.fleet.tally) if row.stamp_block not in (None, row.block) and row.kept
    ]
    stage.findings += [
        Finding("flips on healthy nodes", sum(map(len, seen_us.values())), at_least=1),
        Finding("a flip's delay after the first node's, p99", _p99_ms(by_clock_us), "ms", None, 20, True),
        Finding(
            "the same as a polling thread saw it, with its own delays", _p99_ms(seen_us), "ms", timed=True
        ),
        Finding(
            "excluded outside washout, on healthy nodes",
            100 * excluded / sum(row.count for row in kept),
            "%",
            at_most=0.1,
            timed=True,
        ),
        Finding("requests that outlived their block and washout", sum(r.count for r in outlived), at_least=1),
    ]


def stampede(stage: Stage) -> None:
    """400 nodes join mid-block on spools from the other arm, while every connection is reset."""
    size = stage.size
    joiners = size.pick(ci=8, full=400)
    stage.begin(size.pick(ci=6, full=12))
    stale_dir = stage.folder / "stale"
    earlier = stage.load(
        FAR, nodes=joiners, rate=size.rate / 20, seed=1, spool_dir=str(stale_dir), flush_s=0, autoscale_s=0
    )
    earlier.handed_over = True
    # A real node has an interpreter to itself. Packed by the hundred, joiners would time the wait for theirs.
    processes = size.pick(ci=1, full=10)
    load = stage.load(clock_spread_s=2, autoscale_s=0)
    growing = stage.load(
        nodes=max(size.clusters, size.nodes // 20),
        rate=size.rate / 20,
        seed=3,
        late_nodes=joiners,
        clock_spread_s=2,
        autoscale_s=0,
        processes=processes,
    )
    stage.warm_up()
    while stage.reach(0.3) % 2:  # The two blocks of a pair have opposite arms.
        pass
    stage.say(f"{joiners} nodes are cut off, and stop with full spools")
    with network.dropping(network.between([FAR], SERVERS)):
        stage.sleep(1.5)
        earlier.fleet.stop()
        left = earlier.report.result()
    while not stage.reach(0.3) % 2:
        pass
    growing.fleet.join_late()
    join_s = stage.wait("the joiners are due", lambda: growing.fleet.late_join_s, 0.01)
    time.sleep(max(0, join_s - time.monotonic() - 0.1))
    spools = _move_spools(stale_dir, stage.folder / "spools")
    time.sleep(max(0, join_s - time.monotonic()))
    joined_us = steady_us() - SECOND_US
    stage.say(f"{joiners} nodes join, and all reconnect")
    reset_us = steady_us()
    reset = network.reset_connections(NODES)
    stage.settle()
    stage.wait_sealed(stage.reach(0.5))
    spike = _boundary_spike(stage, size.pick(ci=1, full=4))
    stage.say(f"{joiners} more join, with no reset")
    alone = stage.load(FAR, nodes=joiners, rate=size.rate / 100, seed=2, autoscale_s=0, processes=processes)
    stage.warm_up()
    stage.finish()

    new = [diary for diary in growing.fleet.diaries if diary.opened_us > joined_us]
    waits_us = _waits_to_confirm_us(new)
    everyone = [*load.fleet.diaries, *growing.fleet.diaries]
    stage.findings += [
        Finding("stale spools", spools, at_least=joiners),
        Finding("measurements in them, all counted in their own block", left.unanswered, at_least=1),
        Finding("connections reset", reset, at_least=size.nodes // 2),
        Finding("joiners that were confirmed", len(waits_us), at_least=joiners),
        seconds("slowest joiner, from `connect` to confirmed", max(waits_us) / SECOND_US, 2),
        seconds("the same with no reset", max(_waits_to_confirm_us(alone.fleet.diaries)) / SECOND_US, 2),
        Waits(everyone).longest("after the reset", Span(reset_us, steady_us())),
        Finding(
            "peak rate of packets from nodes, at a boundary over mid-block", spike, "x", None, 1.25, True
        ),
    ]


def halt(stage: Stage) -> None:
    """A halt reaches every connected node."""
    stage.begin(stage.size.pick(ci=4, full=10))
    load = stage.load(autoscale_s=0)
    stage.warm_up()
    stage.reach(0.5)
    stage.say("halting")
    sent_us = steady_us()
    stage.client.post(f"/v1/experiments/{NAME}/halt")
    stage.wait_sealed(stage.reach(0.5))
    stage.finish()

    waits_us, relapses = [], []
    for diary in load.fleet.diaries:
        if halted := next(diary.with_status(Status.HALTED), None):
            waits_us.append(halted.by_us - sent_us)
            relapses += [diary.node for c in diary.with_status(Status.CONFIRMED) if c.by_us > halted.by_us]
    excluded = sum(seal.excluded.get("halted", 0) for seal in stage.reader.seals.values())
    stage.findings += [
        Finding("nodes that halted", len(waits_us), at_least=len(load.fleet.diaries)),
        none_of("nodes that were confirmed again", relapses),
        Finding("measurements excluded as halted", excluded, at_least=1),
        seconds("slowest node, from sending the halt", max(waits_us) / SECOND_US, 1),
    ]


def _waits_to_confirm_us(diaries: Iterable[Diary]) -> list[int]:
    firsts = ((diary, next(diary.with_status(Status.CONFIRMED), None)) for diary in diaries)
    return [change.by_us - diary.opened_us for diary, change in firsts if change]


def _signal(pids: Iterable[int], number: signal.Signals) -> None:
    for pid in pids:
        os.kill(pid, number)


def _p99_ms(by_block_us: dict[int, list[int]]) -> float:
    delays_us = np.concatenate([np.array(each) - min(each) for each in by_block_us.values()])
    return float(np.quantile(delays_us, 0.99)) / 1000


def _move_spools(source: Path, target: Path) -> int:
    """As when machines come back with their old disks."""
    spools = list(source.glob("*/*/*"))
    for spool in spools:
        spool.rename(target / spool.relative_to(source))
    return len(spools)


def _boundary_spike(stage: Stage, boundaries: int) -> float:
    """The busiest quarter second within a second of a boundary, over the same for the middles of blocks."""
    experiment, peaks = stage.experiment, {0.0: 0.0, 0.5: 0.0}
    for _ in range(boundaries):
        for share in peaks:
            stage.reach(share - SECOND_US / experiment.block_us)
            samples = []
            for _ in range(round(2 / SAMPLE_S) + 1):
                samples.append((network.packets_sent(NODES), time.monotonic()))
                time.sleep(SAMPLE_S)
            peaks[share] = max(peaks[share], *((m - n) / (t - s) for (n, s), (m, t) in pairwise(samples)))
    return peaks[0.0] / peaks[0.5]
