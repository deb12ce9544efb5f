"""Could a few lost blocks have been the disasters that overturn a verdict?

A handful of blocks can never fail a test of loss by arm, and nearly every experiment loses a handful, so a
worst case for all of them would withhold most verdicts. But an arm that breaks under strain loses blocks in a
way that accidents seldom do: on its own side, and when the blocks around them were among the cluster's worst
or busiest. Such blocks are taken to have been disasters. An outage that took blocks of both arms is no such
sign. It is taken to have hidden nothing unusual, and the verdict says how bad it would have to be.
"""

import math
from functools import cached_property
from typing import NamedTuple

import numpy as np

from switchback.analysis.checks.by_arm import Lean
from switchback.analysis.estimates.measure import GUARDRAILS_SHARE, Measure
from switchback.analysis.inputs.table import Flags, Floats, Schedule, ratio
from switchback.analysis.report import Check
from switchback.analysis.verdicts.headline import amount
from switchback.wire.stamp import Arm

SILENCED = 0.25
"""A block counts here once this share of it is unseen."""
STRAINED = 0.1
"""The share of a cluster's blocks that count as under strain. It also bounds the chance of a false alarm."""
LIKE_STRAIN = 2
"""A block is under like strain if up to this many times as many blocks were worse."""
LEAST_SHARE = 0.003
"""Of an arm's requests, in the outages' first blocks. Accidents on a large fleet seldom take more."""
LOAD_DISCOUNT = 3
"""The metric shows strain better than the load does, so a block must rank this much higher by load."""
DISASTER = 10
"""In a disaster a metric is this many times as high, as under timeouts, or zero if higher is better.
If it counts errors, all requests fail."""
_NEARBY = np.array([1, 4, 16, 0, 16, 4, 1], np.float64)
"""The weights of a block's neighbours."""
FIND_THE_CAUSE = (
    "Find out whether the change or an accident lost those blocks: `switchback blocks` names the missing "
    "nodes. Fix the cause, and run the experiment again."
)


class Hidden(NamedTuple):
    """How much worse an arm may be than it seems."""

    share: float
    """Of its requests, which may have been so much worse."""
    harm: float
    sign: str
    """Why, up to the words "could hide"."""

    @property
    def size(self) -> float:
        return self.share * self.harm

    @property
    def finding(self) -> str:
        return f"{self.sign} could hide an effect of {amount(self.size)}"


class Outages:
    """Unbroken runs of one cluster's silenced blocks. Only the arm of the first can have caused a run."""

    def __init__(self, schedule: Schedule, unseen: Floats) -> None:
        """`unseen` is the share of each block."""
        self._arms, self.unseen = schedule.arms, unseen
        self.blocks: Flags = unseen >= SILENCED
        self.onsets = _starts(self.blocks)
        self._numbers = self.onsets.cumsum().reshape(unseen.shape) * self.blocks

    def begun_under(self, arm: Arm) -> Flags:
        return self._touching(self.onsets & (self._arms == arm))

    def only_in(self, arm: Arm) -> Flags:
        """Those that spared the other arm, in their own cluster and in every other that was hit with them."""
        other = self.blocks & (self._arms == 1 - arm)
        together = self.onsets & (other & self.onsets).any(axis=0)
        return self.blocks & ~self._touching(other | together)

    def first_of(self, blocks: Flags) -> Flags:
        """The first block of each outage that has any of these."""
        return self.onsets & self._touching(blocks)

    def _touching(self, blocks: Flags) -> Flags:
        return self.blocks & np.isin(self._numbers, self._numbers[blocks])


class LossUnderLoad:
    def __init__(self, measure: Measure, outages: Outages, unlabelled: Flags) -> None:
        """The arms of the `unlabelled` blocks were lost with them."""
        self._measure, self._outages, self._unlabelled = measure, outages, unlabelled
        self._blocks, unseen = outages.blocks, outages.unseen
        self._known = measure.contrast.seen & ~self._blocks
        usual = ratio(measure.counts.sum(axis=1), measure.contrast.seen.sum(axis=1) * 1.0)
        self._load = around(measure.counts, self._known, usual[:, None])
        hidden = np.maximum(unseen, unlabelled) * self._load
        requests, arms = measure.counts + hidden, measure.table.schedule.arms
        treatment, control = (requests[arms == arm].sum() for arm in (1, 0))
        self._shares = ratio(
            hidden, np.select([arms == 1, arms == 0], [treatment, control], requests.sum() / 2)
        )
        """Of one arm's requests."""

    def check(self, arms: tuple[Arm, ...], edge: float, reach: float) -> Check | None:
        """Harm in one of `arms` would take the verdict away once it moved the effect by `edge`."""
        for arm in arms:
            if (hidden := self.hidden(arm, reach)) and hidden.size > edge:
                finding = f"{hidden.finding}: enough to change the verdict."
                return Check("silenced", self._measure.table.doubt, finding, FIND_THE_CAUSE)
        arm = max(arms, key=lambda each: self._shares[self._lost(each)].sum())
        if self.hidden(arm, reach):
            return None
        return self._assumption(arm, self._lost(arm) | self._unlabelled, edge, self.disaster(reach))

    def hidden(self, arm: Arm, reach: float) -> Hidden | None:
        """None unless this arm seems to break under strain."""
        suspects = self._suspects(self._outages.only_in(arm), self._lost(Arm(1 - arm)))
        if self._shares[self._outages.first_of(suspects)].sum() < LEAST_SHARE:
            return None
        # The tosses may have spared this arm more such moments than they showed: two standard errors.
        shares = self._shares[suspects]
        return Hidden(
            float(shares.sum()) + 2 * math.sqrt(shares @ shares),
            self.disaster(reach),
            f"{arm.label.capitalize()} lost much or all of {_count(suspects)} just when the cluster was at "
            f"its worst or busiest. If {arm.label} breaks under strain, that",
        )

    def _lost(self, arm: Arm) -> Flags:
        return np.asarray(self._blocks & (self._measure.table.schedule.arms == arm))

    def disaster(self, reach: float) -> float:
        return max(reach, disaster(self._measure))

    def _assumption(self, arm: Arm, blocks: Flags, edge: float, harm: float) -> Check | None:
        if not (share := float(self._shares[blocks].sum())):
            return None
        tipping, control = edge / share, abs(self._measure.control)
        relative = f" ({tipping / control:,.0%} of control's mean)" if control else ""
        owner = "the experiment" if self._unlabelled.any() else arm.label
        return Check(
            "silenced",
            "passed",
            f"This assumes that nothing unusual happened in the {_count(blocks)} of which {owner} lost much "
            "or all. The verdict would fall if the lost measurements were worse than usual by "
            f"{amount(tipping)}{relative}.",
            bears=tipping < harm,
        )

    def _suspects(self, own: Flags, other: Flags) -> Flags:
        """The blocks that an arm lost under strain, or none if chance explains them."""
        traffic = self._measure.contrast.shares
        own = own & (traffic > 0)[:, None]
        if not own.any():
            return own
        strained = self._strain_ranks <= STRAINED
        own &= strained
        if not own.any() or self._both_arms_suffer(own, other):
            return np.zeros_like(own)
        # Clusters share the false alarms by their traffic. The other arm shows how common accidents are, and
        # the more there are, the more a block must stand out.
        rare = STRAINED * traffic / (1 + other.sum(axis=1))
        if guardrails := self._measure.guardrails:
            rare = rare * GUARDRAILS_SHARE / guardrails
        # Simes's rule: the second worst may stand out half as much, and so on.
        worst = np.sort(self._strain_ranks[own] / rare[own.nonzero()[0]])
        return own if (worst <= np.arange(1, len(worst) + 1)).any() else np.zeros_like(own)

    def _both_arms_suffer(self, own: Flags, other: Flags) -> bool:
        """Whether the other arm had outages of a like size under like strain, and not far fewer."""
        traffic, ranks = self._measure.contrast.shares, self._strain_ranks
        alike = other & (ranks <= min(LIKE_STRAIN * ranks[own].mean(), STRAINED))
        moments = int(own.any(axis=0).sum())
        others = round(moments * float(traffic @ alike.sum(axis=1) / (traffic @ own.sum(axis=1))))
        return bool(others) and not Lean(moments, others).one_sided

    @cached_property
    def _strain_ranks(self) -> Floats:
        """By block: the share of its cluster's blocks whose surroundings were at least as bad."""
        measure, contrast = self._measure, self._measure.contrast
        left = contrast.without_arms(measure.values, contrast.differences(measure.values))
        badness = around(left if measure.series.metric.better == "lower" else -left, self._known, 0.0)
        ranks = np.ones_like(badness)
        for row in np.flatnonzero(self._blocks.any(axis=1)):
            ran = contrast.seen[row] | self._blocks[row]
            by_metric, by_load = _ranks(-badness[row, ran]), _ranks(-self._load[row, ran])
            ranks[row, ran] = _ranks(np.minimum(by_metric, LOAD_DISCOUNT * by_load))
        return ranks


def around(values: Floats, known: Flags, otherwise: Floats | float) -> Floats:
    """By block: the mean of its known neighbours, if it has any. Its own value plays no part."""
    totals, weights = (
        np.apply_along_axis(np.convolve, 1, each, _NEARBY, "same") for each in (values * known, known)
    )
    return np.where(weights > 0, ratio(totals, weights), otherwise)


def disaster(measure: Measure) -> float:
    """How much worse than usual a request is in one."""
    times = DISASTER - 1 if measure.series.metric.better == "lower" else 1
    return max(times * abs(measure.control), measure.harm_if_all_fail)


def _starts(blocks: Flags) -> Flags:
    return blocks & ~np.pad(blocks, ((0, 0), (1, 0)))[:, :-1]


def _ranks(values: Floats) -> Floats:
    """The share that are as low or lower, so that ties stand out no more than the last of them."""
    return np.sort(values).searchsorted(values, "right") / len(values)


def _count(blocks: Flags) -> str:
    count = int(blocks.sum())
    return f"{count:,} {'block' if count == 1 else 'blocks'}"
