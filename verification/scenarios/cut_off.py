"""The busiest cluster is cut off: briefly, within its lease, past it, and past `missing_after`."""

from collections.abc import Iterable
from itertools import pairwise

from switchback.api.blocks import Story
from switchback.clock import SECOND_US
from switchback.timing import BATCH_INTERVAL_US, NEWBORN_WAIT_US
from switchback.wire.stamp import Status
from verification.harness import network
from verification.harness.network import FAR, SERVERS
from verification.scenarios.clock import steady_us
from verification.scenarios.findings import BUSIEST, Finding, none_of, seconds
from verification.scenarios.load import Load
from verification.scenarios.reader import Key
from verification.scenarios.stage import NAME, Stage
from verification.scenarios.waits import Span, Waits

_CUT = network.between([FAR], SERVERS)


def late_metrics(stage: Stage) -> None:
    """Ten minutes cut off, under the default lease and `missing_after`, gaining nodes meanwhile."""
    size = stage.size
    cut_s, joiners = size.pick(ci=12, full=600), size.pick(ci=4, full=100)
    stage.begin(size.pick(ci=4, full=40))
    far, near = _split(stage, late_nodes=joiners)
    first = stage.reach(0.6)
    with network.dropping(_CUT):
        cut_us = stage.phase(f"{BUSIEST} is cut off for {cut_s} s", measure=False)
        stage.sleep(cut_s / 3)
        far.fleet.join_late()
        stage.sleep_until(cut_us + cut_s * SECOND_US)
        _wait_for_the_others(stage, first + 1)
        story = _story(stage, first)
        early = [str(key) for key in list(stage.reader.seals) if key[0] == BUSIEST and key[1] >= first]
    healed_us = stage.phase("the cut heals", measure=False)
    last = stage.experiment.block_at(healed_us) - 1
    stage.wait_sealed(last)
    stage.settle()
    caught_up_us = steady_us()
    detail = _story(stage, last).detail
    rostered = {each.node for each in detail.roster} if detail else set()
    stage.finish()

    new = [diary.node for diary in far.fleet.diaries if diary.opened_us > cut_us + cut_s * SECOND_US / 3]
    expired = [diary.node for diary in far.fleet.diaries if any(diary.with_status(Status.EXPIRED))]
    others = [key for key in stage.reader.seals if key[0] != BUSIEST and first <= key[1] <= last + 1]
    others = [key for key in others if stage.reader.seals[key].end_us < caught_up_us]
    stage.findings += [
        Finding("cut off for", (healed_us - cut_us) / SECOND_US, "s", at_least=cut_s),
        none_of("its blocks that sealed meanwhile", early),
        Finding("streams that its first block was shown to wait for", len(story.waiting_for), at_least=1),
        none_of("its nodes whose lease ran out", expired),
        Finding("nodes born meanwhile that are in its seal", len(rostered & set(new)), at_least=joiners),
        seconds(
            "from the heal to its last waiting seal", (stage.reader.seen_us[BUSIEST, last] - healed_us) / 1e6
        ),
        seconds("other clusters: slowest seal, after the block's end", _slowest_seal_s(stage, others), 5),
        Waits(near.fleet.diaries).longest("other clusters", Span(cut_us, caught_up_us)),
    ]


def short_cut(stage: Stage) -> None:
    """Cut off across a block's end, for less than the batch interval, while nodes are born."""
    joiners = stage.size.pick(ci=4, full=100)
    stage.begin(stage.size.pick(ci=10, full=20))
    far, _ = _split(stage, late_nodes=joiners)
    block = stage.reach(stage.size.pick(ci=0.6, full=0.8))
    end_us = stage.experiment.start_of(block + 1)
    with network.dropping(_CUT):
        cut_us = stage.phase(f"{BUSIEST} is cut off across a block's end", measure=False)
        far.fleet.join_late()
        stage.sleep_until(end_us + NEWBORN_WAIT_US + SECOND_US)
        early = [str(key) for key in list(stage.reader.seals) if key == (BUSIEST, block)]
    healed_us = stage.phase("the cut heals", measure=False)
    stage.wait_sealed(block)
    detail = _story(stage, block).detail
    rostered = {each.node for each in detail.roster} if detail else set()
    stage.finish()

    born = {diary.node for diary in far.fleet.diaries if cut_us < diary.opened_us < end_us}
    stage.findings += [
        seconds("cut off for", (healed_us - cut_us) / SECOND_US, BATCH_INTERVAL_US / SECOND_US),
        none_of("its blocks that sealed meanwhile", early),
        Finding("nodes born in the cut, before the block's end", len(born), at_least=1),
        none_of("of those, not in its seal", sorted(born - rostered)),
        Finding("measurements answered late", far.report.result().late, at_most=0),
        seconds("from the heal to the seal", (stage.reader.seen_us[BUSIEST, block] - healed_us) / SECOND_US),
    ]


def long_cut(stage: Stage) -> None:
    """Cut off past a short lease, and then past a short `missing_after`."""
    block_s = stage.size.pick(ci=4, full=10)
    lease_us, missing_after_us = 2 * block_s * SECOND_US, stage.size.pick(ci=35, full=45) * SECOND_US
    stage.begin(block_s, lease_us=lease_us, missing_after_us=missing_after_us)
    far, _ = _split(stage)
    spans_us = []

    first = stage.reach(0.5)
    with network.dropping(_CUT):
        cut_us = stage.phase(f"{BUSIEST} is cut off for longer than its lease", measure=False)
        stage.sleep(lease_us / SECOND_US + 1.6 * block_s)
        spans_us.append((cut_us, steady_us()))
    stage.settle()
    stage.wait_sealed(first + 3)
    unconfirmed = stage.reader.seals[BUSIEST, first + 3]

    second = stage.reach(0.5)
    with network.dropping(_CUT):
        cut_us = stage.phase(f"{BUSIEST} is cut off for longer than `missing_after`", measure=False)
        stage.wait_sealed(second + 1)
        streams = {each["stream"] for each in stage.client.get(f"/v1/clusters/{BUSIEST}/nodes")}
        spans_us.append((cut_us, steady_us()))
    stage.phase("the cut heals", measure=False)
    stage.settle()
    whole = stage.reach(0.5) + 1
    stage.wait_sealed(whole)
    stage.finish(may_miss=BUSIEST.__eq__)

    overstayed = [
        diary.node
        for diary in far.fleet.diaries
        for change, following in pairwise(diary.changes)
        for from_us, to_us in spans_us
        if any(stamp.status is Status.CONFIRMED for stamp in change.stamps)
        and change.by_us < to_us
        and following.after_us > from_us + lease_us
    ]
    seals = stage.reader.seals
    named = {gap.stream for gap in seals[BUSIEST, second + 1].missing if gap.reason == "silent"}
    gaps = [str(key) for key, seal in seals.items() if seal.missing and not second - 1 <= key[1] < whole]
    silence_s = (seals[BUSIEST, second].sealed_us - cut_us) / SECOND_US
    stage.findings += [
        none_of("nodes still confirmed a lease after the cut", overstayed),
        Finding("included in a block past the lease", unconfirmed.counts.included, at_most=0),
        Finding("excluded from it as expired", unconfirmed.excluded.get("expired", 0), at_least=1),
        none_of("seals that name a missing node before or after the long cut", gaps),
        Finding("silence before the seal", silence_s, "s", at_least=missing_after_us / SECOND_US - block_s),
        Finding("streams named missing", len(named & streams), at_least=max(1, len(streams))),
        Finding("measurements answered late", far.report.result().late, at_least=1),
        Finding("included once it is back", seals[BUSIEST, whole].counts.included, at_least=1),
    ]


def _split(stage: Stage, late_nodes: int = 0) -> tuple[Load, Load]:
    far = stage.load(FAR, only=(1,), late_nodes=late_nodes)
    near = stage.load(only=tuple(range(2, stage.size.clusters + 1)))
    stage.warm_up()
    return far, near


def _wait_for_the_others(stage: Stage, block: int) -> None:
    keys = [(cluster, block) for cluster in stage.experiment.weights if cluster != BUSIEST]
    stage.wait("the other clusters seal", lambda: all(key in stage.reader.seals for key in keys))


def _story(stage: Stage, block: int) -> Story:
    return stage.client.get(f"/v1/experiments/{NAME}/clusters/{BUSIEST}/blocks/{block}", type=Story)


def _slowest_seal_s(stage: Stage, keys: Iterable[Key]) -> float:
    return max(stage.reader.seen_us[key] - stage.reader.seals[key].end_us for key in keys) / SECOND_US
