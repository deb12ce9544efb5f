"""Watches one experiment: begins a suspension where there is harm, and finds the events that move each on.

`monitor` says what is bad, `stages` where each event leads, and `probes` what it is worth. All that has been
concluded is in the history's suspensions, so a server that takes over needs only those and the stored levels.
"""

import math
from collections.abc import Iterator, Mapping, Sequence
from itertools import islice
from random import Random
from typing import Any, Literal, NamedTuple

import numpy as np
from msgspec.structs import replace

from switchback.clock import SECOND_US
from switchback.schedule.experiment import MINUTE_US
from switchback.schedule.suspensions import Probe, Suspension, Trip
from switchback.schedule.thresholds import thresholds_of
from switchback.schedule.versions import ExperimentRecord, Version
from switchback.server.watch.rules import neighbours, probes, silence
from switchback.server.watch.rules.cells import Cells
from switchback.server.watch.rules.first_moment import FirstMoment
from switchback.server.watch.rules.learning import LEARNING_US, to_learn_what_is_usual
from switchback.server.watch.rules.monitor import LASTING_S, TESTED_S, Cell, Monitor
from switchback.server.watch.rules.on_treatment import OnTreatment
from switchback.server.watch.rules.patience import FLIP_US, MUCH_TRAFFIC, UNEXPECTED_US, patience_us
from switchback.server.watch.rules.probes import BLUR_US, age_us, is_prompt, lag_us
from switchback.server.watch.rules.signals import Flags, Floats, signals_of
from switchback.server.watch.rules.stages import RESUMING, TRANSITIONS, Event, moved, stage_of
from switchback.server.watch.rules.traffic import Expected
from switchback.spans import Span, Spans, common, length, union
from switchback.wire.batch import OwnSuspension
from switchback.wire.messages import Threshold

LONGEST_WAIT_US = LASTING_S * SECOND_US
"""For harm to end. A meltdown may be slow to drain, and must not get its cause back meanwhile."""
LONGEST_LULL_US = 60 * MINUTE_US
"""The same for a part of the traffic, which often leaves a cluster for good."""
LONGEST_MENDING_US = 15 * MINUTE_US
"""For what is no longer bad to return to its usual level."""
BACKLOG_US = 30 * SECOND_US
"""For a backlog to arrive, once reports have begun again."""
_YOUNG_US = MINUTE_US
"""A watch that took over this lately may be one of many that die at once."""
_TURNS_US = 0, UNEXPECTED_US - BLUR_US, UNEXPECTED_US
"""The wait of the likeliest cause among neighbours, of the next, and of all the others."""
_TELLING = 2
"""A return that pays this much."""

Step = tuple[Suspension, Event | None]


class Decision(NamedTuple):
    suspensions: tuple[Suspension, ...]
    trip: Trip | None = None
    """Set to halt for good."""


class Suspender:
    def __init__(self, version: Version, now_us: int) -> None:
        self.on_treatment = OnTreatment(version)
        self.signals = signals_of(version.experiment)
        self._experiment = version.experiment
        self._clusters = list(self.on_treatment.rows)
        self._columns = {
            signal.trip: column for column, signal in enumerate(self.signals) if not signal.only_clears
        }
        takes_over = now_us > version.experiment.start_us + BLUR_US
        self.monitor = Monitor(len(self._clusters), self.signals, now_us / SECOND_US, takes_over)
        self.first_moment = FirstMoment(self.monitor, version.experiment.start_us)
        self.own: Mapping[str, OwnSuspension] = {}
        """By cluster, the latest that one of its nodes has told of."""
        self.has_recalled = False
        """It has been given all that is stored of what is usual."""
        self._neighbours: Sequence[ExperimentRecord] = ()
        self._known_until_us: float = 0
        """The monitor has yet to learn of the harm of suspensions that began after this."""

    def follow(self, version: Version) -> bool:
        """After an edit. False if that changed what is watched."""
        experiment = version.experiment
        if sorted(experiment.weights) != self._clusters or experiment.metrics != self._experiment.metrics:
            return False
        if signals_of(experiment) != self.signals or experiment.winner != self._experiment.winner:
            return False
        if version.digest != self.on_treatment.version.digest:
            self.on_treatment, self._experiment = OnTreatment(version), experiment
        return True

    def take_over(self, old: "Suspender") -> None:
        """After an edit that `follow` could not."""
        self.monitor.take_over(old.monitor, Cells(old._experiment, self._experiment))

    @property
    def episodes_under_treatment(self) -> tuple[int, int]:
        """How many treated cells are bad, and how many are at least well on the way."""
        monitor, treated = self.monitor, self.on_treatment.treated
        on_the_way = monitor.bad | (monitor.suffering & ~monitor.thresholds.traffic)
        return int(monitor.bad[treated].sum()), int(on_the_way[treated].sum())

    def carry_on(self, scores: Floats, at_us: int) -> None:
        """From another watch's `Monitor.scores` at that time."""
        self.monitor.restore_scores(scores)
        self._known_until_us = at_us

    def look(
        self,
        record: ExperimentRecord,
        reading: Floats,
        now_us: int,
        others: Sequence[ExperimentRecord] = (),
        *,
        squares: Floats | None = None,
        stalled: Flags | bool = False,
        expected: Expected | None = None,
    ) -> Decision:
        """`Monitor.look` takes `reading` and the last three. A decision that is not stored is made again."""
        on_treatment, self._neighbours = self.on_treatment, others
        on_treatment.advance(record, now_us)
        suspensions = [
            silence.with_a_reporting_worst_cluster(one, self.monitor, on_treatment.rows)
            for one in record.suspensions
        ]
        moving = {
            index: self._cell(one) for index, one in enumerate(suspensions) if TRANSITIONS[stage_of(one)]
        }
        self.monitor.thresholds.wary[:] = False
        for index, cell in moving.items():
            if cell:
                self._tell_monitor(suspensions[index], cell, now_us)
        self._known_until_us, flipped_s = math.inf, on_treatment.flipped_us / SECOND_US
        squares = np.zeros_like(reading[0]) if squares is None else squares
        self.monitor.look(
            reading, squares, now_us / SECOND_US, on_treatment.treated, flipped_s, stalled, expected
        )
        for index, cell in moving.items():
            one, event = self._step(suspensions[index], cell, now_us)
            if cell and event in RESUMING and (rest := self._still_severe(one, cell, now_us)):
                if (rest.clusters, rest.worst_cluster) == (one.clusters, one.worst_cluster):
                    event = None
                else:
                    suspensions.append(rest)
            suspensions[index] = moved(one, event, now_us) if event else one
            if event in ("no_backlog_came", "silence_recurred"):
                _end_trial(suspensions, _tried_for(one, suspensions[:index]), now_us)
        proven = {one.candidate: one.trip for one in reversed(suspensions) if one.stage == "proven"}
        _, *left = record.experiment.arms
        if "" in proven or proven.keys() >= set(left):
            return Decision(tuple(suspensions), proven.get("") or proven[left[0]])
        had = len(suspensions)
        self._adopt_own(record, suspensions, now_us)
        self._suspend_if_due(suspensions, now_us)
        if self.has_recalled and len(suspensions) == had:
            learning = to_learn_what_is_usual(self.signals, self.monitor, on_treatment, suspensions, now_us)
            suspensions += filter(None, [learning])
        return Decision(tuple(suspensions))

    def _cell(self, one: Suspension) -> Cell | None:
        """None if an edit has removed its worst cluster or its metric, or a step its candidate."""
        if one.candidate and one.candidate not in self._experiment.arms:
            return None
        row, column = self.on_treatment.rows.get(one.worst_cluster), self._columns.get(one.trip)
        return None if row is None or column is None else (row, column)

    def _draw(self, instant_us: int) -> Random:
        return Random(f"{self._experiment.seed} {self._experiment.name} {instant_us}")

    def _tell_monitor(self, one: Suspension, cell: Cell, now_us: int) -> None:
        """Of a harm that another server saw, and of one that may be creeping back about now."""
        stage, monitor = stage_of(one), self.monitor
        if stage == "withdrawn" and one.harmed_us <= self._experiment.start_us and not monitor.has_looked:
            monitor.ever_treated |= self.on_treatment.scheduled_by(
                one.from_us
            )  # Or they would pass for control.
        is_news = one.from_us > self._known_until_us
        if stage in ("unreported", "withdrawn") and one.recovered_us is None and is_news:
            monitor.assume_bad(*cell, one.harmed_us / SECOND_US, one.probe.eased_s)
        elif stage == "interrupted" and is_news:
            monitor.assume_bad(*cell, monitor.since_s, one.probe.eased_s)
        if one.probe.crept and stage == "on_trial":
            is_due = self.on_treatment.treated & (now_us - self.on_treatment.flipped_us >= 0.6 * age_us(one))
            monitor.thresholds.wary[is_due & self.on_treatment.covered_by(one), cell[1]] = True
        elif one.probe.crept and stage == "withdrawn":
            monitor.thresholds.wary[self.on_treatment.covered_by(one), cell[1]] = len(one.probe.ages_us) > 1

    def _step(self, one: Suspension, cell: Cell | None, now_us: int) -> Step:
        if one.trip.lacks == "usual":
            return one, "control_seen" if now_us >= one.from_us + LEARNING_US else None
        if cell is None:
            return one, None if one.until_us and not one.trip.lacks else "no_longer_watched"
        steps = {
            "unreported": self._while_unreported,
            "withdrawn": self._while_withdrawn,
            "resting": self._while_resting,
            "interrupted": self._while_interrupted,
            "on_trial": self._while_on_trial,
        }
        return steps[stage_of(one)](one, cell, now_us)

    def _while_unreported(self, one: Suspension, cell: Cell, now_us: int) -> Step:
        monitor = self.monitor
        if monitor.unreported[cell[0]]:
            return _with(one, heard_from_us=None), self._waited_out(cell, one.from_us, now_us)
        if monitor.traffic.made_up[cell[0]]:
            if silence.has_recurred(one, self.on_treatment.suspensions):
                return one, "silence_recurred"
            return _with(one, odds=0, ages_us=()), "backlog_came"
        one = _with(one, heard_from_us=(heard_from_us := one.probe.heard_from_us or now_us))
        return one, "no_backlog_came" if now_us - heard_from_us >= BACKLOG_US else None

    def _while_withdrawn(self, one: Suspension, cell: Cell, now_us: int) -> Step:
        one = self.first_moment.redated(one, cell)
        if self.monitor.bad[cell]:
            one = self._with_easing(replace(one, recovered_us=None), cell, now_us)
            return one, self._waited_out(cell, one.from_us, now_us)
        if one.recovered_us is None:
            one = self._recovered(one, cell)
        calm_us = now_us - (one.recovered_us or 0)
        one = replace(one, confounded=one.confounded or neighbours.is_confounded(one, self._neighbours))
        if self.first_moment.broke_limit(one, cell, now_us) and not one.confounded:
            if self.first_moment.broken_before is None:
                return one, None
            if neighbours.any_beside(one, self._neighbours) and calm_us < 3 * BLUR_US:
                return one, None  # The other's harm may yet end as this one has.
            if not neighbours.any_left_by_schedule(one, self._neighbours, now_us):
                return one, "broken_from_the_start"
        if self.monitor.mended[cell] or calm_us >= LONGEST_MENDING_US:
            one = self._with_recovery_counted(one, cell)
            if not probes.is_proven(one):
                return self._with_rest(one, now_us, probes.window_us(one)), "harm_ended"
        return self._proven(one, now_us) if probes.is_proven(one) else (one, None)

    def _proven(self, one: Suspension, now_us: int) -> Step:
        """Missing values are no harm. So treatment only takes a long rest, in which the app may be mended."""
        if not one.trip.lacks:
            return one, "odds_reached"
        due_us = max(one.from_us + LONGEST_WAIT_US, now_us)
        return _with(one, rest_us=(due_us, due_us)), "harm_ended"

    def _while_resting(self, one: Suspension, cell: Cell, now_us: int) -> Step:
        if self.monitor.bad[cell]:
            one = _with(one, eased_s=0)
            return _refuted(one) if self._is_matched(one, cell) else one, "harm_without_treatment"
        due_us = self._drawn_us(one)
        # Harm may be beginning. But a worst cluster that falls silent must not keep treatment off for ever.
        if now_us < due_us + (0 if self.monitor.calm[cell] else LONGEST_MENDING_US):
            return one, None
        can_wait = one.suspect and now_us < due_us + FLIP_US
        if can_wait and neighbours.any_just_tried_elsewhere(one, self._neighbours, now_us):
            return one, None
        if is_prompt(one) and len(one.probe.ages_us) > 1:
            if not self.on_treatment.has_room(one, now_us):
                return one, None
            if not self.on_treatment.has_room(one, due_us):  # Or the schedule would choose the moment.
                return self._drawn_again(one, now_us), None
        return one, "rest_ended"

    def _while_interrupted(self, one: Suspension, cell: Cell, now_us: int) -> Step:
        if self.monitor.calm[cell]:
            if one.confounded and one.probe.comes_anyway:
                return one, "neighbour_blamed"
            return one if now_us < self._drawn_us(one) else self._drawn_again(one, now_us), "harm_ended"
        one = self._with_easing(one, cell, now_us)
        return one, self._waited_out(cell, int(self.monitor.began_s[cell] * SECOND_US), now_us)

    def _while_on_trial(self, one: Suspension, cell: Cell, now_us: int) -> Step:
        assert one.until_us is not None
        monitor, probe = self.monitor, one.probe
        if monitor.unaided[cell] and self._is_matched(one, cell) and not probes.is_beside_a_fault(one):
            return one, "harm_without_treatment"
        if one.confounded and neighbours.any_halted_for(one, self._neighbours):
            return one, "neighbour_blamed"
        if monitor.silence_s(cell[0]) * SECOND_US >= FLIP_US:
            return _with(one, heard_from_us=None), None
        if monitor.quiet_s(cell) or monitor.silence_s(cell[0]):
            return one, None
        if probe.heard_from_us is None:  # Wear may take requests, so the trial begins again.
            return _with(one, heard_from_us=now_us), None
        seen_from_us = max(one.until_us, probe.heard_from_us)
        slowest_us = max(probe.ages_us[-3:], default=age_us(one))
        overdue_us = slowest_us * (probes.ALIKE_AGES if slowest_us > 60 * MINUTE_US else 2)
        if now_us - seen_from_us < overdue_us + FLIP_US or monitor.suffering[cell]:
            return one, None
        stays_us = self.on_treatment.stays_us(cell[0], seen_from_us, now_us)
        beyond_us = sum(max(to_us - from_us - overdue_us, 0) for from_us, to_us in stays_us)
        return one, "outlasted" if beyond_us >= FLIP_US else None

    def _with_easing(self, one: Suspension, cell: Cell, now_us: int) -> Suspension:
        """A settled watch stores none, or a harm that hovers would cost a write at every look."""
        is_young = self.monitor.took_over and now_us < self.monitor.since_s * SECOND_US + _YOUNG_US
        return _with(one, eased_s=self.monitor.eased_s(cell) if is_young else 0)

    def _instants_us(self, one: Suspension, window_us: Span) -> Spans:
        """Those to draw from. A long rest is wasted unless the schedule then leaves the harm time to return.

        That is not so for harm that only a hold can bring, since its return in a later one is bet on too.
        """
        is_long = probes.is_promising(one.probe) and probes.window_us(one) > probes.SHORTEST_WINDOW_US
        if not is_long or is_prompt(one) or self._needs_a_hold(one):
            return (window_us,)
        room_us = max(one.probe.ages_us[-3:]) + MINUTE_US
        return self.on_treatment.openings_us(one.worst_cluster, window_us, room_us) or (window_us,)

    def _needs_a_hold(self, one: Suspension) -> bool:
        return age_us(one) >= 2 * self._experiment.block_us

    def _with_rest(self, one: Suspension, now_us: int, length_us: int) -> Suspension:
        instants_us = self._instants_us(one, (now_us, now_us + probes.LONGEST_WINDOW_US))
        return _with(one, rest_us=(now_us, _after(instants_us, length_us)))

    def _drawn_again(self, one: Suspension, now_us: int) -> Suspension:
        """The last instant was of no use. The window halves, so that the rest ends however few are."""
        length_us = length(self._instants_us(one, one.probe.rest_us)) or probes.window_us(one)
        return self._with_rest(one, now_us, max(length_us // 2, probes.SHORTEST_WINDOW_US))

    def _drawn_us(self, one: Suspension) -> int:
        instants_us = self._instants_us(one, one.probe.rest_us)
        return _after(instants_us, int(self._draw(one.probe.rest_us[0]).random() * length(instants_us)))

    def _is_matched(self, one: Suspension, cell: Cell) -> bool:
        """Whether the present harm is about as bad as the one that it is for."""
        return bool(self.monitor.size[cell] * probes.ALIKE_SIZES >= one.probe.size)

    def _waited_out(self, cell: Cell, since_us: int, now_us: int) -> Event | None:
        if now_us < (self.monitor.since_s + TESTED_S) * SECOND_US:  # It has yet to see how bad the harm is.
            return None
        if self.monitor.is_blind:  # Treatment would run unwatched, and nothing of it would be counted.
            return None
        is_traffic, waited_us = self.signals[cell[1]].is_traffic, now_us - since_us
        if waited_us < (LONGEST_LULL_US if is_traffic and not self.monitor.severe[cell] else LONGEST_WAIT_US):
            return None
        is_silent = not is_traffic and self.monitor.quiet_s(cell) * SECOND_US >= FLIP_US
        return "witness_silent" if is_silent else "waited_out"

    def _still_severe(self, one: Suspension, cell: Cell, now_us: int) -> Suspension | None:
        """What goes on of a suspension that has waited its longest. Treatment may have broken something."""
        if now_us < one.from_us + LONGEST_WAIT_US:
            return None
        monitor, covered, (row, column) = self.monitor, self.on_treatment.covered_by(one), cell
        severe = covered & monitor.bad[:, column] & monitor.stays_severe[:, column]
        limited = self.signals[column].limit is not None
        if not severe.any() or (limited and not monitor.together_beyond_limit(covered, column)):
            return None
        rest = replace(
            one,
            from_us=now_us,
            clusters=one.clusters if (severe == covered).all() else self.on_treatment.named(severe),
            worst_cluster=self._clusters[
                row if severe[row] else int(np.where(severe, self._traffic(), -1).argmax())
            ],
            treated_us=now_us,
            recovered_us=None,
            stage="withdrawn",
        )
        return _with(rest, odds=0, ages_us=(), rest_us=(0, 0), payoff=1)  # So its end is no evidence.

    def _recovered(self, one: Suspension, cell: Cell) -> Suspension:
        one = replace(one, recovered_us=max(one.from_us, int(self.monitor.last_bad_s[cell] * SECOND_US)))
        probe, went = one.probe, lag_us(one) <= 3 * (one.from_us - one.harmed_us)
        stands_out = (
            probe.share >= MUCH_TRAFFIC and (went or len(probe.ages_us) > 2) and not probe.comes_anyway
        )
        stands_out &= len(probe.ages_us) > 2 or not probes.is_familiar(one, self.on_treatment.suspensions)
        if self.monitor.mistaken[cell]:
            return _with(replace(one, suspect=False), odds=0, ages_us=())
        return replace(one, suspect=bool(probe.ages_us) and (stands_out or probe.odds >= 5))

    def _with_recovery_counted(self, one: Suspension, cell: Cell) -> Suspension:
        """A metric that hovers at a limit is suspended at a peak, which would have passed anyway."""
        monitor, probe = self.monitor, one.probe
        harm_us = probe.harm_us + (one.recovered_us or 0) - max(one.harmed_us, one.from_us - MINUTE_US)
        if self.signals[cell[1]].limit is not None or one.by_node or one.confounded or probe.comes_anyway:
            return _with(one, harm_us=harm_us)
        at_once = bool(lag_us(one) <= BLUR_US and not monitor.halfway[cell])
        payoff = probes.of_recovery(one.from_us - one.harmed_us + probe.rising_us, at_once, probe.erratic)
        crept = probe.crept or (at_once and probe.rising_us >= FLIP_US)
        return _with(one, harm_us=harm_us, odds=probe.odds * payoff, crept=crept)

    def _adopt_own(self, record: ExperimentRecord, suspensions: list[Suspension], now_us: int) -> None:
        """A node's own suspension goes on as its cluster's, so that the harm is probed like any other."""
        screen, arm_of = self._experiment.screen, self.on_treatment.arm_of
        for cluster, own in self.own.items():
            if screen and own.from_us < self._experiment.start_of(screen.steps[-1].first_block):
                continue  # Its number may be another candidate's by now.
            columns = [
                at for at, each in enumerate(self.signals) if each.top == own.metric and each.is_of_values
            ]
            trips = [self.signals[column].trip for column in columns]
            earlier = [each for each in suspensions if each.trip in trips and arm_of(each) == own.arm]
            is_known = any(
                each.covers(cluster) and (each.until_us or now_us) >= own.from_us for each in earlier
            )
            if (
                is_known
                or not trips
                or own.from_us > now_us
                or (row := self.on_treatment.rows.get(cluster)) is None
            ):
                continue
            harmed_us = own.from_us - BLUR_US
            treated_us = min(int(self.on_treatment.flipped_us[row]), harmed_us)
            probe = Probe(share=float(self._traffic()[row]), ages_us=(harmed_us - treated_us,))
            granted = thresholds_of(record, self.on_treatment.version).get(cluster, ())
            one = Suspension(
                trip=self._rule_broken(own, granted, columns),
                from_us=now_us,
                clusters=(cluster,),
                worst_cluster=cluster,
                treated_us=treated_us,
                harmed_us=max(harmed_us, self._experiment.start_us + 1),
                by_node=True,
                arm=own.arm,
                probe=probes.staked(probe, earlier[-1].probe if earlier else Probe()),
            )
            suspensions.append(one)

    def _rule_broken(self, own: OwnSuspension, granted: Sequence[Threshold], columns: list[int]) -> Trip:
        """The limit that its mean was past, as in `_bad_columns`, or else the default rule.

        A node that does not tell its mean has at least reached the threshold of its grant.
        """
        thresholds = (one.limit for one in granted if one.metric == own.metric)
        mean = next(thresholds, math.nan) if own.mean is None else own.mean
        signals = sorted((self.signals[column] for column in columns), key=lambda each: each.limit is None)
        broken = (each for each in signals if each.limit is None or each.sign * (mean - each.limit) >= 0)
        return next(broken, signals[0]).trip

    def _suspend_if_due(self, suspensions: list[Suspension], now_us: int) -> None:
        monitor, treated = self.monitor, self.on_treatment.treated
        bad = monitor.still_bad & treated[:, None]
        for column in self._bad_columns(treated):
            signal, suffering = self.signals[column], monitor.suffering[:, column] & treated
            traffic, unreported = self._traffic(), monitor.unreported & signal.is_traffic
            suffering &= unreported == unreported[bad[:, column]].all()  # A backlog must clear no hang.
            reach = float(traffic[suffering].sum() / max(traffic[treated].sum(), 1e-300))
            cell = int(np.where(bad[:, column] & suffering, traffic, -1).argmax()), column
            clusters = self._scope(suffering, suffering | (monitor.halfway[:, column] & treated), traffic)
            if monitor.has_moved(column):  # A drained region says nothing against treatment elsewhere.
                clusters = self.on_treatment.named(suffering)
            one = self._proposed(cell, clusters, float(traffic[suffering].sum()), now_us)
            if also := set(np.flatnonzero(suffering).tolist()) - {cell[0]}:
                one = _with(one, second_worst_cluster=self._clusters[max(also, key=traffic.item)])
            earlier = [each for each in suspensions if _is_alike(each, one)]
            tried = _tried_for(one, earlier)
            is_erratic = tried is not None and probes.keeps_no_time(earlier)
            one, payoff = self._carried_on(one, tried, is_erratic) if tried else (one, 1)
            wait_us = patience_us(one, earlier, monitor, cell, reach, self._experiment.washout_us)
            if one.probe.comes_anyway and payoff < _TELLING and not monitor.flickers[cell]:
                wait_us = max(wait_us, 1.5 * monitor.habit_s(cell) * SECOND_US)
            if is_erratic:
                wait_us = max(wait_us, self._draw(earlier[-1].from_us).uniform(1, 1.5) * probes.LASTING_US[0])
            likelier = (each for each in self._neighbours if neighbours.any_likelier(one, tried, [each]))
            wait_us = max(wait_us, _TURNS_US[len(list(islice(likelier, len(_TURNS_US) - 1)))])
            if now_us - one.harmed_us >= wait_us:
                if not one.unreported:  # Or a backlog would clear that suspicion too.
                    _end_trial(suspensions, tried, now_us)
                if earlier:
                    probe = probes.staked(one.probe, earlier[-1].probe)
                else:
                    probe = probes.first_staked(one.probe, self._first_fell_on(one, column))
                suspensions.append(replace(one, probe=probe))
                return

    def _bad_columns(self, rows: Flags) -> Iterator[int]:
        """A metric that is past its limit is judged by that alone, since odds add up only under one rule."""
        judged = set[tuple[str, int]]()
        for column in np.flatnonzero(self.monitor.still_bad[rows].any(axis=0)).tolist():
            signal = self.signals[column]
            if signal.limit is not None and not self.monitor.together_beyond_limit(rows, column):
                continue
            if signal.is_of_values:
                if (signal.trip.metric, signal.sign) in judged:
                    continue
                judged.add((signal.trip.metric, signal.sign))
            yield column

    def _first_fell_on(self, one: Suspension, column: int) -> Literal["treatment", "control", "both"]:
        """No bet is made on a limit, which control often breaks too."""
        if self.on_treatment.is_blurred or self.signals[column].limit is not None:
            return "both"
        if self.monitor.worst_unaided[:, column].any() or not one.probe.ages_us:
            return "control"
        return "both" if self.monitor.suffering[~self.on_treatment.treated, column].any() else "treatment"

    def _proposed(self, cell: Cell, clusters: tuple[str, ...], share: float, now_us: int) -> Suspension:
        monitor, signal = self.monitor, self.signals[cell[1]]
        treated_us, harmed_us = (
            int(self.on_treatment.flipped_us[cell[0]]),
            int(monitor.began_s[cell] * SECOND_US),
        )
        if signal.is_traffic:
            harmed_us = max(harmed_us, treated_us)  # Silence on control is only silence.
        else:
            harmed_us = self.first_moment.date_us(cell, harmed_us, now_us)
        came_first = harmed_us < treated_us - BLUR_US and not self.on_treatment.is_blurred
        size, unreported = float(monitor.size[cell]), bool(signal.is_traffic and monitor.unreported[cell[0]])
        return Suspension(
            trip=signal.trip,
            from_us=now_us,
            clusters=clusters,
            worst_cluster=self._clusters[cell[0]],
            treated_us=treated_us,
            harmed_us=harmed_us,
            suspect=not clusters or share >= MUCH_TRAFFIC,
            unreported=unreported,
            stage="unreported" if unreported else "withdrawn",
            probe=Probe(
                size=size,
                share=share if clusters else 1,
                ages_us=() if came_first else (max(harmed_us - treated_us, 0),),
                rising_us=max(harmed_us - max(int(monitor.left_usual_s[cell] * SECOND_US), treated_us), 0),
                comes_anyway=bool(monitor.worst_unaided[cell] * probes.ALIKE_SIZES > size),
            ),
        )

    def _carried_on(self, one: Suspension, tried: Suspension, is_erratic: bool) -> tuple[Suspension, float]:
        """With the test of the harm that was on trial, and what its return has paid."""
        assert tried.until_us is not None
        before = tried.probe
        if self.on_treatment.is_blurred:
            one = replace(one, treated_us=tried.until_us)
        comes_anyway = before.comes_anyway or one.probe.comes_anyway
        carried = _with(one, harm_us=before.harm_us, crept=before.crept, comes_anyway=comes_anyway)
        if not one.probe.ages_us and probes.is_beside_a_fault(tried):
            return _with(carried, odds=before.odds, ages_us=before.ages_us), 1
        fits = before.ages_us and (is_erratic or probes.Forecast(before.ages_us).admits(age_us(one)))
        is_greater = one.probe.size > probes.ALIKE_SIZES * before.size > 0 and not (
            is_prompt(one) or before.crept
        )
        if is_greater or not (one.probe.ages_us and fits):
            return _with(one, comes_anyway=comes_anyway), 1
        payoff = 1 if is_erratic or not _is_as_bad(one, tried) else self._payoff(one, tried)
        if comes_anyway and not is_prompt(tried):
            # A job returns dozens of times in a hold, and late looks leave a short rest only a few instants.
            payoff = min(payoff, _TELLING)
        ages_us = *before.ages_us[-7:], age_us(one)
        carried = _with(carried, odds=before.odds * payoff, ages_us=ages_us, erratic=is_erratic)
        if probes.is_promising(carried.probe) and (before.crept or payoff >= _TELLING):
            carried = replace(carried, clusters=())  # Or each cluster would have to learn it in turn.
        return carried, payoff

    def _payoff(self, one: Suspension, tried: Suspension) -> float:
        assert tried.until_us is not None
        row, ages_us = self.on_treatment.rows[one.worst_cluster], tried.probe.ages_us
        drawn = self.on_treatment.resumed_at(one.worst_cluster, one.treated_us)
        is_exact = probes.Forecast(ages_us).width_us <= probes.SHORTEST_WINDOW_US
        if drawn and (
            drawn.from_us == tried.from_us or is_exact
        ):  # Another harm's rest is too short for more.
            # An earlier draw would have waited for the schedule. Where a rest may be interrupted at no loss,
            # a later one than the harm would have been drawn again.
            first_us, last_us = drawn.probe.rest_us
            if drawn.from_us != tried.from_us or probes.is_beside_a_fault(tried):
                last_us = min(last_us, one.harmed_us)
            window_us = max(first_us, self.on_treatment.scheduled_from_us(row)), max(last_us, one.treated_us)
            delay_us = self._drawn_us(drawn), one.treated_us
            instants_us = union(self._instants_us(drawn, drawn.probe.rest_us), [delay_us])
            return probes.of_return(ages_us, common(instants_us, (window_us,)), one.treated_us, one.harmed_us)
        stays_us = self.on_treatment.stays_us(row, tried.until_us, one.harmed_us)
        payoff = probes.of_scheduled_return(
            ages_us, stays_us, one.harmed_us - (tried.probe.rest_us[0] or tried.until_us), age_us(one)
        )
        # Whatever happens at ten past the hour has the same age in every block.
        return payoff if self._needs_a_hold(one) else min(payoff, 1)

    def _traffic(self) -> Floats:
        """Each cluster's share, as measured, or else as the file has it."""
        measured = np.nan_to_num(self.monitor.traffic.usual[:: self.monitor.traffic.counts])
        weights = np.array([self._experiment.weights[name] for name in self._clusters])
        chosen = measured if measured.all() else weights
        return np.asarray(chosen / chosen.sum())

    def _scope(self, suffering: Flags, touched: Flags, traffic: Floats) -> tuple[str, ...]:
        """An incident in a few clusters does not interrupt the others."""
        treated = self.on_treatment.treated
        most = traffic[touched].sum() > traffic[treated].sum() / 2 and touched.sum() > max(
            1, treated.sum() / 4
        )
        return () if most else self.on_treatment.named(suffering)


def _with(one: Suspension, **fields: Any) -> Suspension:
    return replace(one, probe=replace(one.probe, **fields))


def _after(spans_us: Spans, length_us: int) -> int:
    """The instant that has so much of the spans before it, or else their end."""
    for from_us, to_us in spans_us:
        if length_us <= to_us - from_us:
            return from_us + length_us
        length_us -= to_us - from_us
    return spans_us[-1][1]


def _refuted(one: Suspension) -> Suspension:
    """Its harm has come in its rest, so the next rest is drawn afresh."""
    if not probes.is_beside_a_fault(one):
        one = _with(replace(one, suspect=False), odds=0, comes_anyway=True, ages_us=one.probe.ages_us[-1:])
    return _with(one, rest_us=(0, 0))


def _is_alike(one: Suspension, other: Suspension) -> bool:
    return (one.trip, one.arm, one.candidate) == (other.trip, other.arm, other.candidate)


def _tried_for(one: Suspension, earlier: Sequence[Suspension]) -> Suspension | None:
    same = (each for each in earlier if _is_alike(each, one))
    return max((each for each in same if _is_tried_for(each, one)), key=lambda s: s.probe.odds, default=None)


def _end_trial(suspensions: list[Suspension], tried: Suspension | None, now_us: int) -> None:
    if tried:
        suspensions[suspensions.index(tried)] = moved(tried, "harm_with_treatment", now_us)


def _is_as_bad(one: Suspension, tried: Suspension) -> bool:
    """One that crept is caught sooner the next time, and so is less. Beside a fault, any size will do."""
    any_size = tried.probe.crept or probes.is_beside_a_fault(tried)
    usual = one.probe.size > 1  # Then it is no share, and the noise multiplies the whole of its level.
    return any_size or (usual + one.probe.size) * probes.ALIKE_SIZES >= usual + tried.probe.size


def _is_tried_for(tried: Suspension, one: Suspension) -> bool:
    """A lesser harm gets a test of its own, unless it came with the trial."""
    if stage_of(tried) != "on_trial" or not tried.covers(one.worst_cluster):
        return False
    if tried.probe.crept or (is_prompt(tried) and is_prompt(one) and one.treated_us == tried.until_us):
        return True
    as_wide = (
        one.worst_cluster == tried.worst_cluster or one.probe.share * probes.ALIKE_SHARES >= tried.probe.share
    )
    return (as_wide or is_prompt(one)) and _is_as_bad(one, tried)
