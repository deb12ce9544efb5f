"""Create, edit, halt, pause and the rest, as functions from the histories that exist to the one to store.

Each returns the stored history itself when there is nothing to write, so repeating a request is harmless.
A client names its request, which tells a retry of a write that did happen from a new request: the retry
gets the first answer, and cannot undo an edit that someone else made in between.
"""

import math
from collections import Counter
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence

import msgspec
from blake3 import blake3

from switchback.clock import SECOND_US
from switchback.errors import InputError
from switchback.schedule import candidates
from switchback.schedule.durations import format_duration, format_instant
from switchback.schedule.experiment import MIN_PAIRS, MINUTE_US, Experiment
from switchback.schedule.forecast import DiskForecast
from switchback.schedule.grants import frozen, lease_us
from switchback.schedule.implied import without_implied
from switchback.schedule.pauses import Pause
from switchback.schedule.rules import check_counters, check_sealing_rate, refuse, with_like_arms
from switchback.schedule.screen import Step
from switchback.schedule.versions import (
    GUARDED_FORMAT,
    ExperimentRecord,
    Gap,
    GapCause,
    HaltingVerdict,
    Loss,
    SetAside,
    Suspension,
    Trip,
    Version,
)
from switchback.spans import minus
from switchback.timing import NEWBORN_WAIT_US
from switchback.wire.limits import MAX_EXPERIMENTS

START_MARGIN_US = SECOND_US // 2
MAX_VERSIONS = 100
MAX_RECORD_BYTES = 1_000_000
"""etcd takes 1.5 MiB in one request."""
MAX_SUSPENSIONS_BYTES = 250_000
"""About a thousand. Past this, those of the fewest clusters are forgotten, oldest first, once explained."""
MAX_PAUSES_BYTES = 150_000
"""Some hundreds. Past this, those that have ended are forgotten, oldest first. Seals still show them."""
MAX_DORMANT_BYTES = 50_000
"""The same, and then the oldest in force, since any team can add to them."""
MAX_SET_ASIDES = 3
MAX_SET_ASIDE_SHARE = 0.1
"""Of the planned pairs, rounded up."""
MAX_REASON_CHARACTERS = 300


class Change(msgspec.Struct, frozen=True, kw_only=True):
    """The answer to a create or an edit."""

    name: str
    changed: bool
    """False if the experiment already said this."""
    version: int
    digest: str
    first_block: int
    effective_us: int
    blocks: int
    end_us: int
    webhook_changed: bool = False
    disk: DiskForecast | None = None
    paused: tuple[Pause, ...] = ()
    """The pauses in force that cover a cluster which it adds."""

    @classmethod
    def of(cls, version: Version, changed: bool) -> "Change":
        experiment = version.experiment
        return cls(
            name=experiment.name,
            changed=changed,
            version=version.number,
            digest=version.digest,
            first_block=version.first_block,
            effective_us=experiment.start_of(version.first_block),
            blocks=experiment.blocks,
            end_us=experiment.end_us,
        )


class SetAsideChange(msgspec.Struct, frozen=True):
    """The whole pairs that a set-aside covers."""

    first_block: int
    last_block: int
    from_us: int
    to_us: int


def create(
    records: Mapping[str, ExperimentRecord], experiment: Experiment, now_us: int, author: str, request: str
) -> tuple[ExperimentRecord, Change]:
    experiment = _with_ramp_at(_with_usable_arms(experiment, records.get(experiment.name)), 0)
    if record := records.get(experiment.name):
        if retried := first_answer(record, experiment, request):
            return record, retried
        if record.halted_us is None and _say_the_same(record.experiment, experiment):
            return record, Change.of(record.versions[-1], changed=False)
        state = record.state(now_us)
        remedy = (
            "Use `switchback edit` to change it, or choose" if state in ("waiting", "running") else "Choose"
        )
        raise refuse(
            "name",
            f"{record.name} already exists ({state}), and names are never reused. {remedy} a new name.",
        )
    check_sealing_rate(experiment)
    check_counters(experiment)
    _check_start(experiment, now_us)
    return admitted(
        records, ExperimentRecord.begin(candidates.opened(experiment), now_us, author, request), now_us
    )


def edit(
    records: Mapping[str, ExperimentRecord], experiment: Experiment, now_us: int, author: str, request: str
) -> tuple[ExperimentRecord, Change]:
    stored = records[experiment.name]
    experiment = _with_usable_arms(experiment, stored)
    if retried := first_answer(stored, experiment, request):
        return stored, retried
    if stored.can_resume:
        raise InputError(f"A restore has paused {stored.name}. Run `switchback resume {stored.name}` first.")
    if stored.halted_us is not None:
        raise InputError(f"{stored.name} was halted, which is final. Create an experiment with a new name.")
    if _say_the_same(stored.experiment, experiment):
        return stored, Change.of(stored.versions[-1], changed=False)
    check_sealing_rate(experiment, stored.experiment)
    check_counters(experiment, stored.experiment)
    # After an outage the horizon may lie in the past. It catches up first, in the same write.
    record = frozen(stored, now_us)
    if record.horizon == 0:
        _check_start(experiment, now_us)
    else:
        _check_frozen_part(record, experiment, now_us)
    before = stored.experiment
    _check_set_asides(stored, experiment)
    same = before.settings_key == experiment.settings_key and before.coin == experiment.coin
    experiment = _with_ramp_at(experiment, before.ramp_block if same else record.horizon)
    experiment = candidates.continued(before, experiment) if record.horizon else candidates.opened(experiment)
    record = _with_pauses_woken(records, record.extended(experiment, now_us, author, request), now_us)
    record, change = admitted(records, record, now_us)
    woken = tuple(each for each in record.open_pauses if each not in stored.pauses)
    return record, msgspec.structs.replace(change, paused=woken)


def last_edit(record: ExperimentRecord | None) -> str:
    """It changes with each edit that somebody makes, even one of only the webhook."""
    if record is None:
        return ""
    request = next(reversed(record.webhook_requests), "")
    return f"{_last_written(record).number} {_hashed(record.webhook)} {request}"


def unchanged_then(
    record: ExperimentRecord, seen: str, experiment: Experiment, webhook: str | None
) -> Change | None:
    """The answer, if it said this already at that `last_edit`, and has been edited since."""
    if seen in ("", last_edit(record)):
        return None
    number, its_webhook, _ = seen.split(" ", 2)
    if int(number) > len(record.versions) or (webhook is not None and _hashed(webhook) != its_webhook):
        return None
    return unchanged(msgspec.structs.replace(record, versions=record.versions[: int(number)]), experiment)


def _hashed(webhook: str) -> str:
    return blake3(webhook.encode()).hexdigest(8)


def check_no_later_edit(record: ExperimentRecord, seen: str, began_us: int, now_us: int) -> None:
    """For a request that began then, and whose first try saw that `last_edit`.

    A version from a time that is still to come was made before a set-back.
    """
    made_us = _last_written(record).created_us
    if seen != last_edit(record) or began_us + SECOND_US < made_us <= now_us + SECOND_US:
        raise InputError(
            f"{record.name} was changed after this request was first sent, so nothing was done. "
            f"`switchback history {record.name}` shows how. To replace that change, send a new request."
        )


def _last_written(record: ExperimentRecord) -> Version:
    """A screen's steps are the servers' own."""
    return next(each for each in reversed(record.versions) if each.author != "switchback" or each.number == 1)


def take_step(stored: ExperimentRecord, taken: int, step: Step, now_us: int) -> ExperimentRecord:
    """A screen's next step, from the horizon on. Nothing changes if another has followed those `taken`."""
    record, experiment = frozen(stored, now_us), stored.experiment
    is_next = experiment.screen and len(experiment.screen.steps) == taken
    if not is_next or stored.state(now_us) != "running" or record.horizon == experiment.blocks:
        return stored
    step = msgspec.structs.replace(step, first_block=record.horizon)
    return record.extended(candidates.stepped(experiment, step), now_us, "switchback")


def halt(
    record: ExperimentRecord,
    now_us: int,
    author: str,
    trip: Trip | None = None,
    asked_us: int | None = None,
    verdict: HaltingVerdict | None = None,
    reason: str = "",
) -> ExperimentRecord:
    """A halt that had to wait for a quorum since `asked_us` is recorded even after the end."""
    if record.loss and record.loss.can_resume:
        loss = msgspec.structs.replace(record.loss, ended_us=now_us)
        return msgspec.structs.replace(record, loss=loss, halted_by=author, halt_reason=reason)
    if record.halted_us is not None:
        return record
    if record.state(min(now_us, asked_us or now_us)) == "finished":
        raise InputError(
            f"{record.name} finished at {format_instant(record.end_us)}, so there is nothing to halt."
        )
    stopped_us = asked_us if asked_us and asked_us < now_us - SECOND_US else None
    return msgspec.structs.replace(
        record,
        halted_us=now_us,
        halted_by=author,
        halt_reason=reason,
        stopped_us=stopped_us,
        trip=trip,
        halting_verdict=verdict,
        format=GUARDED_FORMAT if verdict else record.format,
    )


def pause(record: ExperimentRecord, new: Pause, now_us: int) -> ExperimentRecord:
    """One that had to wait for a quorum is recorded even after the end, since nodes have obeyed it."""
    is_over = record.is_halted_for_good or record.state(min(now_us, new.from_us)) == "finished"
    if is_over or record.has_pause(new.id):
        return record
    new = msgspec.structs.replace(new, stored_us=now_us)
    if (own := new.matching(record.clusters())) != new:
        record = msgspec.structs.replace(record, dormant_pauses=_latest([*record.dormant_pauses, new], False))
    return _with_pause(record, own) if own else record


def _with_pause(record: ExperimentRecord, new: Pause) -> ExperimentRecord:
    by_id = {each.id: each for each in (*record.pauses, new)}
    return msgspec.structs.replace(record, pauses=_latest(list(by_id.values())), format=GUARDED_FORMAT)


def _latest(pauses: list[Pause], keeps_open: bool = True) -> tuple[Pause, ...]:
    """As many as fit. Those that have ended go first."""
    while len(msgspec.json.encode(pauses)) > (MAX_PAUSES_BYTES if keeps_open else MAX_DORMANT_BYTES):
        if (ended := next((each for each in pauses if each.until_us), None)) is None and keeps_open:
            break
        pauses.remove(ended or pauses[0])
    return tuple(pauses)


def _with_pauses_woken(
    records: Mapping[str, ExperimentRecord], record: ExperimentRecord, now_us: int
) -> ExperimentRecord:
    """After an edit. A cluster that joins is paused by each pause that covers it, and is not over.

    1. A pause is over once it has been lifted from an experiment that it stopped, and stops no other.
    2. One that has stopped nothing of this experiment so far begins now.
    """
    lifted = {one.id for each in records.values() for one in each.pauses if one.until_us}
    over = lifted - {one.id for each in records.values() for one in each.paused(now_us)}
    for each in record.dormant_pauses:
        if (
            each.until_us is None
            and each.id not in over
            and (own := each.matching({*record.named_clusters()}))
        ):
            begun = msgspec.structs.replace(own, from_us=now_us, stored_us=now_us, alerts=None)
            begun = next((one for one in record.pauses if one.id == own.id), begun)
            record = _with_pause(record, msgspec.structs.replace(begun, clusters=own.clusters))
    return record


def without_spent_pauses(record: ExperimentRecord, now_us: int) -> ExperimentRecord:
    """The same object if no pause's time is up. A halt is a history's last change."""
    if record.is_halted_for_good or not (record.pauses or record.dormant_pauses):
        return record
    return _lifted(record, lambda each: each.ends_us is not None and each.ends_us <= now_us, now_us)


def _lifted(
    record: ExperimentRecord,
    is_meant: Callable[[Pause], bool],
    now_us: int,
    author: str = "",
    request: str = "",
) -> ExperimentRecord:
    both = *record.pauses, *record.dormant_pauses
    if not (meant := {each.id for each in both if each.until_us is None and is_meant(each)}):
        return record

    def lifted(each: Pause) -> Pause:
        if each.id not in meant:
            return each
        until_us = max(now_us, each.from_us)
        return msgspec.structs.replace(each, until_us=until_us, lifted_by=author, lifted_in=request)

    pauses, dormant = (tuple(map(lifted, each)) for each in (record.pauses, record.dormant_pauses))
    return msgspec.structs.replace(record, pauses=pauses, dormant_pauses=dormant)


def jump_ahead(record: ExperimentRecord, from_us: int, to_us: int) -> ExperimentRecord:
    """Fleet time is about to jump, and will have done so by `to_us`. That ends no cut-off node's lease."""
    is_live = record.blocks and from_us < min(record.end_us, record.leases_end_us or math.inf)
    if record.repeated_from_us is None and (is_live or record.may_lag(from_us)):
        return msgspec.structs.replace(record, jump_leases_end_us=to_us + record.longest_lease_us)
    return record


def halt_reason(text: str) -> str:
    """One line of it. No text is refused, since that would leave the treatment on."""
    return " ".join(text.split())[:MAX_REASON_CHARACTERS]


def unchanged(record: ExperimentRecord, experiment: Experiment) -> Change | None:
    """The answer, if its latest version says this already."""
    same = _say_the_same(record.experiment, _with_usable_arms(experiment, record))
    return Change.of(record.versions[-1], changed=False) if same else None


def suspend(
    record: ExperimentRecord, read: Sequence[Suspension], new: Sequence[Suspension]
) -> ExperimentRecord:
    """Replace the suspensions, unless they have changed since they were `read`, as when two servers watch."""
    if record.halted_us is not None or record.suspensions != tuple(read):
        return record
    kept = list(new)
    while len(msgspec.json.encode(kept)) > MAX_SUSPENSIONS_BYTES:
        if not (spent := [each for each in kept if each.until_us and not each.suspect]):
            break
        kept.remove(min(spent, key=lambda each: len(each.clusters) or math.inf))
    return msgspec.structs.replace(record, suspensions=tuple(kept))


def set_aside(record: ExperimentRecord, new: SetAside) -> tuple[ExperimentRecord, SetAsideChange]:
    grid, earlier = record.experiment, record.set_asides
    if not (new.reason.strip() and len(new.reason) <= MAX_REASON_CHARACTERS and new.reason.isprintable()):
        raise refuse("reason", f"say what happened, on one line of up to {MAX_REASON_CHARACTERS} characters.")
    if new.to_us <= new.from_us:
        raise InputError("The time to set aside must end after it begins.")
    pairs = new.pairs(grid)
    if new.from_us >= record.end_us or not pairs:
        raise InputError(
            f"{record.name} has no block in that time. It runs from {format_instant(grid.start_us)} "
            f"to {format_instant(record.end_us)}."
        )
    first, end = 2 * pairs.start, 2 * pairs.stop
    change = SetAsideChange(first, end - 1, grid.start_of(first), grid.start_of(end))
    before = {pair for each in earlier for pair in each.pairs(grid)}
    if before.issuperset(pairs):
        return record, change
    if len(earlier) >= MAX_SET_ASIDES:
        raise InputError(
            f"{record.name} already has {MAX_SET_ASIDES} incidents set aside, the limit. "
            "If there were more, they are part of how the fleet runs."
        )
    most = _most_set_aside(record, grid)
    if (total := len(before.union(pairs))) > most:
        raise InputError(
            f"That would set aside {total:,} pairs of blocks in all. The limit is {most:,}, which is "
            f"{MAX_SET_ASIDE_SHARE:.0%} of {record.name}. Give a shorter time, or run a new experiment."
        )
    return msgspec.structs.replace(record, set_asides=(*earlier, new)), change


def _most_set_aside(record: ExperimentRecord, experiment: Experiment) -> int:
    """In pairs. A run that is extended after its numbers can be seen keeps its planned end, and its limit."""
    numbers_us = experiment.start_of(2 * MIN_PAIRS)
    blind = [each for each in record.versions if each.number == 1 or each.created_us < numbers_us]
    return math.ceil(MAX_SET_ASIDE_SHARE * (min(blind[-1].experiment.blocks, experiment.blocks) // 2))


def _check_set_asides(record: ExperimentRecord, new: Experiment) -> None:
    pairs = {pair for each in record.set_asides for pair in each.pairs(new) if 2 * pair < new.blocks}
    if new.blocks < record.experiment.blocks and len(pairs) > _most_set_aside(record, new):
        raise refuse(
            "duration",
            f"{len(pairs):,} pairs of blocks are set aside, which would be over {MAX_SET_ASIDE_SHARE:.0%} of "
            f"so short a run. Keep it longer, or run `switchback halt {record.name}` to stop now.",
        )


def end_by_restore(
    record: ExperimentRecord, first_unsealed: Mapping[str, int], now_us: int
) -> ExperimentRecord:
    """`first_unsealed` is by cluster, in the backup. The lost history may have run on until `now_us`.

    Nodes may still hold its grants, which reach beyond the backup's horizon. So the blocks and the settings
    stay taken for one lease more, as after any halt.
    """
    if record.loss and record.loss.can_resume:  # The lost history may have resumed it.
        running = msgspec.structs.replace(record, halted_us=None, loss=None)
        return end_by_restore(running, {**first_unsealed, **record.loss.first_blocks}, now_us)
    if record.loss or not _first_unsealed_blocks(record, first_unsealed):
        return record  # It is over, even if an earlier release has set the time back since.
    ended = record
    if record.halted_us is None:
        ended = msgspec.structs.replace(record, halted_us=now_us, horizon=record.experiment.blocks)
    assert ended.halted_us is not None and ended.leases_end_us is not None
    first_blocks = _first_unsealed_blocks(ended, first_unsealed)
    if not first_blocks and record.state(now_us) in ("halted", "finished"):
        return record
    loss = Loss(
        restored_us=now_us,
        leases_end_us=ended.leases_end_us,
        first_blocks=first_blocks,
        halted_us=record.halted_us,
    )
    starts_us = map(record.experiment.start_of, first_blocks.values())
    return msgspec.structs.replace(ended, halted_us=min([ended.halted_us, *starts_us]), loss=loss)


def resume(
    records: Mapping[str, ExperimentRecord],
    stopped: ExperimentRecord,
    now_us: int,
    author: str,
    request: str = "",
    meant: Collection[str] | None = None,
) -> ExperimentRecord:
    """Lift the pauses with those ids, or all. A restore's stop is one. The harm watch's suspensions stay.

    A restore's lost history may have made any edit, so its leases must have ended.
    """
    name, grid, loss = stopped.name, stopped.experiment, stopped.loss
    if request and any(each.lifted_in == request for each in stopped.pauses):
        return stopped
    if stopped.is_halted_for_good:
        raise InputError(f"{name} was halted, which is final. Create an experiment with a new name.")
    if stopped.state(now_us) == "finished" or (loss and _gap_end(grid, now_us) == grid.blocks):
        raise InputError(f"{name} has no pair of blocks left to run. Create an experiment with a new name.")
    stopped = _lifted(stopped, lambda each: meant is None or each.id in meant, now_us, author, request)
    if loss is None or not (meant is None or loss.pause.id in meant):
        return stopped
    if now_us < loss.leases_end_us:
        raise InputError(
            f"Nodes may follow grants from before the restore until {format_instant(loss.leases_end_us)}. "
            f"Resume {name} after that."
        )
    horizon = max(_gap_end(grid, now_us), stopped.versions[-1].first_block)
    ended = msgspec.structs.replace(loss.pause, until_us=now_us, lifted_by=author, lifted_in=request)
    running = msgspec.structs.replace(
        stopped,
        halted_us=None,
        loss=None,
        horizon=horizon,
        pauses=(*stopped.pauses, ended),
        format=GUARDED_FORMAT,
    )
    first_unsealed = dict.fromkeys(running.clusters(), stopped.blocks) | loss.first_blocks
    return admitted(records, with_gap(running, first_unsealed, "restore", now_us, author), now_us)[0]


def with_gap(
    record: ExperimentRecord,
    first_unsealed: Mapping[str, int],
    cause: GapCause,
    now_us: int,
    author: str,
    reached_us: int = 0,
) -> ExperimentRecord:
    """Those clusters lose their blocks from there on, up to the next pair that nodes can run whole."""
    end = min(_gap_end(record.experiment, max(now_us, reached_us)), record.blocks + record.blocks % 2)
    found = _first_unsealed_blocks(record, first_unsealed)
    firsts = {cluster: first for cluster, first in found.items() if cluster in first_unsealed and first < end}
    if record.loss or not firsts:
        return record
    gap = Gap(cause=cause, first_blocks=firsts, end_block=end, created_us=now_us, author=author)
    return msgspec.structs.replace(record, gaps=(*record.gaps, gap), horizon=max(record.horizon, end))


def with_rollback(
    record: ExperimentRecord, first_blocks: Mapping[str, int], until_us: int, reached_us: int = 0
) -> ExperimentRecord:
    """Those clusters lose their blocks from there until then. All that lose them until then share a gap."""
    lost = with_gap(record, first_blocks, "rollback", until_us, "", reached_us)
    if lost is record:
        return record
    *earlier, new = lost.gaps
    firsts = {c: b for c, b in new.first_blocks.items() if minus(((b, new.end_block),), record.gaps_in(c))}
    if not firsts:
        return record
    if same := next((gap for gap in earlier if (gap.cause, gap.created_us) == ("rollback", until_us)), None):
        earlier.remove(same)
        firsts = same.first_blocks | firsts
    return msgspec.structs.replace(lost, gaps=(*earlier, msgspec.structs.replace(new, first_blocks=firsts)))


def _gap_end(grid: Experiment, now_us: int) -> int:
    begun = grid.blocks_before(now_us + NEWBORN_WAIT_US)
    return begun + begun % 2


def _first_unsealed_blocks(record: ExperimentRecord, first_unsealed: Mapping[str, int]) -> dict[str, int]:
    """By cluster, for those that have any."""
    first_blocks: dict[str, int] = {}
    for version, blocks in record.spans():
        for cluster in version.experiment.weights:
            if (first := max(first_unsealed.get(cluster, 0), blocks.start)) < blocks.stop:
                first_blocks.setdefault(cluster, first)
    return first_blocks


def _with_usable_arms(experiment: Experiment, stored: ExperimentRecord | None) -> Experiment:
    """Arms that are already stored stay as they are."""
    experiment = candidates.as_written(experiment)
    is_stored = stored and stored.experiment.settings_key == experiment.settings_key
    return experiment if is_stored else with_like_arms(experiment)


def _with_ramp_at(experiment: Experiment, block: int) -> Experiment:
    return msgspec.structs.replace(experiment, ramp_block=block if experiment.coin == "staged" else 0)


def _say_the_same(stored: Experiment, given: Experiment) -> bool:
    """Where the ramp begins is the servers' to say, and so are the layout, a screen and what is implied."""
    stored = without_implied(candidates.as_written(stored))
    given = msgspec.structs.replace(without_implied(given), layout=stored.layout)
    return stored.canonical() == _with_ramp_at(given, stored.ramp_block).canonical()


def first_answer(record: ExperimentRecord, experiment: Experiment, request: str) -> Change | None:
    """None unless it is a retry. One that names no coin has been given the latest, which may be newer."""
    for version in record.versions:
        as_then = msgspec.structs.replace(experiment, coin=version.experiment.coin)
        moved_webhook = record.webhook_requests.get(request) == version.number
        is_its = moved_webhook or version.request == request
        if request and is_its and _say_the_same(version.experiment, as_then):
            change = Change.of(version, changed=not moved_webhook)
            return msgspec.structs.replace(change, webhook_changed=moved_webhook)
    return None


def with_webhook_request(record: ExperimentRecord, request: str) -> ExperimentRecord:
    requests = [*record.webhook_requests.items(), (request, record.versions[-1].number)]
    return msgspec.structs.replace(record, webhook_requests=dict(requests[-MAX_VERSIONS:]))


def _check_start(experiment: Experiment, now_us: int) -> None:
    if experiment.start_us < now_us + START_MARGIN_US:
        raise refuse(
            "start",
            f"{format_instant(experiment.start_us)} is in the past, or less than "
            f"{format_duration(START_MARGIN_US)} away: fleet time is {format_instant(now_us)}. "
            f"Choose a later start, such as {format_instant((now_us // MINUTE_US + 2) * MINUTE_US)}.",
        )


def _check_frozen_part(record: ExperimentRecord, new: Experiment, now_us: int) -> None:
    old = record.experiment
    if record.state(now_us) == "finished":
        raise InputError(
            f"{old.name} finished at {format_instant(old.end_us)}. Create an experiment with a new name."
        )
    frozen_until = format_instant(old.start_of(record.horizon))
    reason = (
        f"blocks 0 to {record.horizon - 1} are frozen until {frozen_until}, "
        f"because nodes hold the schedule a `lease` ({format_duration(lease_us(record, now_us))}) ahead"
    )
    if record.horizon == old.blocks:
        raise InputError(
            f"{old.name} has no future block left to edit: {reason}. "
            f"Let it finish, or run `switchback halt {old.name}`."
        )
    for field, same, was in (
        ("start", new.start_us == old.start_us, format_instant(old.start_us)),
        ("block", new.block_us == old.block_us, format_duration(old.block_us)),
    ):
        if not same:
            raise refuse(
                field,
                f"it can no longer change: {reason}. Put back {was}, or halt and create a new experiment.",
            )
    if new.blocks < record.horizon:
        raise refuse(
            "duration",
            f"it is too short: {reason}. Use at least {format_duration(record.horizon * old.block_us)}, "
            f"or run `switchback halt {old.name}` to stop now.",
        )


def admitted(
    records: Mapping[str, ExperimentRecord], record: ExperimentRecord, now_us: int
) -> tuple[ExperimentRecord, Change]:
    steps_left = len(record.experiment.arms) * record.experiment.is_screening
    size_bytes = len(record.encode()) + steps_left * len(record.experiment.canonical())
    if len(record.versions) + steps_left > MAX_VERSIONS or size_bytes > MAX_RECORD_BYTES:
        raise InputError(
            f"The history of {record.name} is full: it holds {MAX_VERSIONS} versions or "
            f"{MAX_RECORD_BYTES:,} bytes. Let it finish, or halt it and create a new experiment."
        )
    others = [
        other
        for other in records.values()
        if other.name != record.name and other.end_us > now_us and not other.stays_finished
    ]
    _check_room(record, others, now_us)
    for other in others:
        _check_settings(record.versions[-1], other)
    return frozen(record, now_us), Change.of(record.versions[-1], changed=True)


def _check_room(record: ExperimentRecord, others: list[ExperimentRecord], now_us: int) -> None:
    counts = Counter(
        cluster
        for other in others
        for cluster in {c for held, _, end_us in _driven(other) if end_us > now_us for c in held.weights}
    )
    for cluster in record.experiment.weights:
        if counts[cluster] >= MAX_EXPERIMENTS:
            raise refuse(
                "clusters",
                f"{cluster} already has {MAX_EXPERIMENTS} experiments running or waiting, the limit. "
                "Wait for one to end, or leave this cluster out.",
            )


def _check_settings(version: Version, other: ExperimentRecord) -> None:
    new = version.experiment
    for held, start_us, end_us in reversed(list(_driven(other))):
        settings = new.driven_settings & held.driven_settings
        clusters = new.weights.keys() & held.weights.keys()
        together = clusters and max(start_us, new.start_of(version.first_block)) < min(end_us, new.end_us)
        if together and (metric := _made_differently(new, held)):
            raise refuse(
                f"metrics.{metric}",
                f"{other.name} makes a metric of this name in another way, on {min(clusters)} until "
                f"{format_instant(end_us)}, and the two would be added up. Give this one another name.",
            )
        if together and settings:
            note = "" if other.halted_us is None else ", when the last lease from before its halt runs out"
            raise refuse(
                "arms",
                f"{other.name} drives the setting {min(settings)!r} on {min(clusters)} from "
                f"{format_instant(start_us)} until {format_instant(end_us)}{note}. Two experiments "
                "cannot drive one setting at once. Choose other times, other clusters or another setting.",
            )


def _made_differently(one: Experiment, other: Experiment) -> str | None:
    ours, theirs = (
        {rule.metric: (rule.series, rule.per, rule.scale, rule.unit) for rule in each.series_rules}
        for each in (one, other)
    )
    shared = {*one.expected_metrics} & {*other.expected_metrics}
    return min((name for name in shared if ours.get(name) != theirs.get(name)), default=None)


def _driven(record: ExperimentRecord) -> Iterator[tuple[Experiment, int, int]]:
    """Each version that some node may apply, and from when until when."""
    grid = record.experiment
    last_us = record.leases_end_us or grid.end_us
    for version, blocks in record.spans():
        yield version.experiment, grid.start_of(blocks.start), min(grid.start_of(blocks.stop), last_us)
