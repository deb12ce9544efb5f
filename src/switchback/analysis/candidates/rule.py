"""The screen's rule: which candidates go on after each round. It is a function of the seals alone.

After each round from the second on, it drops those that clearly harm a guardrail, crash or hang, and those
that clearly trail the leader. One that only seems to crash or hang may not lead yet, or it would put the
others out before that was clear. When the time for short blocks is up, all but the leader trail. A kept
candidate is spared that, and then meets the leader in a round of long stays. A block that no cluster measured
takes no time.

The rule only chooses. The winner's verdict comes from later blocks, so no level here bears on its error.
"""

from collections.abc import Iterator

from msgspec.structs import replace

from switchback.analysis.candidates.estimate import Effects, Gap
from switchback.analysis.candidates.failures import is_failing, is_suspect, leans
from switchback.analysis.candidates.readings import Readings
from switchback.analysis.inputs.table import DEFAULT_HARM_SHARE, harm_base
from switchback.schedule.experiment import Metric
from switchback.schedule.screen import FEWEST_ROUNDS, Screen, Step, Why

TRAILING_LEVEL = 0.01
GUARDRAIL_LEVEL = 0.0005


def measured_turns(screen: Screen, end_block: int, stay: int) -> list[range]:
    """Of each whole stay of that length, the last third."""
    return [
        range(start + stay - max(stay // 3, 1), start + stay)
        for step, blocks in screen.rounds(end_block)
        if step.stay == stay
        for start in range(blocks.start, blocks.stop - stay + 1, stay)
    ]


def looks(screen: Screen, end_block: int) -> Iterator[range]:
    """The whole rounds that the last step had not seen."""
    last = screen.steps[-1]
    first_end = FEWEST_ROUNDS * screen.steps[0].round_blocks
    for step, blocks in screen.rounds(end_block):
        is_whole = len(blocks) == step.round_blocks and step.stay == last.stay
        if is_whole and blocks.stop > last.judged_blocks and blocks.stop >= first_end:
            yield blocks


def next_step(screen: Screen, readings: Readings, end_block: int, looked_until: int = 0) -> Step | None:
    """The blocks before `end_block` are sealed everywhere. Looks up to `looked_until` gave no step."""
    found = (
        _Look(screen, readings, each).step() for each in looks(screen, end_block) if each.stop > looked_until
    )
    return next(filter(None, found), None)


class _Look:
    def __init__(self, screen: Screen, readings: Readings, last_round: range) -> None:
        self._screen, self._readings, self._round = screen, readings, last_round
        self._last, self._experiment = screen.steps[-1], readings.experiment
        self._turns = measured_turns(screen, last_round.stop, self._last.stay)
        self._has_value = readings.cells[self._experiment.primary_metric][1, :, : last_round.stop] > 0

    def step(self) -> Step | None:
        last, screen, measured = self._last, self._screen, self._measured()
        spent = int(self._has_value.any(axis=0).sum())
        if not measured or spent < FEWEST_ROUNDS * (len(measured) + 1):
            return None
        is_over = last.stay > 1 or spent + last.round_blocks > screen.short_blocks
        rounds = [blocks for _, blocks in screen.rounds(self._round.stop)]
        failures = {name: leans(self._readings, rounds, name) for name in last.running}
        dropped: dict[str, Why] = {
            name: "failing" for name in failures if is_failing(failures[name], is_over)
        }
        dropped |= dict.fromkeys(self._harming_guardrails(), "guardrail")
        suspects = {name for name in measured if not is_over and is_suspect(failures[name], len(rounds))}
        if dropped.keys() >= set(measured):  # The verdict on the best of them will say so.
            dropped, suspects = {}, set()
        contenders = [name for name in measured if name not in dropped and name not in suspects]
        if not contenders or (behind := self._behind(contenders)) is None:
            return None
        kept = self._experiment.keep if last.stay == 1 and (screen.long_stay > 1 or not is_over) else ()
        for name, gap in behind.items():
            if name not in kept and (is_over or (gap and gap.value > gap.reach(TRAILING_LEVEL))):
                dropped.setdefault(name, "trailed" if gap and gap.value >= 0 else "unmeasured")
        running = tuple(name for name in last.running if name not in dropped)
        only_kept = len(running) > 1 and behind.keys() - dropped <= set(kept)
        step = Step(running=running, judged_blocks=self._round.stop, dropped=dropped)
        if only_kept and screen.long_stay > 1:
            return replace(step, stay=screen.long_stay)
        return step if dropped else None

    def _measured(self) -> list[str]:
        """In the last two rounds. One that is suspended, or cannot be applied, must not put others out."""
        blocks = slice(max(self._round.start - len(self._round), 0), self._round.stop)
        readings, has_value = self._readings, self._has_value[:, blocks]
        names = {readings.names[arm] for arm in set(readings.arms[:, blocks][has_value].tolist())}
        return [name for name in self._last.running if name in names]

    def _behind(self, contenders: list[str]) -> dict[str, Gap | None] | None:
        """How far each candidate but the leader is behind it. None if the contenders cannot be compared."""
        metric = self._experiment.primary_metric
        effects = self._readings.effects(metric, self._turns, self._experiment.primary_quantile)
        losses = {name: self._loss(effects, metric, name, contenders[0]) for name in contenders}
        if not all(losses.values()):
            return None
        _, leader = min((gap.value, name) for name, gap in losses.items() if gap)
        return {
            name: self._loss(effects, metric, name, leader) for name in self._last.running if name != leader
        }

    def _harming_guardrails(self) -> Iterator[str]:
        for name, metric in self._experiment.metrics.items():
            if name != self._experiment.primary_metric or self._experiment.primary_quantile:
                effects = self._readings.effects(name, self._turns)
                margin = metric.margin_at(control := effects.level(0)) or _default_margin(metric, control)
                for candidate in self._last.running:
                    gap = self._loss(effects, name, candidate, "control")
                    if gap and gap.value - gap.reach(GUARDRAIL_LEVEL) > margin:
                        yield candidate

    def _loss(self, effects: Effects, metric: str, name: str, other: str) -> Gap | None:
        """By how much `name` is worse."""
        arms = map(self._readings.names.index, (name, other))
        gap, is_lower = effects.gap(*arms), self._experiment.metrics[metric].better == "lower"
        return gap if is_lower or gap is None else gap._replace(value=-gap.value)


def _default_margin(metric: Metric, control: float) -> float:
    """As in the verdict, a rate of successes is judged by its failures."""
    whole = 100.0 if control > 1 and (metric.unit == "%" or metric.scale == 100) else 1.0
    is_rate = metric.rate_unit is not None and whole / 2 < control <= whole
    return DEFAULT_HARM_SHARE * harm_base(control, whole if is_rate else None)


def without_harmful(screen: Screen, harmful: set[str]) -> Step | None:
    """The step that drops what the harm watch has proved harmful. If that is all, the watch halts instead."""
    last = screen.steps[-1]
    running = tuple(name for name in last.running if name not in harmful)
    if not running or running == last.running:
        return None
    dropped: dict[str, Why] = {name: "harmful" for name in last.running if name in harmful}
    return replace(last, running=running, dropped=dropped)
