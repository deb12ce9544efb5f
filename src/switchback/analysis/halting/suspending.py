"""Withdraws treatment where there is harm, sees whether the harm goes, and then resumes or halts.

    treated --bad for long enough--> suspended --harm ends--> calm --enough evidence--> halted
       ^                                 |                     | |
       |------ six hours of lesser harm -'                     | | harm returns without treatment
       |------ too little evidence, after a rest --------------' v
       '------ calm again, after a rest -------------------- relapsed

In doubt it stays on control: treatment never resumes into harm that is severe, or under six hours old, and
the rests double while suspensions keep coming. It also withdraws treatment where it cannot judge it.

`monitor` says what is bad, and `evidence` what a recovery is worth. All that has been concluded is in the
history's suspensions, so a server that takes over needs only those and the stored usual levels.
"""

import math
from collections.abc import Sequence
from random import Random
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from switchback.analysis.halting import evidence
from switchback.analysis.halting.cells import Cells
from switchback.analysis.halting.evidence import BLUR_US, FLIP_US, MUCH_TRAFFIC
from switchback.analysis.halting.exposure import Exposure
from switchback.analysis.halting.learning import LEARNING_US, to_learn_what_is_usual
from switchback.analysis.halting.monitor import LASTING_S, LONG_S, TESTED_S, Monitor
from switchback.analysis.halting.neighbours import any_just_resumed, is_confounded, must_wait
from switchback.analysis.halting.resumptions import chance_to_resume, resumptions_of
from switchback.analysis.halting.signals import Flags, Floats, signals_of
from switchback.analysis.halting.tally import are_of_one_size
from switchback.analysis.halting.traffic import SILENCE_S
from switchback.clock import SECOND_US
from switchback.ledger.fold import FIRST_MINUTES_US
from switchback.schedule.experiment import MINUTE_US
from switchback.schedule.versions import History, Suspension, Trip, Version

LEAST_HARM_US = 30 * SECOND_US
"""Before a suspension by the default rule. A limit waits only until the monitor is sure."""
LEAST_LOCAL_HARM_US = 75 * SECOND_US
"""For harm to less than `MUCH_TRAFFIC` of what is on treatment, or harm inside a washout."""
MOST_PATIENCE_FOR_TRAFFIC_US = 90 * SECOND_US
LONGEST_WAIT_US = LASTING_S * SECOND_US
"""For harm to end. A meltdown may be slow to drain, and must not get its cause back meanwhile."""
LONGEST_LULL_US = 60 * MINUTE_US
"""The same for a part of the traffic, which often leaves a cluster for good."""
LONGEST_MENDING_US = 15 * MINUTE_US
"""For what is no longer bad to return to its usual level."""


class Decision(NamedTuple):
    suspensions: tuple[Suspension, ...]
    trip: Trip | None = None
    """Set to halt for good."""


class Suspender:
    def __init__(self, version: Version, now_us: int) -> None:
        self.exposure = Exposure(version)
        self.signals = signals_of(version.experiment)
        self._experiment = version.experiment
        self._clusters = list(self.exposure.rows)
        self._columns = {
            signal.trip: column for column, signal in enumerate(self.signals) if not signal.only_clears
        }
        takes_over = now_us > version.experiment.start_us + BLUR_US
        self.monitor = Monitor(len(self._clusters), self.signals, now_us / SECOND_US, takes_over)
        self.missed = np.zeros((3, len(self._clusters), len(self.signals)))
        """A reading of the experiment's first seconds, which this watch may have missed, or seen blurred."""
        self.broken_before = np.zeros((len(self._clusters), len(self.signals)), bool)
        """A limit may have been broken already when the experiment began."""
        self.has_recalled = False
        """It has been given all that is stored of what is usual."""
        self._neighbours: Sequence[History] = ()
        self._is_near_halt = False
        """A suspension has evidence enough, and is in its last calm. No other resumes meanwhile."""
        self._latest_us = 0
        """The start of the latest suspension that the monitor knows of. Another server may have made it."""

    def follow(self, version: Version) -> bool:
        """After an edit. False if that changed what is watched."""
        experiment = version.experiment
        if sorted(experiment.weights) != self._clusters or experiment.metrics != self._experiment.metrics:
            return False
        if signals_of(experiment) != self.signals:
            return False
        if version.digest != self.exposure.version.digest:
            self.exposure, self._experiment = Exposure(version), experiment
        return True

    def take_over(self, old: "Suspender") -> None:
        """After an edit that `follow` could not."""
        self.monitor.take_over(old.monitor, Cells(old._experiment, self._experiment))

    def carry_on(self, scores: Floats, at_us: int) -> None:
        """From another watch's `Monitor.scores` at that time."""
        self.monitor.restore_scores(scores)
        self._latest_us = at_us

    def look(
        self,
        history: History,
        reading: Floats,
        now_us: int,
        neighbours: Sequence[History] = (),
        squares: Floats | None = None,
    ) -> Decision:
        """`Monitor.look` takes `reading` and `squares`. A decision that is not stored is made again."""
        exposure, self._neighbours = self.exposure, neighbours
        exposure.advance(history, now_us)
        for one in history.suspended(now_us):
            if one.from_us > self._latest_us and one.recovered_us is None and (cell := self._cell(one)):
                self._latest_us = one.from_us
                self.monitor.assume_bad(*cell, one.harmed_us / SECOND_US)
        crept = {one.trip for one in history.suspensions if _may_creep_back(one)}
        self.monitor.bars.wary[:] = [signal.trip in crept for signal in self.signals]
        squares = np.zeros_like(reading[0]) if squares is None else squares
        self.monitor.look(
            reading, squares, now_us / SECOND_US, exposure.treated, exposure.flipped_us / SECOND_US
        )
        suspensions, narrowed = list(history.suspensions), list[Suspension]()
        in_force = (
            one for one in suspensions if one.until_us is None and not (one.trip.lacks or one.relapsed)
        )
        self._is_near_halt = any(one.evidence >= self._needed(one) for one in in_force)
        for index, one in enumerate(suspensions):
            if one.until_us is None:
                suspensions[index], proven = self._test(one, suspensions[:index], now_us)
                if proven and not one.trip.lacks:
                    return Decision(tuple(suspensions), one.trip)
                if proven and now_us >= one.from_us + LONGEST_WAIT_US:  # The app may have been mended.
                    suspensions[index] = replace(suspensions[index], until_us=now_us)
                if suspensions[index].until_us and (rest := self._still_severe(one, now_us)):
                    if (rest.clusters, rest.witness) == (one.clusters, one.witness):
                        suspensions[index] = one
                    else:
                        narrowed.append(rest)
            elif one.suspect or (one.evidence and self.monitor.unaided.any()):
                suspensions[index] = self._explained(one, now_us)
        suspensions += narrowed
        new = self._suspicion(suspensions, now_us)
        if new is None and self.has_recalled:
            new = to_learn_what_is_usual(self.signals, self.monitor, exposure, suspensions, now_us)
        return Decision((*suspensions, new) if new else tuple(suspensions))

    def _cell(self, one: Suspension) -> tuple[int, int] | None:
        """None if an edit has removed its witness or its metric."""
        row, column = self.exposure.rows.get(one.witness), self._columns.get(one.trip)
        return None if row is None or column is None else (row, column)

    def _traffic(self) -> Floats:
        """Each cluster's share, as measured, or else as the file has it."""
        measured = np.nan_to_num(self.monitor.traffic.usual[:: self.monitor.traffic.counts])
        weights = np.array([self._experiment.weights[name] for name in self._clusters])
        chosen = measured if measured.all() else weights
        return np.asarray(chosen / chosen.sum())

    def _share(self, one: Suspension) -> float:
        return max(float(self._traffic()[self.exposure.covered_by(one)].sum()), 1e-3)

    def _needed(self, one: Suspension) -> float:
        """The evidence, to halt."""
        return evidence.ENOUGH - math.log(self._share(one))

    def _draw(self, instant_us: int) -> Random:
        return Random(f"{self._experiment.seed} {self._experiment.name} {instant_us}")

    @staticmethod
    def _earlier(suspensions: list[Suspension], one: Suspension) -> list[Suspension]:
        """Once harm has followed one cluster's flip, each prompt return counts for the next that flips."""
        found, follows_flips = [], False
        for each in (each for each in suspensions if each.trip == one.trip):
            follows_flips |= evidence.follows_flips(each)
            came_first = each.until_us or each.from_us < one.treated_us
            carries = follows_flips and evidence.is_prompt(each) and each.evidence >= evidence.SUSPICIOUS
            if (each.until_us and each.covers(one.witness)) or (came_first and carries):
                found.append(each)
        return found

    def _returned(self, earlier: list[Suspension], witness: str, harmed_us: int) -> float:
        last = next((each for each in reversed(earlier) if each.until_us), None)
        if not (last and last.until_us and last.recovered_us) or last.relapsed:
            return 0
        if harmed_us < last.until_us - BLUR_US:
            return 0  # It was back before treatment was.
        treated_us = self.exposure.scheduled_us(witness, last.until_us, harmed_us)
        return evidence.of_return(treated_us, harmed_us - last.recovered_us)

    def _test(self, one: Suspension, before: list[Suspension], now_us: int) -> tuple[Suspension, bool]:
        """Take a suspension that is in force one step on. Also return whether the harm is proven."""
        monitor = self.monitor
        if one.trip.lacks == "usual" and now_us < one.from_us + LEARNING_US:
            return one, False
        if (cell := self._cell(one)) is None:
            return replace(one, until_us=now_us), False
        earlier, share = self._earlier(before, one), self._share(one)
        if one.relapsed:
            return self._after_relapse(one, earlier, cell, now_us), False
        if monitor.bad[cell] and one.recovered_us is not None:
            if self._rests_through(one, before, cell, now_us):
                return one, False
            return replace(_refuted(one), relapse_after_us=0), False
        if monitor.bad[cell]:
            may_be_a_lull = self.signals[cell[1]].is_traffic and not monitor.severe[cell]
            waited = self._has_waited(
                one.from_us + (LONGEST_LULL_US if may_be_a_lull else LONGEST_WAIT_US), now_us
            )
            return replace(one, until_us=now_us, suspect=False) if waited else one, False
        block_us = self._experiment.block_us
        if one.recovered_us is None:
            one = replace(one, recovered_us=max(one.from_us, int(monitor.last_bad_s[cell] * SECOND_US)))
            confounded = is_confounded(one, self._neighbours, now_us) is not False
            returned = self._returned(earlier, one.witness, one.harmed_us)
            left_us = max(int(monitor.left_usual_s[cell] * SECOND_US), one.treated_us)
            crept_us = max(one.harmed_us - left_us, 0) * bool(monitor.fell_back[cell])
            total = evidence.after_recovery(one, earlier, returned, monitor.spells[cell], block_us, crept_us)
            total = 0 if monitor.mistaken[cell] else total
            suspect = evidence.is_suspect(
                total, share, sum(not (each.suspect or each.trip.lacks) for each in before)
            )
            if confounded:
                total = min(total, earlier[-1].evidence if earlier else 0)
            one = replace(one, evidence=round(total, 2), suspect=suspect, confounded=confounded)
        assert one.recovered_us is not None
        if self._broke_limit_from_the_start(one, cell):
            by_neighbour = one.confounded and is_confounded(one, self._neighbours, now_us)
            if by_neighbour is not True:
                return one, by_neighbour is False
        if resumptions_of([*earlier, one]).evidence >= evidence.ENOUGH_RETURNS - math.log(share):
            return one, True
        (seen, numbers), streak = (
            self._numbers([*earlier, one], cell, now_us),
            evidence.streak_of([*earlier, one]),
        )
        needed, rest_us = self._needed(one), evidence.rest_us(seen)
        # A relapse may be beginning. But a witness that falls silent must not keep treatment off for ever.
        calm_us = now_us - one.recovered_us - (0 if monitor.calm[cell] else LONGEST_MENDING_US)
        if one.evidence >= needed:
            return one, calm_us >= evidence.calm_to_halt_us(one, earlier, block_us)
        if numbers >= needed:
            return one, calm_us >= max(evidence.calm_to_halt_us(one, earlier, block_us), rest_us)
        if streak.evidence >= evidence.ENOUGH_RETURNS - math.log(share):
            return one, calm_us >= streak.rest_us
        mending_us, draw = 0 if monitor.mended[cell] else LONGEST_MENDING_US, self._draw(one.from_us)
        waits_us = evidence.calm_to_resume_us(one, draw), draw.uniform(1, 2) * streak.rest_us, rest_us
        resumes = calm_us >= max(*waits_us, mending_us) and self._has_rested(one, earlier, now_us)
        return replace(one, until_us=now_us if resumes else None), False

    def _after_relapse(
        self, one: Suspension, earlier: list[Suspension], cell: tuple[int, int], now_us: int
    ) -> Suspension:
        """It resumes alone, and at a random calm moment, so that a prompt return says something."""
        trial_us = min(MINUTE_US, self._experiment.block_us // 2, self._experiment.end_us - now_us - 1)
        has_room = self.exposure.scheduled_us(one.witness, now_us, now_us + trial_us) == trial_us
        after_us = int(self.monitor.calm_untreated_s[cell] * SECOND_US)
        if (
            self.monitor.calm[cell]
            and (has_room or not evidence.is_prompt(one))
            and self._draw(now_us // BLUR_US).random() < chance_to_resume(after_us)
            and self._has_rested(one, earlier, now_us)
            and not any_just_resumed(self._neighbours, now_us)
        ):
            return replace(one, until_us=now_us, relapse_after_us=after_us)
        assert one.recovered_us is not None
        return (
            replace(one, until_us=now_us)
            if self._has_waited(one.recovered_us + LONGEST_WAIT_US, now_us)
            else one
        )

    def _has_waited(self, until_us: int, now_us: int) -> bool:
        """A watch that has only just taken over has yet to see how bad the harm is."""
        return now_us >= max(until_us, (self.monitor.since_s + TESTED_S) * SECOND_US)

    def _still_severe(self, one: Suspension, now_us: int) -> Suspension | None:
        """What goes on of a suspension that has waited its longest. Treatment may have broken something."""
        if (cell := self._cell(one)) is None or now_us < one.from_us + LONGEST_WAIT_US:
            return None
        monitor, covered, (row, column) = self.monitor, self.exposure.covered_by(one), cell
        severe = covered & monitor.bad[:, column] & monitor.stays_severe[:, column]
        limited = self.signals[column].limit is not None
        if not severe.any() or (limited and not monitor.together_beyond_limit(covered, column)):
            return None
        return Suspension(
            trip=one.trip,
            from_us=now_us,
            clusters=one.clusters if (severe == covered).all() else self.exposure.named(severe),
            witness=self._clusters[row if severe[row] else self._busiest(severe)],
            treated_us=now_us,  # So the end of the harm is no evidence, however soon it comes.
            harmed_us=one.harmed_us,
            suspect=one.suspect,
        )

    def _has_rested(self, one: Suspension, earlier: list[Suspension], now_us: int) -> bool:
        backed_off = now_us - one.from_us >= evidence.backoff_us(one, earlier) and not self._is_near_halt
        return backed_off and not must_wait(self._experiment.name, one, self._neighbours, now_us)

    def _numbers(
        self, suspensions: list[Suspension], cell: tuple[int, int], now_us: int
    ) -> tuple[list[Suspension], float]:
        """Those whose harm comes only with treatment, and the evidence that their number is."""
        monitor = self.monitor
        if not monitor.ever_unaided[cell]:
            seen = self._only_under_treatment(suspensions)
            builds = all(evidence.age_us(one) >= LONG_S * SECOND_US for one in seen)
            return seen, evidence.of_numbers(seen, self._exposed_share(cell[0], builds, now_us))
        worst = monitor.tally.worst_at(cell, suspensions[-1].from_us / SECOND_US)
        since_s = max((one.from_us for one in suspensions if one.confounded), default=0) / SECOND_US
        numbers, spells = max(
            monitor.tally.count(
                cell, worst, since_s, builds * LONG_S, self._exposed_share(cell[0], builds, now_us)
            )
            for builds in (False, True)
        )
        spans = [
            (one.began_s * SECOND_US, (one.began_s + one.length_s) * SECOND_US + BLUR_US) for one in spells
        ]
        seen = [one for one in suspensions if any(start <= one.from_us <= end for start, end in spans)]
        return (seen, numbers) if numbers > 0 and suspensions[-1] in seen else ([], 0)

    def _rests_through(
        self, one: Suspension, before: list[Suspension], cell: tuple[int, int], now_us: int
    ) -> bool:
        """A rest is for harm of its own size to come in. A lesser incident is no relapse, nor another job."""
        worst = self.monitor.tally.worst_at(cell, one.from_us / SECOND_US)
        if self.monitor.on_time[cell]:
            return not are_of_one_size(worst, self.monitor.clockwork.worst_of_job(cell))
        if self.monitor.worst[cell] > worst or are_of_one_size(worst, self.monitor.worst[cell]):
            return False
        seen, _ = self._numbers([*self._earlier(before, one), one], cell, now_us)
        return now_us - one.from_us < evidence.rest_us(seen)

    def _only_under_treatment(self, suspensions: list[Suspension]) -> list[Suspension]:
        """Those whose harm went without treatment, in a witness that has never had such harm unaided.

        Only this server knows what it has seen without treatment, so only what it saw counts.
        """
        monitor = self.monitor
        seen = (
            one
            for one in suspensions
            if one.recovered_us and not one.confounded and one.harmed_us >= monitor.since_s * SECOND_US
        )
        return [one for one in seen if (own := self._cell(one)) and not monitor.ever_unaided[own]]

    def _exposed_share(self, row: int, builds: bool, now_us: int) -> float:
        """Of the time watched. Harm that always took an hour to build had no chance in any first hour."""
        monitor = self.monitor
        exposed_s = (monitor.long_treated_s if builds else monitor.treated_s)[row]
        return float(exposed_s / max(now_us / SECOND_US - monitor.since_s, 1))

    def _broke_limit_from_the_start(self, one: Suspension, cell: tuple[int, int]) -> bool:
        """An experiment starts only once, so harm that comes with it and goes with it is no coincidence.

        That is unless it was there before, or control had it too, or it was only the wait for a first lump.
        """
        start_us, column = self._experiment.start_us, cell[1]
        from_the_start = one.harmed_us <= start_us and one.from_us <= start_us + FIRST_MINUTES_US
        if self.signals[column].limit is None or not from_the_start or evidence.lag_us(one) > 2 * BLUR_US:
            return False
        if one.from_us - max(start_us, self.monitor.since_s * SECOND_US) > evidence.PLAIN_WITHIN_US:
            return False
        on_control = np.isfinite(self.monitor.untreated_spell_s[self.monitor.treated_s == 0, column]).any()
        return not (on_control or self.broken_before[cell] or self.monitor.bars.is_lumpy[cell])

    def _explained(self, one: Suspension, now_us: int) -> Suspension:
        """By harm that takes no notice of treatment, or by a longer time on treatment that did none."""
        if (cell := self._cell(one)) is None:
            return replace(one, suspect=False) if one.trip.lacks else one
        monitor, exposure, (row, column) = self.monitor, self.exposure, cell
        shared = not exposure.treated[row] and (monitor.suffering[:, column] & exposure.treated).any()
        if monitor.unaided[cell] and not shared:
            return _refuted(one)
        needed_us = (evidence.age_us(one) + 5 * MINUTE_US) * max(1.25, one.evidence - 1)
        outlasted = exposure.treated[row] and now_us - exposure.flipped_us[row] >= needed_us
        return replace(one, suspect=False) if outlasted and not monitor.suffering[cell] else one

    def _suspicion(self, suspensions: list[Suspension], now_us: int) -> Suspension | None:
        monitor, treated = self.monitor, self.exposure.treated
        bad = monitor.still_bad & treated[:, None] & ~monitor.on_time
        if not bad.any():
            return None
        traffic, judged = self._traffic(), set[tuple[str, int]]()
        for column in np.flatnonzero(bad.any(axis=0)).tolist():
            signal, suffering = self.signals[column], monitor.suffering[:, column] & treated
            if signal.limit is not None and not monitor.together_beyond_limit(treated, column):
                continue
            reach = float(traffic[suffering].sum() / max(traffic[treated].sum(), 1e-300))
            row = self._busiest(bad[:, column])
            if not (signal.is_traffic or signal.trip.infinite or signal.trip.lacks):
                if (signal.trip.metric, signal.sign) in judged:
                    continue  # By its limit. Evidence adds up only under one rule.
                judged.add((signal.trip.metric, signal.sign))
            one = Suspension(
                trip=signal.trip,
                from_us=now_us,
                clusters=self._scope(suffering, reach),
                witness=self._clusters[row],
                treated_us=int(self.exposure.flipped_us[row]),
                harmed_us=self._harmed_us(row, column, now_us),
            )
            if now_us - one.harmed_us >= self._patience_us(one, suspensions, (row, column), reach):
                return replace(one, suspect=self._share(one) >= MUCH_TRAFFIC)
        return None

    def _busiest(self, rows: Flags) -> int:
        return int(np.where(rows, self._traffic(), -1).argmax())

    def _harmed_us(self, row: int, column: int, now_us: int) -> int:
        start_us, began_us = self._experiment.start_us, int(self.monitor.began_s[row, column] * SECOND_US)
        if self.signals[column].is_traffic:
            return max(began_us, int(self.exposure.flipped_us[row]))  # Silence on control is only silence.
        if now_us < start_us + FIRST_MINUTES_US:
            watched_from_us = int(self.monitor.since_s * SECOND_US)
            share = self.monitor.share_as_bad(self.missed, (row, column))
            if share >= 0.5 and began_us <= watched_from_us + BLUR_US:
                return start_us
            never_well = not self.monitor.bars.learned[row, column] and watched_from_us <= start_us + BLUR_US
            if math.isnan(share) and never_well:
                return start_us
        return max(began_us, start_us + 1)

    def _scope(self, suffering: Flags, reach: float) -> tuple[str, ...]:
        """An incident in a few clusters does not interrupt the others."""
        most = reach > 0.5 and suffering.sum() > max(1, self.exposure.treated.sum() / 4)
        return () if most else self.exposure.named(suffering)

    def _patience_us(
        self, one: Suspension, suspensions: list[Suspension], cell: tuple[int, int], reach: float
    ) -> float:
        monitor, signal, washout_us = self.monitor, self.signals[cell[1]], self._experiment.washout_us
        earlier = self._earlier(suspensions, one)
        returned = self._returned(earlier, one.witness, one.harmed_us)
        resumed_us = (earlier[-1].until_us or 0) if earlier else 0
        if monitor.cut_short_s[cell] * SECOND_US > resumed_us and evidence.is_prompt(one):
            # It went with one flip and is back with the next. No block may be long enough to outwait it.
            returned = max(returned, evidence.PROMPT_RETURN)
        on_resuming = resumptions_of([*earlier, one]).latest
        returned = max(returned, on_resuming)
        draw = self._draw(earlier[-1].from_us + 1 if earlier else 0)
        # Harm that came late shows that the flip before it did none.
        watched = (each for each in earlier if each.treated_us >= monitor.since_s * SECOND_US)
        came_late = any(evidence.age_us(each) > max(washout_us, FLIP_US) for each in watched)
        warms_up = monitor.warms_up[cell[1]]
        cleared = not warms_up and (came_late or any(map(evidence.follows_flips, earlier)))
        flip_us = 0 if cleared or evidence.age_us(one) >= FLIP_US else washout_us
        wait_us = evidence.patience_us(earlier, returned, flip_us, draw)
        habit_us = 0 if on_resuming > 0 else 1.5 * float(monitor.habit_s[cell]) * SECOND_US
        least_us = LEAST_HARM_US if reach >= MUCH_TRAFFIC else LEAST_LOCAL_HARM_US
        if monitor.found_bad[cell]:
            least_us = 0  # In a rolling restart, no watch may last for as long.
        in_washout = one.from_us < one.treated_us + washout_us
        if signal.is_traffic:
            least_us = max(least_us, SILENCE_S * SECOND_US)
            if returned < evidence.PROMPT_RETURN:
                wait_us = min(wait_us, MOST_PATIENCE_FOR_TRAFFIC_US)
            if in_washout and monitor.slowed[cell[0]] and not monitor.grave[cell]:
                return math.inf  # Callers that wait for a cold cache send less. Its own signal judges that.
        elif signal.limit is not None:
            least_us = 0
        elif in_washout:
            # A cold cache is what a washout is for. It is bad at first, and then steadily less so.
            least_us = LEAST_LOCAL_HARM_US
            lasts = any(each.trip == one.trip and _outlasted(each, washout_us) for each in suspensions)
            fading = monitor.fading(washout_us / SECOND_US)[cell]
            if fading or not (monitor.grave[cell] or (not warms_up and (lasts or came_late))):
                return math.inf
        return 0 if monitor.flickers[cell] else max(wait_us, habit_us, least_us)


def _may_creep_back(one: Suspension) -> bool:
    suspicious = one.suspect and one.evidence >= evidence.SUSPICIOUS
    return bool(one.until_us and suspicious and evidence.age_us(one) > LONG_S * SECOND_US)


def _outlasted(one: Suspension, washout_us: int) -> bool:
    """Whether its harm was given a washout to pass, and then went only with treatment."""
    return one.harmed_us < one.treated_us + washout_us <= one.from_us and one.evidence >= evidence.SUSPICIOUS


def _refuted(one: Suspension) -> Suspension:
    left = round(max(one.evidence - evidence.REFUTED, 0), 2)
    return replace(one, evidence=left, suspect=one.suspect and left >= evidence.SUSPICIOUS)
