"""What `results` and `analyze` answer. An effect is treatment minus control, in the metric's units."""

import math
from typing import Literal

import msgspec

from switchback.analysis.candidates.report import Ranking
from switchback.schedule.experiment import MIN_PAIRS as MIN_PAIRS

KEEP_RUNNING = "Keep it running."
HALT = "Halt it, and do not ship."
DO_NOT_SHIP = "Do not ship."
PAUSED_NOW = "It is paused now."
FIX_RECORDING = "Fix the recording."
ALL_LEFT_OUT = "Every sealed pair was suspended or set aside."
"""A headline may start with one of these. The first two hold only until the experiment's time is up."""
SHIP = "Ship it"
IF_HALTED = " only once you know why it was halted"
"""Only a headline that starts so allows a launch. `better` alone may be about the holds so far."""
SET_ASIDE = "Set aside: "

Verdict = Literal["better", "worse", "harmful", "no_difference", "undecided", "withheld"]
SHIPPABLE: tuple[Verdict, ...] = ("better", "no_difference")
Basis = Literal["short_blocks", "long_holds"]
Guard = Literal["safe", "bounded", "unproven", "coarse", "blind", "harmed"]
"""`safe` rules out harm beyond the margin. `bounded` has no stated margin, and rules out only `tolerated`.
The rest stand in the way of shipping."""


class Interval(msgspec.Struct, frozen=True):
    effect: float | None = None
    low: float | None = None
    high: float | None = None


class ControlError(msgspec.Struct, frozen=True):
    """How well control's value is known. An effect as a share of control has this error too."""

    reach: float
    """Half the width of its interval."""
    correlation: float
    """With the error of the short blocks' effect."""
    never_negative: bool

    def relative(self, control: float, interval: Interval, short: Interval) -> Interval:
        """By Fieller's theorem, for each end. It has no ends if control's own interval reaches zero.

        `short` is the short blocks' interval. Whatever `interval` adds to it is independent of control.
        """
        if interval.effect is None:
            return Interval()
        size, effect = abs(control), interval.effect
        share, reach = effect / size, self.reach / size
        if interval.low is None or interval.high is None or reach >= 1:
            return Interval(share)
        half_short = ((short.high or 0) - (short.low or 0)) / 2 / size
        correlation = self.correlation if control > 0 else -self.correlation

        def end(own: float, side: int) -> float:
            half = abs(own - effect) / size
            tied = correlation * min(half, half_short)
            apart = math.sqrt(half - tied) * math.sqrt(half + tied)
            left = share * reach - tied
            spread = math.hypot(left, apart * math.sqrt(1 - reach**2))
            return share + (reach * left + side * spread) / (1 - reach**2)

        low = end(interval.low, -1)
        if self.never_negative:
            low = max(low, -1.0) if interval.low > -size else -1.0
        return Interval(share, low, end(interval.high, 1))


class ClusterResult(msgspec.Struct, frozen=True):
    """From the short blocks. It describes: its interval is not corrected for the number of clusters."""

    cluster: str
    share: float
    effect: float | None
    low: float | None
    high: float | None


class SliceResult(msgspec.Struct, frozen=True):
    """From the short blocks, with an ordinary 95% interval."""

    slice: int
    washout: bool
    effect: float | None
    low: float | None
    high: float | None


class Check(msgspec.Struct, frozen=True):
    name: str
    status: Literal["passed", "untested", "suspect", "failed"]
    """`failed` withholds the verdict. `suspect` delays it: while an experiment runs, it may be chance.
    `untested` had nothing to test, and does neither."""
    finding: str
    next_step: str = ""
    bears: bool = False
    """It passed, yet whoever acts on this result should read it."""
    explains_loss: bool = False
    """What it measured would turn a loss into none. No other doubt keeps a large loss from halting."""


class MetricResult(msgspec.Struct, frozen=True, kw_only=True):
    metric: str
    statistic: str
    """mean, ratio, or a quantile such as p99."""
    primary: bool = False
    better: Literal["lower", "higher"]
    unit: str = ""
    is_share: bool = False
    """It is the share of trials that were events, as an error rate is."""
    ceiling: float | None = None
    """If it is a rate of successes that is judged by its failures: its value if nothing failed."""
    margin: float | None = None
    """In the metric's units, however it was given. A guardrail that states none has the default."""
    guard: Guard | None = None
    """None for the primary metric."""
    tolerated: float | None = None
    """The harm that a guardrail must rule out."""
    resolution: float | None = None
    """How much harm the buckets of a quantile's source could hide."""
    count: int = 0
    """Of the measurements behind it."""
    inferred: bool = False
    """Most of treatment's values are zeros for a series that was absent, and may have had another name."""
    control: float | None = None
    control_error: ControlError | None = None
    """None if control is not clear of zero."""
    effect: float | None = None
    low: float | None = None
    high: float | None = None
    relative: Interval = Interval()
    """The effect as a share of control, with the error of both. Empty without `control_error`."""
    basis: Basis = "short_blocks"
    verdict: Verdict = "undecided"
    reasons: tuple[str, ...] = ()
    next_steps: tuple[str, ...] = ()
    checks: tuple[Check, ...] = ()
    short_blocks: Interval = Interval()
    likeliest: Interval = Interval()
    """With only the biases that are clear."""
    launch: Interval = Interval()
    """The bound on every answer that the data allows. Empty if the schedule cannot tell."""
    long_holds: Interval = Interval()
    """The same, if it comes from holds."""
    lasting: Interval = Interval()
    """If its `low` is above zero, or its `high` below, the holds show that a clear effect lasts. The primary
    metric then has its verdict, though its interval may include zero."""
    clusters: tuple[ClusterResult, ...] = ()
    slices: tuple[SliceResult, ...] = ()

    @property
    def name(self) -> str:
        """As `primary` would give it."""
        return self.metric if self.statistic in ("mean", "ratio") else f"{self.metric}.{self.statistic}"

    @property
    def interval(self) -> Interval:
        return Interval(self.effect, self.low, self.high)

    def showing(self, interval: Interval) -> "MetricResult":
        """With this as its interval. `relative` follows, if there is one."""
        ends, relative = msgspec.structs.astuple(interval), self.relative
        if self.control and self.control_error:
            relative = self.control_error.relative(self.control, interval, self.short_blocks)
        return msgspec.structs.replace(self, effect=ends[0], low=ends[1], high=ends[2], relative=relative)


class Conclusion(msgspec.Struct, frozen=True):
    """The verdict that the numbers earn, with the words for it."""

    verdict: Verdict
    cause: str
    """A clause for the headline, if there is more to say than the primary metric's effect."""
    reasons: tuple[str, ...]
    next_steps: tuple[str, ...]
    remedy: str = ""
    """A sentence for the headline, on what would settle it."""


class SealsUsed(msgspec.Struct, frozen=True):
    first_block: int
    last_block: int
    count: int
    digest: str
    """BLAKE3 of the seals' digests as bytes, by cluster name and then by block."""


class LateCounts(msgspec.Struct, frozen=True):
    """Measurements that came after their block was sealed, by its arm."""

    control: int = 0
    treatment: int = 0


class Answer(msgspec.Struct, frozen=True):
    verdict: Verdict
    effect: float | None
    low: float | None
    high: float | None


class BothAnswers(msgspec.Struct, frozen=True):
    pairs: tuple[int, ...]
    """Those of the run that are set aside. Pair g is blocks 2g and 2g + 1."""
    with_all: Answer
    without: Answer


class Results(msgspec.Struct, frozen=True, kw_only=True):
    """The top-level numbers are those of the primary metric. The verdict allows for the guardrails too."""

    experiment: str = ""
    primary: str
    effect: float | None = None
    low: float | None = None
    high: float | None = None
    verdict: Verdict = "undecided"
    headline: str = ""
    """What to do and why."""
    reasons: tuple[str, ...] = ()
    next_steps: tuple[str, ...] = ()
    notes: tuple[str, ...] = ()
    """What edits, a halt or late data changed."""
    caveats: tuple[str, ...] = ()
    """What the checks could not rule out, where that does not bear on this verdict."""
    unseen: tuple[str, ...] = ()
    """If the numbers would ship: the harm that this run could not have seen. The headline has it too."""
    running: bool = False
    halted_in_harm: bool = False
    """It was halted while treatment was suspended for harm, or suspected of it."""
    basis: Basis = "short_blocks"
    look: Literal["final", "interim"] = "interim"
    design: Literal["paired", "paired_with_holds", "independent"] = "paired"
    pairs: int = 0
    suspended_pairs: int = 0
    """How many of `pairs` the numbers leave out because treatment was suspended in them."""
    lost_pairs: tuple[int, ...] = ()
    """Those that the numbers leave out because the servers lost blocks in them. None of them is set aside."""
    planned_pairs: int | None = None
    needed_pairs: int | None = None
    """When undecided: how many more would give an 80% chance of a verdict, if the estimate is right."""
    needed_us: int | None = None
    covers_us: int | None = None
    """The time on treatment after which the effect is known. None if only the short run's is."""
    longest_hold_left_us: int | None = None
    """From the last sealed pair until the longest hold on treatment ends, and slow harm has been tested.
    None once it has, or with `settles_within`. Until then no verdict means that it may ship."""
    metrics: tuple[MetricResult, ...] = ()
    """The primary metric, then the guardrails."""
    seals: SealsUsed | None = None
    late: LateCounts = LateCounts()
    set_aside: BothAnswers | None = None
    winner: str | None = None
    """The candidate that the screen chose. All the rest is about it, as the treatment."""
    ranking: Ranking | None = None
    age_us: int | None = None
    """Set if these are earlier results, which stand in while newer ones are worked out."""

    @property
    def only_so_far(self) -> bool:
        """Its verdict would allow a launch, but slow harm has not been tested."""
        return self.verdict in ("better", "no_difference") and bool(self.longest_hold_left_us)


class LabelEffect(msgspec.Struct, frozen=True, kw_only=True):
    """From the short blocks. The fields are those of `MetricResult`."""

    metric: str
    statistic: str
    primary: bool
    better: Literal["lower", "higher"]
    unit: str
    count: int
    control: float | None
    effect: float | None
    low: float | None
    high: float | None
    relative: Interval


class LabelValue(msgspec.Struct, frozen=True):
    value: str | None
    """Null for every value that the experiment does not list, and for none."""
    control_share: float | None
    """Of the requests that record the primary metric."""
    treatment_share: float | None
    mix_changed: bool
    """The two shares clearly differ, so its effects compare unlike requests."""
    metrics: tuple[LabelEffect, ...]
    """The primary metric, then the guardrails."""


class Breakdown(msgspec.Struct, frozen=True):
    """It describes, and gives no verdict. Its intervals allow for the number of values."""

    label: str
    values: tuple[LabelValue, ...]
    pairs_set_aside: int = 0


class PastLook(msgspec.Struct, frozen=True):
    pairs: int
    interval: Interval
    """From the short blocks: what `results` gave as `short_blocks` with that many pairs sealed."""
