"""What may still be on treatment after a halt or a pause, in words, from what the shards' owners know."""

import math
import shlex
from collections.abc import Collection, Iterable, Iterator

from switchback.api.checks import Exposure
from switchback.clock import SECOND_US
from switchback.schedule.experiment import Experiment
from switchback.schedule.pauses import Pause
from switchback.schedule.rules import LEASE_RANGE_US
from switchback.schedule.versions import ExperimentRecord, Loss
from switchback.server.catalog.catalog import ROLLED_BACK
from switchback.server.halting.halt_status import (
    HaltStatus,
    UnconfirmedNode,
    UnconfirmedStream,
    UnconfirmedTarget,
    end_in,
    is_leased,
    stop_name,
)
from switchback.timing import BATCH_INTERVAL_US, COMMIT_TICK_US
from switchback.wording.format import NAMED, count, instant, listed

HEARD_WITHIN_US = SECOND_US + BATCH_INTERVAL_US + 3 * COMMIT_TICK_US
"""By then every node that works has been told, and its next batch, with the receipt, is committed."""


def exposures(
    record: ExperimentRecord,
    running: Collection[Experiment],
    halt_statuses: Iterable[HaltStatus],
    unserved: Collection[str],
    now_us: int,
    pause: Pause | None = None,
) -> Iterator[Exposure]:
    """Of that pause, or else of the experiment's end.

    `running` are other experiments as they are in force now, which may have taken a setting over.
    """
    clusters = set(filter(pause.covers if pause else None, record.clusters()))
    unheard, may_lag = dict[str, list[UnconfirmedStream | None]](), record.may_lag(now_us)
    leases_end_us = record.pause_leases_end_us(pause) if pause else record.leases_end_us
    for cluster in sorted(clusters.intersection(unserved)):
        text = f"No working owner answered for {cluster}, so nothing is known of its nodes and agents."
        yield Exposure("cluster", cluster, cluster, text, pending=True)
    for halt_status in sorted(halt_statuses, key=lambda each: each.cluster):
        if (cluster := halt_status.cluster) not in clusters and not joined_after_backup(record, halt_status):
            continue
        taken = {
            (name, each.name) for each in running if cluster in each.weights for name in each.driven_settings
        }
        ours = _settings(version.experiment for version in record.versions)
        for owing in halt_status.owing:
            handed_over = {name for name, _ in taken & owing.served.items()}
            if (ours - handed_over).intersection(owing.settings):
                yield _of_cache(cluster, owing)
        named = {each.cache for each in halt_status.owing if not each.has_agent and ours & {*each.settings}}
        lease_us = record.longest_lease_us
        # A silence counts only the time in which the owner worked, so it can lag the lease.
        for agent in halt_status.replaced if now_us < (leases_end_us or math.inf) or may_lag else ():
            if agent.cache in named or stop_name(record, pause) in agent.receipts:
                continue
            if agent.silent_us < lease_us and ours.intersection(agent.settings):
                named.add(agent.cache)
                yield _of_replaced(cluster, agent.cache)
        for each in halt_status.unconfirmed:
            if each.experiment == record.name and not 0 < each.ended_us < record.experiment.start_us:
                yield _of_node(cluster, each)
        if may_lag or now_us < end_in(record, cluster):
            nodes = halt_status.unheard.get(stop_name(record, pause)) if halt_status.has_receipts else None
            unheard.setdefault(cluster, []).append(nodes)
    if is_leased(record, now_us, pause):
        yield from filter(None, (_of_unheard(record, pause, *each, now_us) for each in unheard.items()))
    elif record.loss and record.loss.halted_us is None:
        yield from _of_lost_edits(record.name, record.loss, now_us)


def _of_lost_edits(name: str, loss: Loss, now_us: int) -> Iterator[Exposure]:
    """The leases that the backup knew of have ended. A node that is cut off may have a longer one."""
    if now_us < (until_us := loss.restored_us + LEASE_RANGE_US[1]):
        text = (
            f"The restore lost any edit of {name} that followed the backup. If one raised its lease or its "
            f"duration, a node that has not reached these servers may follow the schedule until "
            f"{instant(until_us)} at most. If there was none, those nodes run control."
        )
        yield Exposure("nodes", "", "", text, pending=False)


def joined_after_backup(record: ExperimentRecord, halt_status: HaltStatus) -> bool:
    """A restore forgets an edit that added a cluster. Its agents and callbacks still name the experiment."""
    named = {each.experiment for each in halt_status.unconfirmed}
    named.update(name for each in halt_status.owing for name in each.served.values())
    return record.loss is not None and record.name in named


def _of_unheard(
    record: ExperimentRecord,
    pause: Pause | None,
    cluster: str,
    shards: list[UnconfirmedStream | None],
    now_us: int,
) -> Exposure | None:
    """A shard has None until its owner knows of the stop, or if that reads no receipts."""
    known, until = [each for each in shards if each], instant(record.all_leases_end_us)
    news, asked_us = "jump of fleet time" if record.halted_us is None else "halt", record.halted_us
    if pause:
        news, asked_us, end_us = "pause", pause.from_us, record.pause_leases_end_us(pause)
        until = instant(end_us) if end_us else "one lease after its commit"
    named = sorted(name for each in known for name in each.named)
    pending = asked_us is not None and now_us < asked_us + HEARD_WITHIN_US
    if record.loss:
        pending = False
        text = (
            f"The restore lost the record of which nodes of {cluster} have a grant. One that has not reached "
            f"these servers follows the schedule until {until} at most. An edit after the backup may have "
            "made that later, or added other clusters."
        )
    elif record.halt_reason == ROLLED_BACK:
        pending = False
        text = (
            f"The rollback lost the record of which nodes of {cluster} have a grant. One that has not "
            "reached these servers follows the schedule for one lease, unless a lost edit made that longer."
        )
    elif len(known) < len(shards):
        text = f"The server that owns {cluster} has not confirmed the {news}. Its nodes stop by {until}."
    elif total := sum(each.count for each in known):
        names = ", ".join([*named[:NAMED], *[f"and {total - NAMED:,} more"] * (total > NAMED)])
        mark = shlex.join(["switchback", "mark", cluster, "NODE", "--gone"])
        text = (
            f"The {news} is not known to have reached {count(total, 'node')} of {cluster} ({names}). One "
            f"that is cut off follows the schedule until {until} at most. For one that is dead, run `{mark}`."
        )
        if pause:
            text += " An SDK or agent of 0.7.0 obeys a pause, but cannot confirm it."
    else:
        return None
    return Exposure("nodes", cluster, named[0] if named else cluster, text, pending)


def _settings(experiments: Iterable[Experiment]) -> set[str]:
    return {name for each in experiments for name in each.driven_settings}


def _of_node(cluster: str, owing: UnconfirmedNode) -> Exposure:
    mark = shlex.join(["switchback", "mark", cluster, owing.node, "--gone"])
    if owing.ended_us:
        why = f"ended without restoring control. Put what it drove on control by hand, and run `{mark}`."
    elif owing.connected:
        why = "has not confirmed control, for itself or for a child that it forked."
    else:
        why = (
            "is not connected. It follows the schedule until its lease ends. If it is dead, put any setting "
            f"that outlives it on control by hand, and run `{mark}`."
        )
    text = f"{owing.node} of {cluster} applies settings with on_flip, and {why} {owing.failure}"
    return Exposure("on_flip", cluster, owing.node, text.strip(), pending=True)


def _of_replaced(cluster: str, cache: str) -> Exposure:
    mark = shlex.join(["switchback", "mark", cluster, cache, "--gone"])
    text = (
        f"{cache} of {cluster}: an earlier agent of that name did not hear of this. If it is alive, it can "
        f"set treatment until its lease ends. Make sure that it has stopped, and run `{mark}`."
    )
    return Exposure("cache", cluster, cache, text, pending=True)


def _of_cache(cluster: str, owing: UnconfirmedTarget) -> Exposure:
    if owing.has_agent:
        why = owing.failure or "Its agent has not confirmed control yet."
    else:
        name = shlex.join(["--cluster", cluster, "--name", owing.cache])
        why = (
            f"No agent is connected. {owing.failure} Start one with `{name}`, which restores control, or put "
            f"{listed(owing.settings)} back by hand."
        )
    return Exposure(
        "cache", cluster, owing.cache, " ".join(f"{owing.cache} of {cluster}: {why}".split()), True
    )
