"""Which of an experiment's seals are analysed, and as which look.

The run is the unbroken pairs that are sealed in every cluster and ended before any halt. An edit of the arms,
the washout, the coin or the primary metric asks a new question, so the run starts again there: the old blocks
measured something else, or have already been looked at.

A run has one planned end, which spends most of the error. It is the end that was set before any numbers could
be seen. Someone who moves it afterwards may be reacting to them, so every other end is an interim look.

A pair that is set aside keeps its arms, on which the blocks after it depend, and is read as an idle one.
"""

from collections.abc import Callable, Collection, Iterator, Sequence
from dataclasses import replace
from functools import partial
from itertools import pairwise

import msgspec
import numpy as np

from switchback.analysis.candidates.winner import check_screen, screen_end, without_the_dropped
from switchback.analysis.estimates.intervals import MIN_PAIRS
from switchback.analysis.estimates.ratios import ratio_series
from switchback.analysis.inputs.bystanders import are_lookups, of_requests_alone, without_bystanders
from switchback.analysis.inputs.from_series import as_made, from_series
from switchback.analysis.inputs.neighbours import neighbours_in
from switchback.analysis.inputs.panel import Panel, within
from switchback.analysis.inputs.table import (
    ABANDONED,
    NO_ARM,
    Begun,
    Flags,
    Floats,
    Round,
    Schedule,
    Series,
    Stage,
    Table,
    next_block,
    ratio,
)
from switchback.analysis.plans.pilot import Pilot, from_table
from switchback.analysis.report import LateCounts, Results, SealsUsed, Verdict
from switchback.analysis.verdicts.checklist import Case, decide
from switchback.analysis.verdicts.decision import case_of
from switchback.analysis.verdicts.edits import (
    check_earlier_looks,
    check_edits,
    check_settings,
    could_flatter,
    earlier_definitions,
)
from switchback.analysis.verdicts.halting_verdict import check_stored_halt
from switchback.analysis.verdicts.lost import Reading, lost_in_pairs, readings, weigh_losses
from switchback.analysis.verdicts.mixed_units import check_units
from switchback.analysis.verdicts.paused import as_sealed, check_pauses
from switchback.analysis.verdicts.set_aside import weigh_set_asides
from switchback.analysis.verdicts.suspended import suspended_pairs, weigh_suspensions
from switchback.analysis.verdicts.suspicion import (
    check_harm_watch,
    check_open_harm,
    check_suspicion,
    touched,
    unhealed,
)
from switchback.analysis.verdicts.unapplied import check_applied
from switchback.analysis.verdicts.unreported import check_unreported
from switchback.analysis.verdicts.vanished import check_vanished
from switchback.schedule.durations import format_duration
from switchback.schedule.experiment import Experiment
from switchback.schedule.plan import KEPT, WASHOUT_SLICES
from switchback.schedule.versions import ExperimentRecord, Version
from switchback.spans import minus
from switchback.wire.stamp import Arm


def results(
    panel: Panel,
    record: ExperimentRecord,
    others: Sequence[ExperimentRecord] = (),
    hidden: Collection[str] = (),
    *,
    settles_within_us: int | None = None,
) -> Results:
    """`others` are the experiments beside it. All are allowed for, and named unless they are `hidden`.

    With `settles_within_us`, the run is judged as if its file had said that.
    """
    record = as_sealed(without_the_dropped(record), panel)
    judge = partial(_judged, others, hidden, settles_within_us)
    case = weigh_set_asides(record, partial(weigh_losses, panel, record, judge))
    case = case.with_numbers(winner=record.experiment.winner).checked(
        earlier_looks=check_earlier_looks(case, _before_edits(panel, record, others, settles_within_us)),
        settings=check_settings(case, record),
        pauses=check_pauses(case.numbers, record),
        screen=check_screen(record, case.numbers.running),
    )
    # These two say what the others came to.
    return decide(
        case.checked(stored_halt=check_stored_halt(case, record), open_harm=check_open_harm(case, record))
    )


def _judged(
    others: Sequence[ExperimentRecord], hidden: Collection[str], declared_us: int | None, reading: Reading
) -> tuple[Case, Table]:
    panel, record, aside = reading
    table, seals, notes = read_run(panel, record, aside, others=others)
    table = replace(
        table, neighbours=tuple(each._replace(hidden=each.name in hidden) for each in table.neighbours)
    )
    if declared_us is not None:
        table = replace(table, settles_within_us=declared_us)
        notes.append("`settles_within` was given for this look alone, after the numbers could be seen.")
    seen = _seen_versions(record, table.first_block, table.first_block + 2 * table.pairs)

    case = _with_suspensions(panel, record, table, aside)
    edits = check_edits(case, seen, partial(_verdict_under, panel, record, table, aside, declared_us))
    weights = record.version_at(seals.last_block if seals else 0).experiment.weights
    case = _with_checks_of_seals(case, panel, record, table)
    case = case.checked(edits=edits, unreported=check_unreported(case.numbers, table, weights))
    case = case.checked(harm_watch=check_harm_watch(case, record))
    case = case.checked(suspicion=check_suspicion(case, record))
    assert table.late is not None
    late = LateCounts(*(int(table.late[table.schedule.arms == arm].sum()) for arm in Arm))
    if late.control or late.treatment:
        notes.append(
            f"{late.control + late.treatment:,} measurements came after their blocks were sealed: "
            f"{late.treatment:,} in treatment blocks and {late.control:,} in control. They are in no "
            "estimate, and the checks count them as lost."
        )
    return case.with_numbers(experiment=record.name, seals=seals, notes=tuple(notes), late=late), table


def _with_checks_of_seals(case: Case, panel: Panel, record: ExperimentRecord, table: Table) -> Case:
    return case.checked(
        applied=check_applied(panel, table, record.version_at(table.first_block).experiment),
        units=check_units(panel, table),
        vanished=check_vanished(panel, table),
    )


def _with_suspensions(
    panel: Panel,
    record: ExperimentRecord,
    table: Table,
    aside: Collection[int],
    earlier: Experiment | None = None,
) -> Case:
    """With `earlier`, the table has the metrics as that defined them."""

    def again(more: Collection[int] = (), as_scheduled: bool = False) -> Case:
        end = table.first_block + 2 * table.pairs
        other = read_run(panel, record, {*aside, *more}, end, as_scheduled)[0]
        made = _as_defined(panel, record, earlier, other, {*aside, *more}) if earlier else other.series
        series = {name: made[name] for name in table.series}
        other = _while_recorded(other, record, earlier) if earlier else other
        other = replace(other, settles_within_us=table.settles_within_us, neighbours=table.neighbours)
        return case_of(replace(other, series=series))

    return weigh_suspensions(case_of(table), table, partial(again, as_scheduled=True), again)


def _verdict_under(
    panel: Panel,
    record: ExperimentRecord,
    table: Table,
    aside: Collection[int],
    declared_us: int | None,
    experiment: Experiment,
) -> Verdict:
    series = _as_defined(panel, record, experiment, table, aside)
    settles_us = experiment.settles_within_us if declared_us is None else declared_us
    table = _as_recorded(replace(table, series=series, settles_within_us=settles_us))
    table = _while_recorded(table, record, experiment)
    return _with_suspensions(panel, record, table, aside, experiment).verdict


def _while_recorded(table: Table, record: ExperimentRecord, experiment: Experiment) -> Table:
    """A guardrail that an edit removed did not fall silent."""
    assert table.kept is not None
    kept, first = table.kept.copy(), table.first_block
    for version, span in record.spans(first, first + len(kept)):
        if not set(experiment.recorded_metrics) <= set(version.experiment.recorded_metrics):
            kept[span.start - first : span.stop - first] = False
    return replace(table, kept=kept)


def _as_defined(
    panel: Panel, record: ExperimentRecord, experiment: Experiment, table: Table, aside: Collection[int]
) -> dict[str, Series]:
    return as_made(_series(panel, record, experiment, table, aside), table, panel, experiment)


def _as_recorded(table: Table) -> Table:
    """A guardrail that was never recorded, as when it was misspelt, showed nobody any numbers."""
    series = {name: each for name, each in table.series.items() if name == table.primary or each.counts.any()}
    return replace(table, series=series)


def _before_edits(
    panel: Panel, record: ExperimentRecord, others: Sequence[ExperimentRecord], declared_us: int | None
) -> Iterator[tuple[Version, Verdict]]:
    """The verdicts that stood when an edit was made that could flatter the run, each with that edit."""
    grid, end = record.experiment, sealed_everywhere(record, panel.sealed_until)
    start, arms = _restart(record, end), record.version_at(end - 1).experiment.settings_key
    aside = set_aside_pairs(record)
    for before, after in pairwise(_in_force(record)):
        restarts = _question(before) != _question(after)
        if after.first_block >= end or not (restarts or could_flatter(before.experiment, after.experiment)):
            continue
        then = ExperimentRecord(
            versions=record.versions[: before.number],
            suspensions=record.suspensions,
            pauses=record.pauses,
            gaps=record.gaps,
        )
        made = min(grid.block_at(after.created_us), after.first_block) // 2 * 2
        if made - _restart(then, made) < 2 * MIN_PAIRS:
            continue
        # Seals lag, so whoever made the edit saw a look from a little earlier.
        for until in {made - 4, made - 2, made, after.first_block}:
            if then.version_at(until - 1).experiment.settings_key != arms:
                continue
            first, *fuller = readings(panel, then, aside) + (readings(panel, then, ()) if aside else [])
            verdicts = [*_verdicts_until(first, others, until, declared_us)]
            for reading in fuller:  # Leaving pairs out may clear a failed check, and never harm.
                whole = _verdicts_until(reading, others, until, declared_us)
                verdicts += [each for each in whole if each != "withheld"]
            # A failed check is about the blocks that it saw, so it ends with them when the run starts again.
            yield from ((after, each) for each in verdicts if each != "withheld" or until > start)


def _verdicts_until(
    reading: Reading, others: Sequence[ExperimentRecord], until: int, declared_us: int | None
) -> Iterator[Verdict]:
    """At that block: the run's own, and those under its earlier definitions."""
    panel, record, aside = reading
    table = read_run(panel, record, aside, until, others=others)[0]
    if table.pairs < MIN_PAIRS:
        return
    table = table if declared_us is None else replace(table, settles_within_us=declared_us)
    case = _with_suspensions(panel, record, _as_recorded(table), aside)
    yield _with_checks_of_seals(case, panel, record, table).verdict
    for experiment in earlier_definitions(_seen_versions(record, table.first_block, until)):
        yield _verdict_under(panel, record, table, aside, declared_us, experiment)


def pilot(panel: Panel, record: ExperimentRecord) -> Pilot:
    table, seals, _ = read_run(panel, record, set_aside_pairs(record) | record.lost_pairs())
    last = record.version_at(seals.last_block if seals else 0).experiment
    return from_table(table, last.block_us, last.edges_us)


def read_run(
    panel: Panel,
    record: ExperimentRecord,
    aside: Collection[int] = (),
    until: int | None = None,
    as_scheduled: bool = False,
    others: Sequence[ExperimentRecord] = (),
) -> tuple[Table, SealsUsed | None, list[str]]:
    """The run as a table, the seals in it, and notes on what was left out.

    `aside` numbers pairs, and `until` a block. Pairs with suspended requests count only `as_scheduled`.
    A cluster has no arm in a pair that it lost, unless that pair is `aside`.
    """
    last_block = _last_block(record)
    end = sealed_everywhere(record, panel.sealed_until) if until is None else until
    start = _restart(record, end)
    blocks = range(start, end)
    current = record.version_at(end - 1).experiment
    planned_end = _last_blind(record.versions, start).experiment.blocks
    stage: Stage = "planned_end" if end == planned_end else "other_end" if end == last_block else "running"

    clusters = tuple(
        sorted({name for version, _ in record.spans(start, end) for name in version.experiment.weights})
    )
    clusters = clusters or tuple(sorted(current.weights))
    tallies, absences = panel.tallies(clusters, blocks), panel.absences(clusters, blocks)
    schedule, late = _schedule(record, clusters, blocks), panel.late(clusters, blocks)
    if record.gaps:
        lost = within({cluster: lost_in_pairs(record, cluster) for cluster in clusters}, clusters, blocks)
        schedule.arms[lost & kept_blocks(blocks, aside)] = NO_ARM
    treated = (schedule.arms == Arm.TREATMENT) * kept_blocks(blocks, aside)
    suspended = suspended_pairs(tallies.suspended * treated, tallies.whole * treated, start)
    suspended = frozenset() if as_scheduled else suspended
    kept = kept_blocks(blocks, {*aside, *suspended})
    requests, late_share = tallies.confirmed + tallies.excluded, ratio(late, late + tallies.whole)
    outlasted = schedule.where_begun([tallies.outlasted_control * kept, tallies.outlasted_treatment * kept])
    traffic = dict(zip(clusters, tallies.confirmed.sum(axis=1).tolist(), strict=True))

    def only(array: Floats) -> Floats:
        return array if kept.all() else array * kept

    table = Table(
        clusters=clusters,
        schedule=schedule,
        washout_slices=WASHOUT_SLICES,
        primary=current.primary_metric,
        primary_quantile=current.primary_quantile,
        series={},
        stage=stage,
        halted=record.halted_us is not None,
        block_us=current.block_us,
        washout_us=current.washout_us,
        settles_within_us=current.settles_within_us,
        planned_pairs=(last_block - start) // 2,
        confirmed=only(tallies.confirmed),
        excluded=only(tallies.excluded),
        # A node that is cut off for long enough to be late has no grant, and runs control.
        off_arm=(tallies.off_arm + late_share * requests * (schedule.arms == Arm.TREATMENT)) * kept,
        overwritten=only(tallies.overwritten),
        rewritten=only(tallies.rewritten),
        missing=absences.lost_share(requests, late_share) * kept,
        deaths=tuple(map(only, absences.deaths())),
        death_moments=absences.death_moments() * kept,
        unwatched=(tallies.unwatched > 0) & (tallies.whole > tallies.counted) & kept,
        begun=Begun(
            (tallies.counted + tallies.unrecorded) * kept,
            only(tallies.unrecorded),
            (tallies.whole - tallies.counted) * kept,
        ),
        late=only(late),
        mixed=only(tallies.mixed),
        outlasting=(tallies.mixed_in_guard + next_block(tallies.mixed_in_washout * kept) + outlasted) * kept,
        exclusion_causes=panel.exclusion_causes(clusters, blocks),
        suspended=touched(record, clusters, blocks) | (tallies.suspended > 0),
        suspended_pairs=suspended,
        kept=kept,
        first_block=start,
        neighbours=tuple(neighbours_in(current, blocks, traffic, others)),
        hides_hang_ups=_hides_hang_ups(panel, current, clusters, blocks),
        unhealed=unhealed(record, current.start_of(start)),
    )
    seals = SealsUsed(start, end - 1, *panel.seals(clusters, blocks)) if blocks else None

    notes = []
    if start > screen_end(record):
        notes.append(
            f"An edit changed the arms, washout, coin or primary metric at block {start}, "
            "so earlier blocks are left out."
        )
    if record.halted_us is not None and last_block < record.experiment.blocks:
        notes.append(
            "The experiment was halted. Only earlier pairs count, with the wider interval of an early look."
        )
    elif planned_end != last_block:
        planned = format_duration(planned_end * current.block_us)
        notes.append(
            f"The duration was changed from {planned} after numbers could be seen. "
            "Only a look at that first end gets the narrower final interval."
        )
    table = without_bystanders(table, panel, current.metrics[current.primary_metric])
    table = replace(table, series=_series(panel, record, current, table, aside))
    return from_series(table, panel, current), seals, notes


def set_aside_pairs(record: ExperimentRecord) -> set[int]:
    return {pair for each in record.set_asides for pair in each.pairs(record.experiment)}


def kept_blocks(blocks: range, aside: Collection[int]) -> Flags:
    return np.isin(np.arange(blocks.start, blocks.stop) // 2, list(aside), invert=True)


def _series(
    panel: Panel, record: ExperimentRecord, experiment: Experiment, table: Table, aside: Collection[int]
) -> dict[str, Series]:
    blocks = range(table.first_block, table.first_block + 2 * table.pairs)
    series, kept = {}, kept_blocks(blocks, {*aside, *table.suspended_pairs})
    for name, metric in experiment.metrics.items():
        if metric.ratio is None:
            earlier = (version.experiment.metrics.get(name, metric) for version, _ in record.spans())
            coarsest = min([metric, *earlier], key=lambda each: each.kept_bits).precision_percent
            rounded = msgspec.structs.replace(metric, precision_percent=coarsest)
            sealed = panel.series(name, rounded, table.clusters, blocks)
            if metric.implied and name == ABANDONED:
                sealed = replace(sealed, invalid=np.zeros(sealed.counts.shape[:2]))
            if metric.implied and _says_nothing(sealed):
                continue
            series[name] = sealed
            if edges := metric.edge_names(name):
                low, high = (panel.series(edge, metric, table.clusters, blocks).histograms for edge in edges)
                series[name] = replace(series[name], edges=(low, high) if low and high else None)
            series[name] = series[name].only_in(kept)
            if name != table.primary and are_lookups(series[name], table):
                series[name] = replace(series[name], of_lookups=True)
            continue
        top, bottom = (
            panel.series(part, metric, table.clusters, blocks).only_in(kept) for part in metric.ratio
        )
        recorded = np.zeros(len(blocks))
        for version, span in record.spans(blocks.start, blocks.stop):
            in_seals = set(metric.ratio) <= set(version.experiment.recorded_metrics)
            recorded[span.start - blocks.start : span.stop - blocks.start] = in_seals
        lengths_us = np.diff(experiment.edges_us)[: KEPT.stop]
        assert table.confirmed is not None
        requests = of_requests_alone(table, table.confirmed, panel.tallies(table.clusters, blocks).confirmed)
        requests = (requests * recorded * kept)[..., None]
        requests = requests * lengths_us / lengths_us[KEPT].sum()
        series[name] = ratio_series(metric, top, bottom, requests, table.schedule.arms, KEPT)
    return series


def _hides_hang_ups(panel: Panel, experiment: Experiment, clusters: Sequence[str], blocks: range) -> bool:
    if not ((metric := experiment.metrics.get(ABANDONED)) and metric.implied):
        return False
    return bool(np.any(panel.series(ABANDONED, metric, clusters, blocks).invalid))


def _says_nothing(series: Series) -> bool:
    """It has only zeros, and those in too few pairs for numbers."""
    totals = filter(None, (series.excluded, series.washout, *series.outlasting))
    values = series.sums, series.invalid, *(each.sums for each in totals)
    pairs = series.counts.any(axis=(0, 2)).reshape(-1, 2).any(axis=1).sum()
    return pairs < MIN_PAIRS and not any(each.any() for each in values if each is not None)


def _last_block(record: ExperimentRecord) -> int:
    """Where the run will end once everything is sealed."""
    if record.halted_us is None:
        return record.blocks
    if record.halting_verdict:
        return record.halting_verdict.end_block
    ended_us = min(record.halted_us, record.stopped_us or record.halted_us)
    return max(min(record.blocks, record.experiment.block_at(ended_us)), 0) // 2 * 2


def sealed_everywhere(record: ExperimentRecord, first_unsealed: Callable[[str, range], int]) -> int:
    """Where the run ends now. `first_unsealed` takes a cluster and some of its blocks."""
    last_block = _last_block(record)

    def first_awaited(cluster: str, blocks: range) -> int:
        for first, end in minus(((blocks.start, blocks.stop),), record.gaps_in(cluster)):
            if (found := first_unsealed(cluster, range(first, end))) < end:
                return max(found, first)
        return blocks.stop

    for version, blocks in record.spans(0, last_block):
        end = min(first_awaited(cluster, blocks) for cluster in version.experiment.weights)
        if end < blocks.stop:
            return max(end, blocks.start) // 2 * 2
    return last_block


def _restart(record: ExperimentRecord, end: int) -> int:
    start, asked = 0, None
    for version, blocks in record.spans(0, end):
        if (question := _question(version)) != asked:
            start, asked = blocks.start, question
    return max(start, min(screen_end(record), end))


def _question(version: Version) -> bytes:
    experiment = version.experiment
    parts = experiment.control, experiment.treatment, experiment.washout_us, experiment.primary
    metric = experiment.metrics[experiment.primary_metric]
    made_of = metric.series, metric.per, metric.scale, metric.series_unit
    return msgspec.json.encode((*parts, experiment.coin, made_of), order="sorted")


def _seen_versions(record: ExperimentRecord, start: int, end: int) -> list[Version]:
    """From the last that was written blind to the one in force."""
    versions = _in_force(record)
    first, last = _last_blind(versions, start).number, record.version_at(end - 1).number
    return [version for version in versions if first <= version.number <= last]


def _in_force(record: ExperimentRecord) -> list[Version]:
    """Without those that another replaced before they took effect."""
    return list({version.first_block: version for version in record.versions}.values())


def _last_blind(versions: Sequence[Version], start: int) -> Version:
    """The last version that was written before the run could show any numbers."""
    numbers_us = versions[-1].experiment.start_of(start + 2 * MIN_PAIRS)
    blind = (each for each in versions if each.first_block <= start or each.created_us < numbers_us)
    return list(blind)[-1]


def _schedule(record: ExperimentRecord, clusters: tuple[str, ...], blocks: range) -> Schedule:
    arms = np.full((len(clusters), len(blocks)), NO_ARM, np.int8)
    matches, sides = np.zeros(arms.shape, np.int64), np.ones(arms.shape, np.int8)
    row_of = {cluster: row for row, cluster in enumerate(clusters)}
    rounds: list[Round] = []
    paired = record.version_at(blocks.start).experiment.coin != "independent"
    for version, span in record.spans(blocks.start):
        design = version.experiment.design
        sealed = range(span.start, min(span.stop, blocks.stop))
        part = Schedule.of(design, sealed)
        if sealed:
            cells = (
                [row_of[name] for name in design.weights],
                slice(sealed.start - blocks.start, sealed.stop - blocks.start),
            )
            arms[cells], matches[cells] = part.arms, part.matches
            sides[cells] = 1 if part.sides is None else part.sides
        for each in part.rounds:
            # An edit that leaves the holds' length alone leaves the round that it falls in whole.
            moved = replace(each, start=each.start + span.start - blocks.start)
            if moved.start < span.stop - blocks.start or span.stop == record.blocks:
                while rounds and rounds[-1].blocks.stop > moved.start:
                    rounds.pop()
                rounds.append(moved)
    return Schedule(arms, matches, paired, tuple(rounds), sides=sides if (sides < 0).any() else None)
