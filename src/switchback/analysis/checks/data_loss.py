"""Checks on what the estimate did not see: lost blocks, dead nodes, late data and exclusions.

Dropping a lost pair is harmless only if the loss had nothing to do with the arm, and a treatment can crash
the very nodes that would have reported its harm. So each kind of loss is compared between the arms. Where it
does not differ, the difference that could have gone unnoticed still bounds what it could hide.

Most of this is the same for every metric, so it is judged once, on the primary metric's scale.
"""

import math
from functools import cached_property

import numpy as np
from msgspec.structs import replace

from switchback.analysis.checks.absent import harm_of
from switchback.analysis.checks.blind_spots import unwatched_blocks
from switchback.analysis.checks.by_arm import CLUSTERS_ERROR, Lean, follows_flips, gap_by_arm
from switchback.analysis.checks.loss_under_load import Hidden, LossUnderLoad, Outages
from switchback.analysis.checks.outlasting import CLEAR, check_outlasting
from switchback.analysis.checks.recorded import (
    EVERYWHERE,
    check_recorded,
    check_recorded_everywhere,
    is_change_of_mix,
)
from switchback.analysis.checks.silent_holds import QUIET_COUNT, check_silent_holds
from switchback.analysis.checks.syncs import harmless_syncs
from switchback.analysis.checks.traffic import check_traffic, harmless_share
from switchback.analysis.checks.uncounted import check_uncounted
from switchback.analysis.checks.unrecorded import INVALID_STEP, check_invalid, check_unrecorded
from switchback.analysis.estimates.intervals import Estimate, from_totals
from switchback.analysis.estimates.measure import TOLERANCE, Measure
from switchback.analysis.inputs.moments import bunched
from switchback.analysis.inputs.table import NO_ARM, Flags, Floats, ratio
from switchback.analysis.report import Check, Interval, Verdict
from switchback.analysis.verdicts.headline import amount
from switchback.wire.stamp import Arm

BLOCKS_ERROR = 0.01
LOSER_BLOCKS_ERROR = 0.001
"""If it is the losing arm that lacks blocks, they are unlikely to have been its best."""
MEASUREMENTS_ERROR = 0.005
DILUTION = 4
"""Requests on the wrong arm cost up to this many times their share of the effect, through shared state."""
REACH = 3
"""An unseen block may lie this many standard deviations from the seen ones."""
UNEVEN = 0.02
"""If an arm's share of the time is further from a half, the counts of deaths would mislead without it."""
FLEET_CHECKS = ("loss", "missing", "deaths", "exclusion", "contamination", "traffic")
"""What these find holds for every metric."""
BOUND_CHECKS = ("hidden_effect", "silenced", "silent_holds", "uncounted_harm", "outlasting")
DATA_CHECKS = frozenset((*FLEET_CHECKS, *BOUND_CHECKS, "unrecorded", "invalid", "recorded", EVERYWHERE))
"""All that object to data that is missing."""
_FIX_LOSS = "Find what loses the data, fix it, and run the experiment again."


class DataLoss:
    """Works with too few pairs as well, since loss may be why there are too few."""

    def __init__(self, measure: Measure, ahead: Arm = Arm.TREATMENT, excusable: Flags | bool = True) -> None:
        """Control is `ahead` only if the numbers say `worse`, so that nothing can ship.

        A sync can be harmless only in the `excusable` blocks.
        """
        self._ahead, self._excusable = ahead, excusable
        self._measure, table = measure, measure.table
        self._schedule = schedule = table.schedule
        requests = measure.confirmed + measure.excluded
        self._traffic = ratio(requests.sum(axis=1), (requests > 0).sum(axis=1) * 1.0)
        self._scheduled = schedule.arms != NO_ARM
        self._unlabelled = np.zeros_like(self._scheduled)
        if not schedule.paired and table.confirmed is None:
            # A file has no rows for a lost block, and an independent coin leaves no way to tell its arm.
            after_first = np.maximum.accumulate(self._scheduled, axis=1)
            before_last = np.maximum.accumulate(self._scheduled[:, ::-1], axis=1)[:, ::-1]
            self._unlabelled = after_first & before_last & ~self._scheduled
        missing = np.zeros_like(requests) if table.missing is None else table.missing
        quiet = _quiet(measure.recorded) & (measure.counts == measure.recorded)
        # Only seals can tell that a quiet block was lost. In a file, it just has fewer rows.
        missing = missing * ~(quiet & (table.confirmed is None))
        quiet &= missing == 0
        self._empty = (self._scheduled & ~measure.contrast.seen & ~measure.idle) * 1.0
        self._lost = self._empty * ~quiet
        self._unlabelled_lost = self._unlabelled & ~quiet
        self._missing = missing * measure.contrast.seen
        self._invalid = ratio(measure.invalid, measure.invalid + measure.recorded)
        self._left_out = 1 - (1 - ratio(measure.excluded, requests)) * (1 - self._invalid)

    def checks(self) -> list[Check]:
        checks = self._guardrail_checks() if self._measure.guardrails else self._primary_checks()
        # An app may write None where a metric does not apply.
        return [
            replace(check, explains_loss=is_change_of_mix(self._measure))
            if check.name == "invalid" and check.status != "passed"
            else check
            for check in checks
        ]

    def _primary_checks(self) -> list[Check]:
        measure = self._measure
        checks = [self._lost_blocks(), self._missing_spans(), self._exclusions(), self._contamination()]
        if not self._traffic.any():
            nothing = "No node has reported a request in these blocks, so there is nothing to compare."
            return [Check(c.name, "untested", nothing) if c.status == "passed" else c for c in checks]
        checks += filter(None, (self._deaths(), check_recorded(measure, self._ahead)))
        if measure.enough:
            by_arm = check_unrecorded, check_invalid, check_traffic
            checks += filter(None, (check(measure, self._ahead) for check in by_arm))
            if self._ahead == Arm.TREATMENT:
                checks += filter(None, [check_recorded_everywhere(measure)])
        return checks

    def _guardrail_checks(self) -> list[Check]:
        measure = self._measure
        checks = [check_recorded(measure), self._invalid_values()]
        if measure.enough:
            checks += *self.check_left_out(), check_silent_holds(measure, self._outages)
            checks += check_unrecorded(measure, Arm.TREATMENT), check_recorded_everywhere(measure)
        return list(filter(None, checks))

    def _invalid_values(self) -> Check | None:
        """Either arm's make the means cover unlike requests, and treatment's may be its failures."""
        if not self._invalid.any():
            return None
        measure = self._measure
        step = INVALID_STEP.format(measure.name)
        check = self._part_of_blocks("invalid", "Invalid values", self._invalid, step)
        return check_invalid(measure, Arm.TREATMENT) if measure.enough and check.status == "passed" else check

    def check_left_out(self) -> list[Check]:
        """Whether the requests that no estimate counts could take a guardrail past its margin."""
        measure = self._measure
        margin = measure.harm_margin
        harm = harm_of(measure)
        left = min(margin, max(margin - harm, measure.effect.se))
        harmed = harm - margin > CLEAR * measure.effect.se
        of_control = check_outlasting(measure, harm - margin, (Arm.CONTROL,)) if harmed else None
        outlasting = of_control or check_outlasting(measure, margin - harm)
        return list(filter(None, [check_uncounted(measure, left), outlasting]))

    def check_bounds(self, interval: Interval, verdict: Verdict, control: float | None = None) -> list[Check]:
        """Whether what was not seen could take this verdict away. A quantile gives its own `control`."""
        measure = self._measure
        if measure.guardrails:
            return []
        to_mean = self._to_mean(control)
        effect, *ends = (to_mean * abs(each or 0) for each in (interval.effect, interval.low, interval.high))
        margin = to_mean * (measure.series.metric.margin_at(control or measure.control) or 0)
        # How far the effect, and the nearer end of its interval, are from losing this verdict.
        room, edge = (
            (margin - effect, margin - max(ends))
            if margin and verdict == "no_difference"
            else (effect, min(ends))
        )
        favoured = {"better": (Arm.TREATMENT,), "worse": (Arm.CONTROL,)}.get(verdict, tuple(Arm))
        outages, reach = self._outages, self._reach
        hidden = self._hidden_effect(effect, room)
        if hidden.status == "passed":
            hidden = self._check_outages(favoured, edge) or hidden
        silenced = self._under_load.check(favoured, edge, reach)
        checks = [hidden, silenced]
        if Arm.TREATMENT in favoured:
            checks += check_silent_holds(measure, outages), check_uncounted(measure, edge)
        return list(filter(None, (*checks, check_outlasting(measure, edge, favoured))))

    def silenced(self, control: float | None = None) -> dict[Arm, Hidden]:
        """The arms that seem to break under strain. A quantile gives its own `control`."""
        if self._measure.guardrails or not self._outages.blocks.any():
            return {}
        found = {arm: self._under_load.hidden(arm, self._reach) for arm in Arm}
        to_mean = self._to_mean(control)
        return {arm: each._replace(harm=each.harm / to_mean) for arm, each in found.items() if each}

    def hidden_in_treatment(self, primary: "DataLoss", control: float | None = None) -> list[Hidden]:
        """The harm that treatment's outages could hide. The `primary` metric shows strain for all."""
        found = []
        for loss in dict.fromkeys((primary._excusing_only(self._synced), self)):
            if hidden := loss._strained_treatment:
                found.append(hidden._replace(harm=self._under_load.disaster(self._reach)))
        found += filter(None, [self._one_sided_outages(Arm.TREATMENT)])
        return [each._replace(harm=each.harm / self._to_mean(control)) for each in found]

    def _excusing_only(self, synced: Floats) -> "DataLoss":
        """Requests that fail at once look well by their latency, so each metric judges a sync for itself."""
        return self if (self._synced <= synced).all() else DataLoss(self._measure, self._ahead, synced > 0)

    @cached_property
    def _strained_treatment(self) -> Hidden | None:
        if not (self._measure.enough and self._outages.only_in(Arm.TREATMENT).any()):
            return None
        return self._under_load.hidden(Arm.TREATMENT, self._reach)

    def _to_mean(self, control: float | None) -> float:
        return abs(self._measure.control / control) if control and self._measure.control else 1.0

    @cached_property
    def _outages(self) -> Outages:
        measure, unseen, synced = self._measure, self._unseen, self._synced
        if synced.any():
            rest = ratio(measure.excluded - synced, measure.confirmed + measure.excluded)
            missing = 0 if measure.table.missing is None else measure.table.missing
            unseen = np.where(synced > 0, 1 - (1 - missing) * (1 - rest) * (1 - self._invalid), unseen)
        return Outages(self._schedule, unseen)

    @cached_property
    def _synced(self) -> Floats:
        measure = self._measure
        if measure.table.overwritten is None or not measure.table.overwritten.any():
            return 0 * measure.counts
        return harmless_syncs(measure, self._reach) * self._excusable

    @cached_property
    def _unseen(self) -> Floats:
        in_part = 1 - (1 - self._missing) * (1 - self._left_out)
        return np.asarray(self._lost + self._measure.contrast.seen * in_part)

    @cached_property
    def _under_load(self) -> LossUnderLoad:
        return LossUnderLoad(self._measure, self._outages, self._unlabelled_lost)

    @cached_property
    def _reach(self) -> float:
        contrast, cells = self._measure.contrast, self._measure.cells
        reach = REACH * math.sqrt(contrast.mean((cells - contrast.mean(cells)) ** 2))
        # A single block's difference is twice its own deviation.
        return reach if self._schedule.paired else reach / 2

    @cached_property
    def _unseen_in_all(self) -> tuple[float, float]:
        """The share of the data that no estimate counts, and the effect that its lean could hide.

        At worst, one arm lost its extremes, as many as could go unnoticed.
        """
        unseen = self._unseen
        gap = gap_by_arm(self._schedule, unseen, self._traffic[:, None]) or Estimate(0.0, 0.0, 1)
        unlabelled = self._share(self._unlabelled_lost * 1.0)
        if self._schedule.paired:
            unseen = np.maximum(unseen, self._lost.reshape(len(unseen), -1, 2).max(axis=2).repeat(2, axis=1))
        return self._share(unseen) + unlabelled, (abs(gap.value) + 2 * gap.se + 2 * unlabelled) * self._reach

    @property
    def least_standing_effect(self) -> float:
        """The smallest estimate that passes `hidden_effect`."""
        share, by_lean = self._unseen_in_all
        return by_lean / (1 - 2 * share) if share < 0.5 else math.inf

    def _hidden_effect(self, effect: float, room: float) -> Check:
        share, by_lean = self._unseen_in_all
        if not share:
            return Check("hidden_effect", "passed", "Nothing was lost that could hide an effect.")
        bound = by_lean + 2 * share * effect  # What was not seen may have had the opposite effect.
        finding = (
            f"{share:.2%} of the data was lost or excluded, which could hide an effect of {amount(bound)}"
        )
        if bound >= room:
            return Check("hidden_effect", "failed", f"{finding}: enough to change the verdict.", _FIX_LOSS)
        return Check("hidden_effect", "passed", f"{finding}: not enough to change the verdict.")

    def _check_outages(self, favoured: tuple[Arm, ...], edge: float) -> Check | None:
        for arm in favoured:
            if (hidden := self._one_sided_outages(arm)) and hidden.size > edge:
                finding = f"{hidden.finding}: enough to change the verdict."
                return Check("hidden_effect", self._measure.table.doubt, finding, _FIX_LOSS)
        return None

    def _one_sided_outages(self, arm: Arm) -> Hidden | None:
        """A handful of outages can never pass a strict test, yet each may have been a disaster."""
        measure, outages = self._measure, self._outages
        if not outages.onsets.any():
            return None
        lean = Lean.of(self._schedule, outages.onsets, arm, by_moment=True)
        own, other = (self._share(outages.unseen * outages.begun_under(Arm(a))) for a in (arm, 1 - arm))
        if not (lean.one_sided and own > other):
            return None
        return Hidden(
            2 * (own - other),
            max(self._reach, abs(measure.control), measure.harm_if_all_fail),
            f"Outages begin mostly under {arm.label}: {lean.own:,} times against {lean.other:,}. If overload "
            "caused them, they",
        )

    def _deaths(self) -> Check | None:
        """A node that dies loses little, but the arm that killed it may not win."""
        measure = self._measure
        if not (datings := measure.table.deaths):
            return None
        loses = self._ahead == Arm.CONTROL
        for arm in (Arm.CONTROL, Arm.TREATMENT) if loses else (Arm.TREATMENT,):
            findings = (self._one_sided_deaths(deaths, arm) for deaths in datings)
            if finding := next(filter(None, findings), "") or self._timed_deaths(arm):
                step = (
                    "`switchback blocks` names them. Find out how that arm kills them or cuts them off. "
                    "Fix that, then run a new experiment."
                )
                if loses and arm == Arm.TREATMENT:
                    return Check("deaths", "passed", finding, bears=True)
                finding = f"{finding} {unwatched_blocks(measure.table)}".strip()
                return Check("deaths", measure.table.doubt, finding, step)
        counts = self._by_arm(datings[1])
        return Check("deaths", "passed", self._death_counts(datings[1]), bears=counts[0] > 0 == counts[1])

    def _timed_deaths(self, arm: Arm) -> str:
        schedule, table = self._schedule, self._measure.table
        for blocks in () if table.death_moments is None else bunched(table.death_moments, table.deaths[0]):
            in_fleet = Lean.of(schedule, blocks, arm).chance <= CLUSTERS_ERROR
            if in_fleet or Lean.in_clusters(schedule, blocks, arm):
                treatment, control = self._by_arm(blocks)
                return (
                    f"Nodes die at the same time into blocks on {arm.label}: in {treatment:,} treatment "
                    f"and {control:,} control blocks."
                )
        return ""

    def _one_sided_deaths(self, deaths: Floats, arm: Arm) -> str:
        schedule, clusters = self._schedule, self._measure.table.clusters
        if Lean.of(schedule, deaths, arm).one_sided or Lean.of_surges(schedule, deaths, arm).one_sided:
            return f"Nodes die mostly under {arm.label}. {self._death_counts(deaths)}"
        if follows_flips(schedule, deaths, arm):
            return f"Nodes die when their cluster flips to {arm.label}. {self._death_counts(deaths)}"
        if not (rows := Lean.in_clusters(schedule, deaths, arm)):
            return ""
        row = rows[0]
        own = (np.arange(len(clusters)) == row)[:, None]
        return f"In {clusters[row]}, nodes die mostly under {arm.label}. {self._death_counts(deaths, own)}"

    def _death_counts(self, deaths: Floats, rows: Flags | bool = True) -> str:
        """As `blocks` has them, and then as `deaths` dates them, if that differs."""
        sealed, dated = (self._by_arm(each * rows) for each in (self._measure.table.deaths[0], deaths))
        counts = "{:,} under treatment, {:,} under control."
        edges = f" Those at a block's very end may have come in the next, which gives {counts.format(*dated)}"
        found = f"Nodes that crashed or fell silent: {counts.format(*sealed)}{edges * (dated != sealed)}"
        treatment, control = self._by_arm(1.0 * (self._scheduled & rows))
        share = treatment / max(treatment + control, 1)
        is_uneven = abs(share - 0.5) > UNEVEN
        return found + f" Treatment had {share:.0%} of the time." * (any(sealed) and is_uneven)

    def _by_arm(self, counts: Floats) -> tuple[int, int]:
        """Treatment's total, then control's."""
        treatment, control = (int(counts[self._schedule.arms == arm].sum()) for arm in (1, 0))
        return treatment, control

    def _lost_counts(self) -> str:
        treatment, control = self._by_arm(self._empty)
        blocks = f"{treatment:,} treatment and {control:,} control blocks"
        if self._unlabelled.any():
            blocks = f"{self._unlabelled.sum() + treatment + control:,} blocks"
        return f"{blocks} are wholly lost, empty or mostly excluded."

    def _stopped_clusters(self) -> str:
        table = self._measure.table
        if table.missing is None or not table.pairs:
            return ""
        off = (table.missing == 1) & (self._lost > 0)
        rows = np.flatnonzero(off[:, -2:].all(axis=1))
        if not rows.size:
            return ""
        since = table.first_block + int(np.flatnonzero(~off[rows[0]]).max(initial=-1)) + 1
        others = f", and {rows.size - 1:,} more stopped too" if rows.size > 1 else ""
        return f" {table.clusters[rows[0]]} has reported nothing from block {since} on{others}."

    def _lost_blocks(self) -> Check:
        stopped = self._stopped_clusters()
        finding = self._lost_counts() + stopped
        if self._unlabelled.any():
            survivors = (1.0 - 2 * self._schedule.arms) * self._scheduled
            gap = from_totals(survivors.sum(axis=0), self._scheduled.sum(axis=0) / 2)
        else:
            gap = gap_by_arm(self._schedule, self._empty, (self._traffic[:, None] > 0) * 1.0)
        step = (
            "Find out why one arm loses blocks: it may crash or overload the nodes that would report "
            "its harm. Fix that, then run a new experiment."
        )
        harmless = gap and self._measure.enough and (gap.value > 0) == (self._ahead == Arm.CONTROL)
        failure = gap and self._measure.judge(
            "loss",
            gap,
            LOSER_BLOCKS_ERROR if harmless else BLOCKS_ERROR,
            0,
            f"Loss differs by arm: {finding}",
            step,
        )
        return failure or Check("loss", "passed", finding, bears=bool(stopped))

    def _missing_spans(self) -> Check:
        step = (
            "`switchback blocks` names the missing nodes. Find out why one arm silences them, then run again."
        )
        return self._part_of_blocks("missing", "Missing or late reports", self._missing, step)

    def _exclusions(self) -> Check:
        step = (
            "`switchback blocks` gives the reasons for exclusion. Fix the flip or the values that one arm "
            "breaks, then run again."
        )
        return self._part_of_blocks("exclusion", "Excluded or invalid measurements", self._left_out, step)

    def _part_of_blocks(self, name: str, what: str, shares: Floats, step: str) -> Check:
        treatment, control = (self._share(shares, arm) for arm in (1, 0))
        finding = f"{treatment:.2%} in treatment and {control:.2%} in control."
        gap = gap_by_arm(self._schedule, shares, self._traffic[:, None])
        failure = gap and self._measure.judge(
            name,
            gap,
            MEASUREMENTS_ERROR,
            harmless_share(self._measure, self._ahead),
            f"{what} differ by arm: {finding}",
            step,
        )
        return failure or Check(name, "passed", f"{what}: {finding}")

    def _contamination(self) -> Check:
        measure = self._measure
        off_arm = measure.table.off_arm
        off_arm = measure.excluded * (self._schedule.arms == 1) if off_arm is None else off_arm
        counted = measure.contrast.seen if measure.enough else self._scheduled
        requests = ((measure.confirmed + measure.excluded) * counted).sum() / 2
        share = min(float((off_arm * counted).sum() / requests), 1.0) if requests else 0.0
        finding = f"Unconfirmed or late nodes may have run the other arm on {share:.2%} of a block's requests"
        if DILUTION * share <= TOLERANCE:
            rewritten = 0 * off_arm if measure.table.rewritten is None else measure.table.rewritten
            assumed = float(ratio((rewritten * counted).sum(), requests))
            if DILUTION * (share + assumed) <= TOLERANCE:
                return Check("contamination", "passed", f"{finding}.")
            finding = (
                f"{assumed / 2:.2%} of requests were excluded since something else wrote a target's "
                "configuration between two readings of its arm. This assumes that it did not change the "
                "setting and put it back."
            )
            return Check("contamination", "passed", finding, bears=True)
        if self._will_be_outweighed(off_arm):
            finding += ". That has stopped, and the rest of the run can outweigh it."
            return Check("contamination", "suspect", finding, "Let the experiment run.")
        return Check(
            "contamination",
            "failed",
            f"{finding}. Through shared state, this contamination can shrink the effect by up to "
            f"{min(DILUTION * share, 1):.0%}.",
            f"{self._worst_exclusion(off_arm)}`switchback blocks` gives the reasons for exclusion. Remove "
            "them, then run again.",
        )

    def _will_be_outweighed(self, off_arm: Floats) -> bool:
        """By the planned end, if every pair to come is like the latest."""
        measure, table = self._measure, self._measure.table
        if table.stage != "running" or not table.planned_pairs:
            return False
        wrong, requests = (
            (each * measure.contrast.seen).sum() + (table.planned_pairs - table.pairs) * each[:, -2:].sum()
            for each in (off_arm, measure.confirmed + measure.excluded)
        )
        return bool(DILUTION * wrong < TOLERANCE * requests / 2)

    def _worst_exclusion(self, off_arm: Floats) -> str:
        table = self._measure.table
        row, block = np.unravel_index(off_arm.argmax(), off_arm.shape)
        if table.exclusion_causes is None or not (cause := table.exclusion_causes[row, block]):
            return ""
        return f"In the worst block, {table.first_block + block} of {table.clusters[row]}, {cause}. "

    def _share(self, shares: Floats, arm: int | None = None) -> float:
        blocks = self._scheduled | self._unlabelled if arm is None else self._schedule.arms == arm
        total = float(self._traffic @ blocks.sum(axis=1))
        return float(self._traffic @ (shares * blocks).sum(axis=1)) / total if total else 0.0


def _quiet(counts: Floats) -> Flags:
    """Where an empty block is no surprise: the nearest blocks with any requests have only a few."""
    blocks, padded = np.arange(1, counts.shape[1] + 1), np.pad(counts, ((0, 0), (1, 0)))
    before = np.maximum.accumulate(blocks * (counts > 0), axis=1)
    after = np.minimum.accumulate(np.where(counts > 0, blocks, blocks.size + 1)[:, ::-1], axis=1)[:, ::-1]
    nearest = np.maximum(
        *(np.take_along_axis(padded, at % (blocks.size + 1), axis=1) for at in (before, after))
    )
    return np.asarray((nearest > 0) & (nearest < QUIET_COUNT))
