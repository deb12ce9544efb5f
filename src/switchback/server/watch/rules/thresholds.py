"""What is usual for each signal of each cluster, and so where its threshold stands.

The threshold is the user's limit, or twice as bad as usual, or what `traffic` says. The usual level is
learned only from calm looks, and twelve times more slowly under treatment, so harm cannot creep up on it. No
look counts for much more than the threshold, and an outlier one for little, so a blip cannot move it either.
A long hold can outlast the day's peak, and leave that level far too lax. So the threshold also stands no
further out than twice the best of the last hour's levels.

Arrays are by cluster and signal, and NaN stands for what is not known. A reading has one such array for each
part that `Signal.read` gives.
"""

import numpy as np

from switchback.server.watch.rules.cells import Cells
from switchback.server.watch.rules.outliers import LEAST_ODD, MOST_EVENTS, MOST_OUTLIERS, Bursts, OddLooks
from switchback.server.watch.rules.signals import Flags, Floats, Signal, over
from switchback.server.watch.rules.traffic import Traffic

FACTOR, GRAVE_FACTOR = 2, 10
LEAST_SHARE_CHANGE = 0.01
"""Errors that go from 0.01% to 0.03% are twice as bad, but no emergency."""
LEAST_MEASUREMENTS = 20
"""To know a level."""
USUAL_S = 3600
TREATED_WEIGHT = 1 / 12
EARLIER_LEVELS = 3
"""In the last hour."""
LEAST_GAP = 0.1
"""Of the way to twice as bad. Noise is weighed against at least this, however near a limit is to usual."""
WILD = 0.25
"""Of the way to twice as bad. A look that is further from usual, on either side, may hold an outlier
value."""
ERRATIC_FACTOR = 20
"""Where such looks are common, one on the good side counts for up to this many times as much."""
PLAIN_EVENTS = 12
"""However noisy its metric seems, a look that is twice as bad as its limit is worth this many failures."""
MOST_INFINITE = 0.5
"""The threshold for treatment's share of infinite values, while nothing usual is known."""
ALIKE = 1.25
"""Levels within this factor of each other are the same level."""
DOUBTED_S, BETTER_S = 1800, 30
"""In its first half hour, control sets what is usual if it is twice as good for this long."""


class Thresholds:
    def __init__(self, clusters: int, signals: list[Signal]) -> None:
        shape = clusters, len(signals)
        self.sign = np.array([signal.sign for signal in signals], float)
        self.traffic = np.array([signal.is_traffic for signal in signals], bool)
        self._infinite = np.array([signal.trip.infinite for signal in signals], bool)
        self.presence = np.array([signal.trip.lacks == "values" for signal in signals], bool)
        self.limit = np.array([signal.limit for signal in signals], float)
        self._margin, self._margin_share = (
            np.array([(s.margin, s.margin_share) for s in signals]).reshape(-1, 2).T
        )
        self._doubts_margin = np.array([signal.doubts_margin for signal in signals], bool)
        self.usual = self.threshold = self.gap = np.full(shape, np.nan)
        """As last set. The gap is between the other two, and at least `LEAST_GAP`."""
        self._sums, self._pending = np.zeros((4, *shape)), np.zeros((4, *shape))
        """Weighted sums of a reading's three parts, and of its squared distance from the usual level."""
        self._factor = np.full(shape, float(FACTOR))
        self.is_share = np.broadcast_to(~self.traffic, shape).copy()
        self._signed, self._by_peers = np.zeros(shape, bool), np.zeros(shape, bool)
        self._no_shares, self._negative, self._wild = OddLooks(shape), OddLooks(shape), OddLooks(shape)
        self._bursts = Bursts(shape, self.sign < 0, np.array([signal.is_spread for signal in signals], bool))
        self._spikes = OddLooks(shape)
        """Of control's, those that a few values took past the threshold. Treatment's then count as so few."""
        self._pending_negative, self._harmed = np.zeros(shape), np.zeros(shape, bool)
        self._to_twice = np.full(shape, np.nan)
        """From what is usual to twice as bad."""
        self.wary = np.zeros(shape, bool)
        """Harm may creep back. So its threshold stands a third as far out, from the last half hour's
        level."""
        self._lately = np.zeros((2, *shape))
        self._earlier, self._since_earlier_s = np.full((EARLIER_LEVELS, *shape), np.nan), 0.0
        """`_lately` as it stood at times in the last hour, before any harm that now creeps could raise it."""
        self.only_treated = np.broadcast_to(~self.traffic, shape).copy()
        """Neither control nor the time before has shown these, so all that is learned may be harm."""
        self.may_be_an_outlier = np.zeros(shape, bool)
        """What was recalled from before the start."""
        self._treated_level = np.full(shape, np.nan)
        """What was usual when control first ran, if only treatment had shown it."""
        self._held_s = np.full(shape, np.nan)
        """For how long control had run before it first did far better. 0 if harm may have been healing."""
        self._untreated_s, self._better_s, self._worse_s = np.zeros((3, *shape))
        self._better = np.zeros((3, *shape))
        """A reading of the time for which control has been far better than usual."""
        self._former = np.zeros((4, *shape))
        """The sums before they were `lowered`."""
        self.lowered = np.zeros(shape, bool)
        """What is usual rests on such a time, or one well before the start. That may be the odd one."""

    @property
    def learned(self) -> Flags:
        return np.asarray(self._sums[2] > 0)

    @property
    def measured(self) -> Flags:
        """Enough to know a level."""
        return np.asarray(self._sums[2] >= LEAST_MEASUREMENTS)

    @property
    def unchecked(self) -> Flags:
        """One value may have made it usual, and control has yet to show otherwise."""
        return np.asarray(self.may_be_an_outlier & (self._untreated_s == 0) & ~self.traffic & ~self._signed)

    @property
    def is_spotless(self) -> Flags:
        """It is a share with so few failures that no level on control could make it harm."""
        level = over(*self._sums[:2])
        return np.asarray(self.is_share & (np.where(self.sign > 0, level, 1 - level) < LEAST_SHARE_CHANGE))

    @property
    def burst(self) -> Floats:
        """Its size. Flags have none, and nor has a metric whose values cancel."""
        size = self._bursts.size
        return np.asarray(size * ((size > 1) | ~self.is_share) * ~self._signed)

    @property
    def is_bursty(self) -> Flags:
        """It is a good thing, and most of it comes from a few of the measurements."""
        return np.asarray(
            (self.sign < 0) & (self.burst > MOST_EVENTS * self.threshold) & (self.threshold > 0)
        )

    @property
    def is_smooth(self) -> Flags:
        """No few values make up its mean, in the last look or as a rule."""
        has_bursts = (self.burst > 0) | self._spikes.common | self._bursts.has_been_zero
        return np.asarray(~(self.is_share | has_bursts))

    @property
    def unwatched(self) -> Flags:
        """Nothing is twice as bad as a level that is often negative, or that control has yet to show."""
        return np.asarray((self._signed & np.isnan(self.limit)) | (self._infinite & np.isnan(self.threshold)))

    @property
    def grave_threshold(self) -> Floats:
        return np.where(np.isnan(self.limit), self._times_as_bad(self.usual, GRAVE_FACTOR), self.threshold)

    @property
    def node_threshold(self) -> Floats:
        """For one node. It is the limit where that is clear of what is usual, and NaN if there is none."""
        twice = self._raised(self.usual, FACTOR)
        past_limit = np.where(self.sign * (twice - self.limit) > 0, twice, self.limit)
        return np.where(
            np.isnan(self.limit) & ~self._signed & ~self.is_bursty, self.grave_threshold, past_limit
        )

    def recall(self, typical: Floats) -> None:
        """Take a reading from sealed blocks as what is usual."""
        known = (typical[1] > 0) & ((typical[0] >= 0) | self._signed)
        self._sums[:3, known], self._sums[3, known] = typical[:, known], 0
        self.only_treated[known], self._treated_level[known] = False, np.nan
        self._note_shares(typical, 0)

    def doubt(self, other: Floats) -> None:
        """Where this reading has anything, it may be more usual than what was recalled."""
        cells = (other[1] > 0) & np.isnan(self.limit) & ~self.traffic
        self._former[:3, cells], self._former[3, cells], self.lowered[cells] = other[:, cells], 0, True

    def take_over(self, old: "Thresholds", cells: Cells) -> None:
        """From the watch over an earlier version of the experiment."""
        known = cells.moved(old._sums[1] * ~old.only_treated, 0) > 0
        self._sums[:, known] = cells.moved(old._sums, 0)[:, known]
        self.only_treated &= ~known
        self.may_be_an_outlier &= ~known
        self._no_shares.assume_common(~cells.moved(old.is_share, True))
        self._negative.assume_common(cells.moved(old._signed, False))
        self._bursts.assume(cells.moved(old._bursts.learned, np.nan))
        self._set_kinds()

    def levels(self) -> Floats:
        """All that it has learned, by part, cluster and signal."""
        rest = self._untreated_s, self.lowered, self.is_share, self._signed, self.only_treated
        return np.concatenate([self._sums, self._former, rest, [self._bursts.learned]])

    def restore(self, levels: Floats) -> None:
        """From `levels`. A cell of which they know nothing stays as it is."""
        known = levels[1] > 0
        self._sums[:, known], self._former[:, known] = levels[:4, known], levels[4:8, known]
        untreated_s, lowered, is_share, signed, only_treated = levels[8:13]
        self._bursts.assume(levels[13])
        self._untreated_s[known], self.lowered[known] = untreated_s[known], lowered[known]
        self._no_shares.assume_common(is_share == 0)
        self._negative.assume_common(signed == 1)
        self._set_kinds()
        self.only_treated[known], self._treated_level[known] = only_treated[known], np.nan
        self._pending[:, known] = 0

    def set_for(
        self, reading: Floats, squares: Floats, treated: Flags, calm: Flags, traffic: Traffic, passed_s: float
    ) -> None:
        """`treated` is by cluster."""
        self._note_shares(reading, passed_s)
        self._treated_level = np.where(self.only_treated, over(*self._sums[:2]), self._treated_level)
        self.only_treated &= treated[:, None] | (reading[2] <= 0)
        self._bursts.add(
            reading, squares, self.usual, treated[:, None] & (self._excess(reading) > 0), self._harmed
        )
        on_control = ~treated[:, None] & (reading[2] > 0)
        is_spike = LEAST_ODD * self._spike(reading) > np.abs(reading[0])
        self._spikes.add(is_spike & on_control, on_control, passed_s)
        total, divisor, _, distances = self._sums
        usual = over(total, divisor * self.measured)
        best = self.sign * np.fmin.reduce(self.sign * self._earlier)
        is_plain = self.is_smooth & ~self._signed & np.isnan(self.limit)
        usual = np.where(is_plain & (self.sign * best < self.sign * usual), best, usual)
        if self.wary.any():
            usual = np.where(self.wary & (self._lately[1] > 0), over(*self._lately), usual)
        usual = np.where(self.traffic, traffic.by_signal(traffic.usual), usual)
        noise = np.sqrt(np.maximum(distances, self.is_share * np.minimum(total, divisor - total).clip(1)))
        unlearned = MOST_OUTLIERS * self.burst * (self.sign > 0)
        noise = np.maximum(noise, unlearned / 2 + np.sqrt((np.abs(total) + unlearned) * self.burst))
        lenient = np.where(self.traffic, usual, usual + self.sign * 2 * over(noise, divisor))
        self._factor = np.where(self.traffic, traffic.by_signal(traffic.factor), FACTOR)
        self._factor[self.wary] **= 1 / 3
        usual, threshold = self._against_peers(usual, self._times_as_bad(lenient.clip(0), self._factor))
        margin = self._margin * ~(self._doubts_margin & self.is_share)
        accepted = self.sign * usual + margin + self._margin_share * np.abs(usual)
        threshold = np.where(self._signed, np.nan, self.sign * np.maximum(self.sign * threshold, accepted))
        threshold = np.where(np.isnan(self.limit), threshold, self.limit)
        threshold[self._infinite & treated[:, None] & np.isnan(threshold)] = MOST_INFINITE
        # An episode that began with only the peers to go by keeps that threshold through its suspension.
        kept = np.isnan(threshold) & ~calm & ~self._signed & ~self.traffic & ~self._infinite
        self._set(np.where(kept, self.usual, usual), np.where(kept, self.threshold, threshold))

    def accept(self, levels: Floats) -> None:
        """Until the next reading, those that are not NaN take the place of what is usual."""
        raised, unchanged = self._raised(levels, self._factor), np.isnan(levels)
        self._set(np.where(unchanged, self.usual, levels), np.where(unchanged, self.threshold, raised))

    def is_worse(self, levels: Floats, than: Floats, factor: Floats | float) -> Flags:
        return np.asarray(self.sign * (levels - self._raised(than, factor)) > 0)

    def events_beyond(self, reading: Floats) -> Floats:
        """How far the reading is past the threshold, in failed requests or what is worth as much in its
        noise."""
        by_noise = over(over(self._sums[3], self._sums[1]), self.gap)
        to_twice = np.abs(self._raised(self.limit, FACTOR) - self.limit)
        single = np.where(self.is_share, 1, to_twice * self._divisor_of_one(reading))
        most = np.maximum(to_twice * reading[1] / PLAIN_EVENTS, MOST_EVENTS * single)
        event = np.fmin(np.fmax(self._event(reading), by_noise), most)
        expected = self._spikes.common | self._bursts.has_been_zero
        burst = np.fmax(self._spike(reading) * expected, self.burst.clip(1e-100))
        return np.asarray(self._excess(reading) / np.fmax(event, burst))

    def without_outliers(self, reading: Floats) -> Floats:
        """A total and its divisor. One far too good would outweigh any harm for long after."""
        furthest = self._furthest(reading, self.threshold) * np.where(self._wild.common, ERRATIC_FACTOR, 1)
        total = self.sign * np.fmax(
            self.sign * reading[0], self.sign * self.threshold * reading[1] - furthest
        )
        return np.array([np.where(self.traffic, reading[0], total), reading[1]])

    def learn(self, reading: Floats, treated: Flags, calm: Flags, bad: Flags, passed_s: float) -> None:
        """A reading waits until its signal is calm, and is dropped if it turns out to begin a bad episode."""
        self._sums[:, bad & self._by_peers] = 0
        expected, event = self.usual * reading[1], self._event(reading)
        distance, heard = np.abs(reading[0] - expected), reading[2] > 0
        tame = np.fmax(WILD * self._to_twice * reading[1], 3 * event)
        self._wild.add((distance > tame) & ~bad, heard, passed_s)
        self._negative.add(self._surely_negative(reading, treated[:, None], calm, bad), heard, passed_s)
        outlier, erratic = (reading[0] < 0) & ~self._negative.common, self._wild.common | self.traffic
        outlier |= np.isnan(self.usual) & ~treated[:, None] & self._may_hold_an_outlier
        most = np.where(erratic, self._furthest(reading, self.usual), tame)
        distance = np.fmin(distance, np.where(erratic, np.fmax(2 * self.gap * reading[1], 3 * event), tame))
        total = np.where(np.isnan(expected), reading[0], reading[0].clip(expected - most, expected + most))
        slowly = treated[:, None] & self.measured
        weight = np.where(slowly, TREATED_WEIGHT, 1)
        self._pending[:3] += weight * ~outlier * np.array([total, *reading[1:]])
        self._pending[3] += weight * ~outlier * np.where(np.isnan(self.usual), 0, distance) ** 2
        self._pending[:, bad] = 0
        kept = np.exp(-weight * passed_s / USUAL_S)
        fades = calm & (self._sums[2] > 10 * LEAST_MEASUREMENTS)
        self._sums = self._sums * np.where(fades, kept, 1) + self._pending * calm
        self._pending[:, calm] = 0
        lately = self._lately * np.exp(-2 * passed_s / USUAL_S) + ~outlier * np.array([total, reading[1]])
        self._lately = np.where(calm, lately, self._lately)
        self._since_earlier_s += passed_s
        if self._since_earlier_s >= USUAL_S / EARLIER_LEVELS:
            is_known = calm & heard & ~self._wild.common & (self._lately[1] >= 10 * LEAST_MEASUREMENTS)
            level = np.where(is_known, over(*self._lately), np.nan)
            self._earlier, self._since_earlier_s = np.array([*self._earlier[1:], level]), 0.0

    def reconsider(
        self, reading: Floats, treated: Flags, untreated: Flags, calm: Flags, passed_s: float
    ) -> Flags:
        """What was first taken for usual may have been an incident, or harm. Control then does far better.

        If control stays bad by the new level, the metric only swings, and the old one returns for good.
        It also returns after a lull: treatment is back at it, and control kept to it for most of its time.
        Return where it has just done so.
        """
        heard, level = reading[1] > 0, over(*reading[:2])
        beyond = self.sign * (level - self.threshold) > 0
        self._worse_s = (self._worse_s + passed_s) * (self.lowered & untreated & (beyond | ~heard))
        swings = heard & (self._worse_s >= BETTER_S)
        former = over(*self._former[:2])
        is_back = self.lowered & treated & (former / ALIKE <= level) & (level <= former * ALIKE)
        undone = swings | (is_back & (2 * self._held_s > self._untreated_s))
        self._sums[:, undone], self.lowered[undone], self._held_s[undone] = self._former[:, undone], False, 0
        self._untreated_s = np.where(swings, np.inf, self._untreated_s + passed_s * untreated)
        doubted = untreated & (self._untreated_s <= DOUBTED_S) & ~self.traffic & np.isnan(self.limit)
        usual = over(*self._sums[:2])
        worst = self.sign * np.fmax(self.sign * usual, self.sign * self._treated_level)
        better = doubted & (self.is_worse(worst, level, FACTOR) | ~heard)
        self._better_s = (self._better_s + passed_s) * (better & (self._better[2] > 0))
        self._better = (self._better + reading) * better
        enough = LEAST_MEASUREMENTS * np.where(np.isnan(self._treated_level), 5, 1)
        replaced = heard & (self._better_s >= BETTER_S) & (self._better[2] >= enough)
        replaced &= self.sign * (usual * self._better[1] - self._better[0]) >= MOST_EVENTS * self.burst
        if replaced.any():
            lowered = replaced & ~self.lowered
            self._former[:, lowered], self.lowered[lowered] = self._sums[:, lowered], True
            held_s = (self._untreated_s - self._better_s) * np.isnan(self._treated_level)
            self._held_s[lowered] = np.fmin(self._held_s, held_s)[lowered]
            self._sums[:3, replaced], self._sums[3, replaced] = self._better[:, replaced], 0
            self._treated_level[replaced] = np.nan
        self.lowered &= ~(untreated & calm & (self._untreated_s > DOUBTED_S))
        return np.asarray(undone)

    @property
    def _may_hold_an_outlier(self) -> Flags:
        """The last look rests on a few values, and too few looks have come to say if that is usual."""
        own = self._bursts.own
        return np.asarray((own > self.is_share) & ~self._bursts.is_known)

    def _excess(self, reading: Floats) -> Floats:
        return np.asarray(self.sign * (reading[0] - self.threshold * reading[1]))

    def _spike(self, reading: Floats) -> Floats:
        """The size of the bursts that take the last look past the threshold."""
        return np.asarray(self._bursts.own * (self._excess(reading) > 0))

    def _raised(self, levels: Floats, factor: Floats | float) -> Floats:
        return np.asarray(levels + self._times_as_bad(np.abs(levels), factor) - np.abs(levels))

    def _set(self, usual: Floats, threshold: Floats) -> None:
        self.usual, self.threshold = usual, threshold
        self._to_twice = np.abs(self._raised(usual, FACTOR) - usual)
        gap = np.maximum(np.abs(threshold - usual), LEAST_GAP * self._to_twice)
        self.gap = np.where(np.isnan(usual), np.abs(threshold) / 2, gap)

    def _note_shares(self, reading: Floats, passed_s: float) -> None:
        total, divisor, count = reading
        self._no_shares.add((total % 1 != 0) | (total > divisor) | (total < 0), count > 0, passed_s)
        self._set_kinds()

    def _surely_negative(self, reading: Floats, treated: Flags, calm: Flags, bad: Flags) -> Floats:
        """In looks. Harm may take a metric below zero, so treatment's wait to see if a bad episode
        follows."""
        treated = treated & ~(self.only_treated & self._negative.are_first)
        self._harmed = (self._harmed | (bad & treated)) & ~calm
        pending, sure = (self._pending_negative + (reading[0] < 0)) * ~self._harmed, calm | ~treated
        self._pending_negative = pending * ~sure
        return np.asarray(pending * sure)

    def _set_kinds(self) -> None:
        self.is_share = ~(self._no_shares.common | self._no_shares.most | self.traffic)
        self._signed = self._negative.common

    def _furthest(self, reading: Floats, level: Floats) -> Floats:
        """From this level, that a reading's total may count for."""
        by_level = np.fmax(2 * self.gap, np.abs(level)) * reading[1]
        return np.asarray(np.fmax(by_level, MOST_EVENTS * self._event(reading)))

    def _event(self, reading: Floats) -> Floats:
        gap = np.fmin(self.gap, np.abs(self.threshold - self.usual))
        single = np.where(self.is_share, 1, 2 * gap * self._divisor_of_one(reading))
        return np.where((burst := self.burst * self._bursts.is_known) > 0, np.fmax(single, burst), single)

    def _divisor_of_one(self, reading: Floats) -> Floats:
        """Measurement. A ratio's total failure has none, and takes the usual one."""
        divisor, count = self._sums[1:3] + self._pending[1:3]
        usual = np.where(divisor > 0, over(divisor, count), 1)
        return np.where(reading[1] > 0, over(reading[1], reading[2]), usual)

    def _against_peers(self, usual: Floats, threshold: Floats) -> tuple[Floats, Floats]:
        """A cluster that starts on treatment may be no more than gravely worse than those that did not."""
        self._by_peers[:] = False
        if not (self.only_treated & np.isnan(self.limit)).any():
            return usual, threshold
        known = (column[~np.isnan(column)] for column in np.where(self.only_treated, np.nan, usual).T)
        peers = np.array([np.median(levels) if levels.size else np.nan for levels in known])
        peers[peers < 0] = np.nan  # Nothing is ten times as bad as a negative level.
        by_peers = self._times_as_bad(peers, GRAVE_FACTOR)
        stricter = ~(self.sign * (threshold - by_peers) <= 0) & ~np.isnan(by_peers)
        self._by_peers = stricter & self.only_treated & ~self.presence & np.isnan(self.limit)
        return np.where(self._by_peers, peers, usual), np.where(self._by_peers, by_peers, threshold)

    def _times_as_bad(self, level: Floats, factor: Floats | float) -> Floats:
        """A share is judged by its odds, so a success rate and its failure rate reach the threshold together.

        Fewer values are no harm, as when a better cache has fewer misses to time. Nearly all must be gone.
        """
        rising = self.sign > 0
        failing = np.where(rising, level, 1 - level).clip(0, 1)
        worse = np.maximum(factor * failing / (1 + (factor - 1) * failing), failing + LEAST_SHARE_CHANGE)
        as_share = np.where(rising, worse, np.maximum(1 - worse, level / factor))
        found = np.where(self.is_share | (level == 0), as_share, level * factor**self.sign)
        return np.asarray(np.where(self.presence, level * LEAST_SHARE_CHANGE, found))
