"""However a cluster's streams are split, and whenever, its seals and answers are those of one ledger."""

import math
from collections import Counter
from random import Random

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from switchback.analysis.inputs.absences import absences_of
from switchback.ledger import merge as merging
from switchback.ledger.ledger import Ledger
from switchback.ledger.merge import merge, whole
from switchback.ledger.records import (
    Deliver,
    Join,
    Leave,
    Mark,
    Open,
    PartClosed,
    PartMerged,
    Sealed,
    Split,
    Unlist,
    Upgrade,
)
from switchback.ledger.refold import Refold
from switchback.ledger.seal import LATEST_FORMAT
from switchback.ledger.shards import FIRST, shard_for, shard_name, start_of
from switchback.ledger.split import upper_half
from switchback.wire.batch import Death, Dropped, Unrecorded, decode_batch, encode_batch
from switchback.wire.labels import column_name, with_labels
from switchback.wire.node_report import NodeReport
from switchback.wire.stamp import Status
from switchback.wire.vouch import CacheReport, Vouch
from tests.ledger.driver import T0, S, plan, rows, stamp

BLOCK_S = {"e": 60, "f": 45}


class Cluster:
    """Its shards' ledgers, by the starts of their ranges."""

    def __init__(self):
        self.ledgers = {FIRST: Ledger.empty("c")}
        self.delivered = {FIRST: []}
        self.roles = {}
        self.plans = []
        self.notes = []
        self.everywhere(Upgrade(LATEST_FORMAT))

    def advance(self, second):
        for ledger in self.ledgers.values():
            ledger.advance(T0 + second * S, second * S)

    def everywhere(self, record):
        for start, ledger in self.ledgers.items():
            ledger.apply(record)
            self.delivered[start].append((record, 0))
        if isinstance(record, Open):
            self.plans.append(record.plan)

    def start_for(self, stream):
        names = [shard_name("c", start) for start in self.ledgers]
        return start_of(shard_for("c", names, stream, self.roles[stream]))

    def state_for(self, stream):
        return self.ledgers[self.start_for(stream)].state

    def apply(self, stream, record):
        if isinstance(record, Join):
            self.roles[stream] = record.role
        ledger = self.ledgers[start := self.start_for(stream)]
        assert ledger.state.holds(stream, self.roles[stream])
        self.notes += ledger.apply(record)
        self.delivered[start].append((record, ledger.state.at_us))

    def split(self, at):
        if at not in self.ledgers:
            lower = self.ledgers[max(start for start in self.ledgers if start < at)]
            upper = self.ledgers[at] = Ledger.restore(upper_half(lower, at).checkpoint())
            lower.apply(Split(lower.state.start, at))
            opens = [Open(p) for p in self.plans if p.block > upper.state.opened.get(p.experiment, -1)]
            self.delivered[at] = [(record, 0) for record in opens]
            for record in opens:
                upper.apply(record)

    def close(self, block):
        """Return the seal, if there is only one shard."""
        doubts = self.ledgers[FIRST].doubts(block)
        for start, ledger in self.ledgers.items():
            if doubts:
                refold, log = Refold(block, doubts), self.delivered[start]
                for record, at_us in log[log.index((Open(block), 0)) :]:
                    if isinstance(record, Deliver):
                        refold.add(record, at_us)
                ledger.apply(refold.finish())
            if not ledger.state.is_split:
                return ledger.seal(block.experiment, block.block)
            ledger.apply(PartClosed(block.experiment, block.block))

    def merge(self, block):
        parts = {s: p for s, ledger in self.ledgers.items() for p in ledger.state.parts if p.plan == block}
        for start in parts:
            assert whole({other: part for other, part in parts.items() if other != start}) is None
        seal = merge("c", self.ledgers[FIRST].state.at_us, whole(parts))
        for start in parts:
            name = block.experiment, block.block
            self.ledgers[start].apply(Sealed(*name, "") if start == FIRST else PartMerged(*name))
        return seal


def batch(random, stream, seq, second, role):
    groups, back = [], random.choice([2, 2, 30, 130])
    for _ in range(random.randrange(3)):
        seconds = sorted(second - random.uniform(0, back) for _ in range(random.randint(1, 8)))
        status = random.choice([Status.CONFIRMED] * 4 + [Status.EXPIRED])
        stamps = [stamp(max(0, int(seconds[0] // size)), name, status) for name, size in BLOCK_S.items()]
        values = [random.choice([1e99, -1e99, 1e-9, math.nan, 1, 1]) * random.random() for _ in seconds]
        groups.append(rows(stamps[: random.choice([0, 1, 2, 2, 2])], seconds, values))
        labels = (column_name("route", "abc"[len(seconds) % 3]),)
        groups[-1] = groups[-1]._replace(columns=with_labels(groups[-1].columns, labels, len(seconds)))
    dropped = [Dropped(T0 + (second - 3) * S, T0 + second * S, 7)] * (random.random() < 0.1)
    data = encode_batch(stream, seq, T0 + (second - random.randrange(back)) * S, groups, dropped)
    if role == "agent":
        arm = stamp(second // 60).arm
        report = CacheReport((Vouch("e", 1, arm, T0 + (second - 25) * S, T0 + second * S),))
        data = msgspec.msgpack.encode(msgspec.structs.replace(decode_batch(data), cache=report))
    elif stream[-1] < "c":
        deaths = (Death("child", T0 + (second - 1) * S),) * (seq % 4 == 0)
        unrecorded = (Unrecorded("e", second // 60, seq % 7 - 2),)
        report = CacheReport(node=NodeReport(("e",) * (seq % 3 > 0)))
        data = msgspec.msgpack.encode(
            msgspec.structs.replace(decode_batch(data), deaths=deaths, unrecorded=unrecorded, cache=report)
        )
    return Deliver(data, 0, True, clock_in_doubt=random.random() < 0.05)


def live(seed, splits):
    """Give one history to a cluster of one shard, and to one that splits at these seconds and ids."""
    random, (one, many) = Random(seed), (clusters := (Cluster(), Cluster()))
    roles = ["app", "app", "app", "cache", "agent"][: random.choice([4, 5])]
    streams = {random.randbytes(16).hex(): random.choice(roles) for _ in range(random.randint(1, 16))}
    unopened = [plan(n, name, size * S) for name, size in BLOCK_S.items() for n in range(240 // size)]
    unopened[:4] = [msgspec.structs.replace(p, labels=(("route", ("a", "b")),)) for p in unopened[:4]]
    unsealed, seals = list(unopened), []
    for second in range(300):
        for cluster in clusters:
            cluster.advance(second)
        now_us = T0 + second * S
        for block in [p for p in unopened if p.start_us + (9 * S if p.block == 2 else 0) <= now_us]:
            unopened.remove(block)
            for cluster in clusters:
                cluster.everywhere(Open(block))
        state, luck = one.ledgers[FIRST].state, random.random()
        ended = {stream for stream in state.progress if not state.roster.active(stream)}
        (stream,) = random.choices(list(streams), [0.1 if stream in ended else 1 for stream in streams])
        role = streams[stream]
        if not state.roster.active(stream):
            record = Join(stream, f"node-{stream[:4]}", role, now_us - random.randrange(5 * S))
        elif luck < 0.04:
            record = Leave(stream, random.choice([None, now_us]))
        elif luck < 0.08:
            record = Mark(stream, random.random() < 0.7, random.choice([None, "operator"]))
        else:
            record = batch(random, stream, state.progress[stream].next_seq + (luck > 0.97), second, role)
        for cluster in clusters:
            cluster.apply(stream, record)
            if luck > 0.995:
                cluster.everywhere(Unlist())
        block = min(unsealed, key=lambda p: p.end_us, default=None)
        closing = block and block.end_us + random.randrange(3, 60) * S <= now_us
        if closing:
            unsealed.remove(block)
            expected, seal = one.close(block), many.close(block)
        for at in splits.get(second, ()):
            many.split(at)
        if closing:
            seals.append((expected, seal or many.merge(block)))
    return one, many, seals


IDS = st.integers(1, 255).map("{:02x}".format)


@settings(deadline=None, max_examples=150)
@given(
    st.integers(0), st.dictionaries(st.integers(0, 299), st.lists(IDS, min_size=1, max_size=3), min_size=1)
)
def test_any_split_of_any_history_gives_the_seals_and_answers_of_one_ledger(seed, splits):
    one, many, seals = live(seed, splits)
    assert seals
    for expected, seal in seals:
        assert seal == expected and seal.digest() == expected.digest()
    assert many.notes == one.notes
    state = one.ledgers[FIRST].state
    for stream, mark in state.progress.items():
        assert many.state_for(stream).progress[stream] == mark
        assert many.state_for(stream).late.get(stream) == state.late.get(stream)
    rosters = Counter(stream for ledger in many.ledgers.values() for stream in ledger.state.roster.streams)
    assert set(rosters.values()) <= {1}
    assert all(many.state_for(s).roster.active(s) == state.roster.active(s) for s in state.progress)
    for ledger in many.ledgers.values():
        assert not ledger.state.parts
        assert ledger.late_bytes == Ledger.restore(ledger.checkpoint()).late_bytes


def test_those_histories_have_a_little_of_everything():
    splits = {second: [f"{second * 7 % 255 + 1:02x}"] for second in range(20, 300, 9)}
    runs = [live(seed, splits) for seed in range(20)]
    pairs = [pair for _, _, seals in runs for pair in seals]
    assert all(expected == seal for expected, seal in pairs) and any(many.notes for _, many, _ in runs)
    for field in ("missing", "gone", "doubts", "unlisted", "excluded_metrics", "by_label", "unasked"):
        assert any(getattr(seal, field) for _, seal in pairs), field
    assert {"cache_unconfirmed", "clock", "mixed"} <= {name for _, seal in pairs for name in seal.excluded}
    assert {"unscheduled", "lost", "dropped"} <= {span.reason for _, seal in pairs for span in seal.missing}


@pytest.mark.parametrize("seed", range(10))
def test_a_large_seal_counts_most_streams_and_shows_the_same_loss(seed, monkeypatch):
    _, _, listed = live(seed, {})
    monkeypatch.setattr(merging, "MAX_LISTED", 3)
    _, _, counted = live(seed, {50: ["80"], 100: ["40", "c0"]})
    for (full, _), (expected, seal) in zip(listed, counted, strict=True):
        assert seal == expected
        assert len(seal.roster) + seal.unlisted == len(full.roster) + full.unlisted
        if any(member.role == "app" for member in seal.roster):
            assert absences_of(seal, 100) == absences_of(full, 100)


def test_a_seal_of_25_000_streams_is_small():
    cluster, random = Cluster(), Random(1)
    for start in range(32, 256, 32):
        cluster.split(f"{start:02x}")
    cluster.everywhere(Open(plan(0)))
    cluster.advance(60)
    for number in range(25_000):
        stream = random.randbytes(16).hex()
        cluster.apply(stream, Join(stream, f"app-server-{number}", "app", T0))
        if number >= 10:
            cluster.apply(stream, Deliver(encode_batch(stream, 0, T0 + 60 * S, []), 0, False))
    cluster.close(plan(0))
    seal = cluster.merge(plan(0))
    assert (len(seal.roster), len(seal.missing), seal.unlisted) == (10, 10, 24_990)
    assert len(msgspec.msgpack.encode(seal)) < 2000
