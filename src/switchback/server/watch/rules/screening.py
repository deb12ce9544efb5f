"""The watch over a screen, where a harm must be put down to one candidate of several.

A candidate is withdrawn by itself, on the same harm as any treatment. But it visits a cluster only once in
a round, so its test cannot wait for a harm to return there. Its turns are the test: a harm that takes no
notice of the arms falls on any one of n arms once in n times. So each harm in a row multiplies the odds
against the candidate, by how unlikely its share of the suffering clusters was. Two rounds without harm
clear it.

Harm that reaches every cluster withdraws every candidate. Each then resumes at an instant of its own.
"""

from collections.abc import Iterator

import numpy as np
from msgspec.structs import replace
from scipy.special import bdtrc

from switchback.clock import SECOND_US
from switchback.schedule.experiment import MINUTE_US
from switchback.schedule.suspensions import Suspension
from switchback.schedule.versions import ExperimentRecord
from switchback.server.watch.rules.monitor import Cell
from switchback.server.watch.rules.patience import FLIP_US, patience_us
from switchback.server.watch.rules.probes import BLUR_US, age_us, lag_us
from switchback.server.watch.rules.signals import Flags
from switchback.server.watch.rules.stages import Event, moved, stage_of
from switchback.server.watch.rules.suspending import Step, Suspender

PROVEN_ODDS = 1000
LEAST_PAYOFF = 2
"""For a harm that fell on all alike, and went when they were withdrawn."""
REST_US = MINUTE_US
"""The longest rest is this for each candidate, so that they resume apart."""


class ScreenSuspender(Suspender):
    def _step(self, one: Suspension, cell: Cell | None, now_us: int) -> Step:
        stage, monitor = stage_of(one), self.monitor
        if cell is None or stage == "unreported":
            return super()._step(one, cell, now_us)
        if stage == "on_trial":
            return one, self._end_of_trial(one, cell, now_us)
        if monitor.bad[cell] and stage == "resting":
            return replace(one, probe=replace(one.probe, lean=1)), "harm_without_treatment"
        if monitor.bad[cell]:
            return one, self._waited_out(cell, one.from_us, now_us)
        if stage == "resting":
            return one, "rest_ended" if now_us >= one.probe.rest_us[1] else None
        if stage == "withdrawn":
            one = self._recovered(one, cell)
            went = lag_us(one) <= max(3 * (one.from_us - one.harmed_us), 2 * BLUR_US)
            counts = (went or one.probe.payoff > len(self._experiment.arms)) and not monitor.mistaken[cell]
            one = replace(one, probe=replace(one.probe, lean=one.probe.lean * one.probe.payoff**counts))
            if one.probe.lean >= PROVEN_ODDS:
                return self._proven(replace(one, clusters=(), suspect=True), now_us)
        rest_us = int(
            self._draw(one.from_us + one.arm).uniform(1 / 2, len(self._experiment.arms) - 1) * REST_US
        )
        return replace(one, probe=replace(one.probe, rest_us=(now_us, now_us + rest_us))), "harm_ended"

    def _end_of_trial(self, one: Suspension, cell: Cell, now_us: int) -> Event | None:
        experiment, monitor = self._experiment, self.monitor
        rounds_us = (
            2 * experiment.block_us * (experiment.screen.steps[-1].round_blocks if experiment.screen else 1)
        )
        is_over = now_us >= (one.until_us or 0) + max(rounds_us, FLIP_US)
        return "outlasted" if is_over and not (monitor.is_blind or monitor.suffering[cell]) else None

    def _adopt_own(self, record: ExperimentRecord, suspensions: list[Suspension], now_us: int) -> None:
        had, names = len(suspensions), list(self._experiment.arms)
        self.own = {at: own for at, own in self.own.items() if 0 < own.arm < len(names)}
        super()._adopt_own(record, suspensions, now_us)
        suspensions[had:] = [replace(one, candidate=names[one.arm]) for one in suspensions[had:]]

    def _suspend_if_due(self, suspensions: list[Suspension], now_us: int) -> None:
        _clear_the_others(suspensions)
        for arm, name, rows in self._running(suspensions) if self.monitor.still_bad.any() else ():
            for column in self._bad_columns(rows):
                if self._suspend(suspensions, arm, name, rows, column, now_us):
                    break

    def _running(self, suspensions: list[Suspension]) -> Iterator[tuple[int, str, Flags]]:
        """Each candidate, with the clusters whose reports may be of it now."""
        on_treatment = self.on_treatment
        for arm, name in list(enumerate(self._experiment.arms))[1:]:
            own = [one for one in suspensions if one.candidate == name and one.until_us is None]
            withdrawn = np.array([any(one.covers(cluster) for one in own) for cluster in self._clusters])
            yield arm, name, ((on_treatment.arms == arm) | on_treatment.is_blurred) & ~withdrawn

    def _suspend(
        self, suspensions: list[Suspension], arm: int, name: str, rows: Flags, column: int, now_us: int
    ) -> bool:
        monitor, traffic = self.monitor, self._traffic()
        suffering = monitor.suffering[:, column] & rows
        cell = int(np.where(monitor.still_bad[:, column] & rows, traffic, -1).argmax()), column
        reach = float(traffic[suffering].sum() / traffic[rows].sum())
        earlier = [
            one for one in suspensions if (one.trip, one.candidate) == (self.signals[column].trip, name)
        ]
        last = earlier[-1] if earlier and stage_of(earlier[-1]) != "dismissed" else None
        is_local = suffering.sum() == 1 and last is None
        one = self._proposed(cell, (self._clusters[cell[0]],) if is_local else (), reach, now_us)
        if self.on_treatment.is_blurred:
            one = replace(one, treated_us=(last and last.until_us) or self._experiment.start_us)
        payoff = self._unlikeliness(one, last, suffering, column)
        ages_us = *(last.probe.ages_us[-7:] if last else ()), *[age_us(one)] * (payoff > 1)
        probe = replace(one.probe, ages_us=ages_us, lean=last.probe.lean if last else 1, payoff=payoff)
        one = replace(one, arm=arm, candidate=name, probe=probe)
        if now_us - one.harmed_us < patience_us(
            one, earlier, monitor, cell, reach, self._experiment.washout_us
        ):
            return False
        if last and stage_of(last) == "on_trial":
            suspensions[suspensions.index(last)] = moved(last, "harm_with_treatment", now_us)
        suspensions.append(one)
        return True

    def _unlikeliness(self, one: Suspension, last: Suspension | None, own: Flags, column: int) -> float:
        """What this harm will multiply the odds by. One that was there before the candidate says nothing."""
        monitor, arms = self.monitor, len(self._experiment.arms)
        if one.harmed_us < one.treated_us - BLUR_US:
            return 1
        came_back_with_it = (
            last and last.until_us and 0 <= one.harmed_us - last.until_us + BLUR_US <= 2 * BLUR_US
        )
        payoff = arms if came_back_with_it else LEAST_PAYOFF
        if self.on_treatment.is_blurred:
            return payoff
        fresh = monitor.suffering[:, column] & (
            monitor.began_s[:, column] * SECOND_US >= self.on_treatment.flipped_us - BLUR_US
        )
        chance = float(bdtrc((own & fresh).sum() - 1, fresh.sum(), 1 / arms))
        return max(payoff, round(1 / max(chance, 1 / PROVEN_ODDS), 3))


def _clear_the_others(suspensions: list[Suspension]) -> None:
    """Of a harm that one candidate is proved to have caused. They need no rest either."""
    proven = {one.trip: one for one in suspensions if one.stage == "proven"}
    for index, one in enumerate(suspensions):
        if one.stage != "proven" and (cause := proven.get(one.trip)) and one.harmed_us <= cause.from_us:
            suspensions[index] = replace(one, suspect=False, probe=replace(one.probe, rest_us=(0, 0)))
