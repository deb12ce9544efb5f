"""Whether each signal of each cluster is bad now, since when, and what is usual for it.

Each look brings what the clusters reported since the last. A signal's score counts seconds beyond its bar,
less seconds within it. It turns bad when the score is full, and calm again when the score is empty. A look
counts for less than its length if it has few or noisy measurements, so one rule serves busy and quiet
clusters.

The bar is the user's limit, or twice as bad as usual, or a quarter of the usual traffic. The usual level is
learned only from calm looks, and twelve times more slowly under treatment, so harm cannot creep up on it.

Arrays are by cluster and signal. Times are in seconds, and NaN stands for what is not known.
"""

import numpy as np

from switchback.analysis.halting.signals import Flags, Floats, Signal, times_as_bad

FACTOR, TRAFFIC_FACTOR, GRAVE_FACTOR = 2, 4, 10
FULL_S, TRAFFIC_FULL_S = 20, 45
"""A node reports every ten seconds, and an agent may scrape every thirty."""
MOST_CREDIT_S = 10
"""For one look, so that one bad moment is not enough."""
CREDIT_PER_EVENT_S = 2
LEAST_MEASUREMENTS = 20
"""To know a level, or to miss the traffic."""
RECENT_S, USUAL_S, USUAL_TRAFFIC_S = 15, 3600, 600
TREATED_WEIGHT = 1 / 12
LIMIT_CLEARANCE = 0.1
"""A limit that is within this share of the usual level would be crossed by chance."""
SETTLED_S = 30
"""After a flip, every report from before it has arrived."""
SLACK_PER_SPELL, SPELLS_S = 0.25, 12 * 3600
"""Each bad spell that treatment did not cause raises the logarithm of the factor, for about this long."""
HABIT_SPELLS, HABIT_S, LONGEST_HABIT_S = 3, 6 * 3600, 240
"""This many short bad spells that passed by themselves, in this long, are a habit."""


def _over(top: Floats, bottom: Floats) -> Floats:
    return np.divide(top, bottom, out=np.full_like(top, np.nan), where=bottom > 0)


class Monitor:
    def __init__(self, clusters: int, signals: list[Signal], now_s: float) -> None:
        shape = clusters, len(signals)
        self._sign = np.array([signal.sign for signal in signals], float)
        self._traffic = np.array([signal.is_traffic for signal in signals], bool)
        self._limit = np.array([signal.limit for signal in signals], float)
        self._limited = ~np.isnan(self._limit)
        self._full_s = np.where(self._traffic, TRAFFIC_FULL_S, FULL_S)
        self._looked_s = now_s
        self._score_s, self._quiet_s = np.zeros(shape), np.zeros(shape)
        self.spells = np.zeros(shape)
        """How many recent bad spells treatment did not cause."""
        self._is_share = np.broadcast_to(~self._traffic, shape).copy()
        self._signed, self._by_peers = np.zeros(shape, bool), np.zeros(shape, bool)
        self._usual, self._pending = np.zeros((4, *shape)), np.zeros((4, *shape))
        """Weighted sums of a reading's three parts, and of its squared distance from the usual level."""
        self._recent = np.zeros((2, *shape))
        self._untreated_level, self._accepted = np.full(shape, np.nan), np.full(shape, np.nan)
        """A level that was bad without treatment. When treatment follows, it takes the usual one's place."""
        self._passed = np.full((HABIT_SPELLS, 2, *shape), -np.inf)
        """The end and the length of the latest bad spells that passed by themselves."""
        self._only_treated = np.ones(clusters, bool)
        """All that has been learned of these clusters may be harm."""
        self._worst, self._accepted_s = np.zeros(shape), np.zeros(shape)
        self._reference = self._bar = np.full(shape, np.nan)
        self.bad = np.zeros(shape, bool)
        self.began_s, self.last_bad_s = np.full(shape, now_s), np.full(shape, now_s)
        self.unaided = np.zeros(shape, bool)
        """At the last look, a bad spell ended under treatment, or began without it."""

    @property
    def requests_per_s(self) -> Floats:
        """By cluster, as usual. NaN where traffic is not watched or not known."""
        if not self._traffic.any():
            return np.full(len(self.bad), np.nan)
        return _over(*self._usual[:2, :, self._traffic.argmax()])

    @property
    def calm(self) -> Flags:
        return np.asarray(self._score_s <= 0)

    @property
    def still_bad(self) -> Flags:
        """Bad, with no sign of getting better."""
        return np.asarray((self._score_s >= self._full_s) & (self._quiet_s <= SETTLED_S))

    @property
    def suffering(self) -> Flags:
        """Bad, or well on the way."""
        return np.asarray(self.bad | (self._score_s >= self._full_s / 3))

    @property
    def grave(self) -> Flags:
        """Past a limit, or ten times as bad as usual."""
        far = times_as_bad(self._reference, GRAVE_FACTOR, self._sign, self._is_share)
        return self._beyond(np.where(self._limited, self._bar, far))

    @property
    def fading(self) -> Flags:
        return np.asarray(self._sign * (_over(*self._recent) - self._reference) < 0.9 * self._worst)

    @property
    def knows_usual(self) -> Flags:
        return np.asarray(self._usual[2] > 0)

    @property
    def habit_s(self) -> Floats:
        """How long its bad spells tend to last, if it often has some that pass by themselves."""
        often = self._passed[0, 0] > self._looked_s - HABIT_S
        lengths_s = np.median(self._passed[:, 1], axis=0)
        return np.where(often & (lengths_s <= LONGEST_HABIT_S), lengths_s, 0)

    def together_beyond_limit(self, rows: Flags, column: int) -> bool:
        total, divisor = self._recent[:, rows, column].sum(axis=1)
        return bool(self._sign[column] * (total - self._limit[column] * divisor) > 0)

    def recall(self, typical: Floats) -> None:
        """Take a reading from sealed blocks as what is usual."""
        known = typical[1] > 0
        self._usual[:3, known], self._usual[3, known] = typical[:, known], 0
        self._only_treated &= ~known.any(axis=1)
        self._note_kinds(typical)

    def assume_bad(self, row: int, column: int, began_s: float) -> None:
        self.bad[row, column], self._score_s[row, column] = True, self._full_s[column]
        self.began_s[row, column], self.last_bad_s[row, column] = began_s, self._looked_s

    def look(self, reading: Floats, now_s: float, treated: Flags, flipped_s: Floats) -> None:
        """`reading` is by part, cluster and signal: see `Signal.read`. The rest is by cluster."""
        passed_s, self._looked_s = max(now_s - self._looked_s, 0), now_s
        treated, flipped_s = treated[:, None], flipped_s[:, None]
        heard = reading[2] > 0
        self._note_kinds(reading)
        self.spells *= np.exp(-passed_s / SPELLS_S)
        self._quiet_s += passed_s
        self._recent *= np.where(heard, np.exp(-self._quiet_s.clip(0, 600) / RECENT_S), 1)
        self._recent += reading[:2]
        self._accept(treated)
        self._only_treated &= treated[:, 0]
        gap = self._set_bar()

        self._score_s = (self._score_s + self._credit_s(reading, gap)).clip(0, self._full_s)
        self._quiet_s[heard] = 0
        full, calm = self._score_s >= self._full_s, self.calm
        began, ended = full & ~self.bad, calm & self.bad
        self.bad = (self.bad | full) & ~calm
        self._usual[:, began & self._only_treated[:, None] & self._by_peers] = 0
        self.last_bad_s[full & heard] = now_s
        level = _over(*self._recent)
        self._worst = np.where(calm, 0, np.fmax(self._worst, self._sign * (level - self._reference)))
        settled = ~treated & (now_s - flipped_s >= SETTLED_S)
        self._untreated_level = np.where(self.bad & settled, level, np.nan)

        began_untreated = ~treated & (self.began_s >= flipped_s + MOST_CREDIT_S)
        passed = ended & (began_untreated | (treated & (flipped_s <= self.began_s + MOST_CREDIT_S)))
        self.unaided = (began & began_untreated) | (passed & treated)
        self.spells += self.unaided
        self._note_passed(passed, self.last_bad_s - self.began_s)
        self.began_s[calm] = now_s
        self._learn(reading, gap, calm, treated, passed_s)

    def _note_kinds(self, reading: Floats) -> None:
        total, divisor, _ = reading
        self._is_share &= (total % 1 == 0) & (total <= divisor) & (total >= 0)
        self._signed |= total < 0

    def _note_passed(self, passed: Flags, lengths_s: Floats) -> None:
        if passed.any():
            self._passed[:-1, :, passed] = self._passed[1:, :, passed]
            self._passed[-1, 0, passed], self._passed[-1, 1, passed] = self._looked_s, lengths_s[passed]

    def _beyond(self, bar: Floats) -> Flags:
        return np.asarray(self._sign * (_over(*self._recent) - bar) > 0)

    def _accept(self, treated: Flags) -> None:
        """Treatment is not blamed for what was there before it."""
        inherited = treated & ~np.isnan(self._untreated_level)
        if inherited.any():
            self._accepted[inherited] = self._untreated_level[inherited]
            self._accepted_s[inherited] = self.began_s[inherited]
            self.bad[inherited], self._score_s[inherited], self.began_s[inherited] = False, 0, self._looked_s

    def _set_bar(self) -> Floats:
        """Return how far it is from the usual level."""
        total, divisor, count, squares = self._usual
        enough = (count >= LEAST_MEASUREMENTS) | self._traffic
        usual = _over(total, divisor * enough)
        noise = np.sqrt(np.maximum(squares, self._is_share * np.minimum(total, divisor - total).clip(1)))
        lenient = np.where(self._traffic, usual, usual + self._sign * 2 * _over(noise, divisor))
        factor = np.minimum(FACTOR * np.exp(SLACK_PER_SPELL * self.spells.clip(0, 100)), GRAVE_FACTOR)
        factor[:, self._traffic] = TRAFFIC_FACTOR
        bar = times_as_bad(lenient.clip(0), factor, self._sign, self._is_share)
        if self._only_treated.any():
            peers = self._peers(usual, ~self._only_treated)
            by_peers = times_as_bad(peers, GRAVE_FACTOR, self._sign, self._is_share)
            stricter = ~(self._sign * (bar - by_peers) <= 0) & ~np.isnan(by_peers) & ~self._traffic
            stricter &= self._only_treated[:, None]
            self._by_peers = stricter
            usual, bar = np.where(stricter, peers, usual), np.where(stricter, by_peers, bar)
        bar[self._signed] = np.nan
        cleared = self._sign * lenient + LIMIT_CLEARANCE * np.abs(lenient)
        bar = np.where(self._limited, self._sign * np.fmax(self._sign * self._limit, cleared), bar)
        # A spell that began with only the peers to go by keeps that bar through its suspension.
        unknown = np.isnan(bar) & (self._score_s > 0) & ~self._signed
        usual, bar = np.where(unknown, self._reference, usual), np.where(unknown, self._bar, bar)
        if not np.isnan(self._accepted).all():
            over = ~np.isnan(self._accepted) & ~self._beyond(bar)
            self._accepted[over] = np.nan
            self._note_passed(over, self._looked_s - self._accepted_s)
            raised = times_as_bad(np.abs(self._accepted), factor, self._sign, self._is_share)
            raised = self._accepted + raised - np.abs(self._accepted)
            bar = np.where(np.isnan(self._accepted), bar, raised)
            usual = np.where(np.isnan(self._accepted), usual, self._accepted)
        self._reference, self._bar = usual, bar
        return np.where(np.isnan(usual), np.abs(bar) / 2, np.abs(bar - usual))

    @staticmethod
    def _peers(usual: Floats, untreated: Flags) -> Floats:
        """By signal. It is all that is known of a cluster that starts on treatment."""
        known = (column[~np.isnan(column)] for column in usual[untreated].T)
        return np.array([np.median(levels) if levels.size else np.nan for levels in known])

    def _event(self, reading: Floats, gap: Floats) -> Floats:
        """How much of a sum is worth as much as one failed request."""
        return np.where(self._is_share, 1, 2 * gap * _over(reading[1], reading[2]))

    def _credit_s(self, reading: Floats, gap: Floats) -> Floats:
        total, divisor, count = reading
        excess = self._sign * (total - self._bar * divisor)
        event = np.fmax(self._event(reading, gap), _over(_over(self._usual[3], self._usual[1]), gap))
        most_s = np.minimum(self._quiet_s, MOST_CREDIT_S)
        credit_s = (CREDIT_PER_EVENT_S * excess / np.fmax(event, 1e-300)).clip(-most_s, most_s)
        # Traffic arrives in batches, and one batch makes up for all the silence before it.
        missed = np.minimum(1, self._reference * TRAFFIC_FULL_S / LEAST_MEASUREMENTS)
        credit_s = np.where(self._traffic, _over(excess, self._bar) * missed, credit_s)
        unjudged = np.isnan(credit_s) | (count <= 0)
        return np.where(unjudged, 0, credit_s)

    def _learn(self, reading: Floats, gap: Floats, calm: Flags, treated: Flags, passed_s: float) -> None:
        """A look waits until the score is empty, and is dropped if it turns out to begin a bad spell."""
        distance = self._sign * (reading[0] - self._reference * reading[1])
        distance = np.fmin(distance, np.fmax(2 * gap * reading[1], 3 * self._event(reading, gap)))
        weight = np.where(
            treated & ~self._traffic & (self._usual[2] >= LEAST_MEASUREMENTS), TREATED_WEIGHT, 1
        )
        self._pending[:3] += weight * reading
        self._pending[3] += weight * np.where(np.isnan(self._reference), 0, distance) ** 2
        self._pending[:, self.bad & ~self._traffic] = 0
        kept = np.exp(-weight * passed_s / np.where(self._traffic, USUAL_TRAFFIC_S, USUAL_S))
        fades = calm & ((self._usual[2] > 10 * LEAST_MEASUREMENTS) | self._traffic)
        self._usual = self._usual * np.where(fades, kept, 1) + self._pending * calm
        self._pending[:, calm] = 0
