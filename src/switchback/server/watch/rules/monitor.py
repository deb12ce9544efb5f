"""Whether each signal of each cluster is bad now, and since when.

Each look brings what the clusters reported since the last. A signal's score counts seconds beyond its
threshold, less seconds within it. It turns bad when the score is full, and calm again when the score is
empty. A look counts for less than its length if it has few or noisy measurements, so one rule serves busy and
quiet clusters.

Arrays are by cluster and signal, and times are in seconds.
"""

import numpy as np

from switchback.server.watch.rules.before import Before
from switchback.server.watch.rules.cells import Cells
from switchback.server.watch.rules.signals import Flags, Floats, Signal, over
from switchback.server.watch.rules.thresholds import FACTOR, Thresholds
from switchback.server.watch.rules.traffic import LEAST_TELLING_RATE, Expected, Traffic

FULL_S = 17
"""Two reports of a node, wherever the looks fall."""
MOST_CREDIT_S = 10
"""For one look, so that one bad moment is not enough."""
FULL_EVENTS = 10
"""It also takes this many failed requests more than the threshold allows."""
PLAIN_MEASUREMENTS = 500
RECENT_S = 15
SETTLED_S = 30
"""After a flip, every report from before it has arrived."""
ABSENT_S = 12 * 3600
HABIT_EPISODES, HABIT_S, LONGEST_HABIT_S = 3, 6 * 3600, 240
"""This many short bad episodes that passed by themselves, in this long, are a habit."""
TESTED_S = 600
"""A bad level is accepted once it has lasted this long without treatment."""
LASTING_S = 6 * 3600
"""A severe one must last this long, unless it hovers near a limit. So must any, to be learned as usual."""
ACCEPTED_PER_AGE = 4
"""Harm may take an incident's place unseen. So a level is accepted for this many times its age."""
EASED_FACTOR = 1.5
"""Or until it has fallen by this much."""
FADING_S, FADING_SHARE = 75, 0.2
"""Harm that has not fallen by a tenth in this long, nor in this share of the washout, is no better."""
FLICKER_S = 180
"""Harm that comes and goes is judged by its mean over about this much time on treatment."""

Cell = tuple[int, int]


class Monitor:
    def __init__(self, clusters: int, signals: list[Signal], now_s: float, takes_over: bool) -> None:
        shape = clusters, len(signals)
        self.thresholds = Thresholds(clusters, signals)
        self.traffic = Traffic(clusters, self.thresholds.traffic, takes_over)
        self._only_clears = np.array([signal.only_clears for signal in signals], bool)
        self.bad = np.zeros(shape, bool)
        self.began_s, self.last_bad_s = np.full(shape, now_s), np.full(shape, now_s)
        self.unaided = np.zeros(shape, bool)
        """At the last look, a harm ended under treatment, or began with none to blame in any cluster."""
        self.size, self.worst_unaided = np.zeros((2, *shape))
        """How far its latest harm has been from usual on average, and the most that an unaided one was."""
        self._since_calm = np.zeros((2, *shape))
        self.warms_up = np.zeros(shape, bool)
        """In some cluster, such a harm has begun with treatment and then passed by itself."""
        self.since_s, self.has_looked, self.ever_treated = now_s, False, np.zeros(clusters, bool)
        self.took_over = takes_over
        self._full_s = np.full(shape, float(FULL_S))
        self._looked_s = now_s
        self._score_s, self._quiet_s = np.zeros(shape), np.full(shape, MOST_CREDIT_S, float)
        self._reported_s = np.full(clusters, -np.inf)
        """When a stream that reports its traffic last spoke of more time, with or without requests."""
        self._was_unread = np.zeros(shape, bool)
        self._unexplained_s = np.zeros_like(self.traffic.usual)
        """The score that traffic would have if its callers were not slowed."""
        self._recent = np.zeros((2, *shape))
        self._while_treated = np.zeros((2, *shape))
        """As `_recent`, but over `FLICKER_S`, and only of treatment."""
        self.untreated_harm_s = np.full(shape, -np.inf)
        """When it was last bad, or well on the way, with no treatment to blame."""
        self._level, self.worst = np.full(shape, np.nan), np.zeros(shape)
        """Of late, and at its furthest from usual in this episode."""
        self._lowest, self._fell_s = np.zeros(shape), np.full(shape, -np.inf)
        """Since its worst, in steps of a tenth, and when it took the last."""
        self._bad_untreated_s, self._bad_untreated = np.zeros(shape), np.zeros((3, *shape))
        """For how long it has been bad without treatment, and a reading of the last minutes of that."""
        self.found_bad = np.full(shape, takes_over)
        """This watch has taken over, and has never seen it well. So nobody knows when its harm began."""
        self._accepted, self._accepted_from_s = np.full((2, *shape), np.nan)
        """A level that had long been bad when treatment began. Treatment is not blamed for it."""
        self._accepted_s, self._tested_s = np.full(shape, -np.inf), np.zeros(shape)
        """When a level was last accepted, and its age when it was last seen without treatment."""
        self._excused_until_s = np.full(shape, -np.inf)
        """Treatment began in a bad episode, and may yet end it."""
        self._passed = np.full((HABIT_EPISODES, 2, *shape), -np.inf)
        """The end and the length of the latest bad episodes that passed by themselves."""
        self.left_usual_s = np.full(shape, now_s)
        """When it was last near what is usual, before its latest episode."""
        self._absent_untreated_s = np.full(shape, -np.inf)
        """When it last had only `None` with no treatment to blame. For `ABSENT_S` that is its nature."""
        self.mistaken = np.zeros(shape, bool)
        """Its episode was bad only by a level that proved not to be usual."""

    @property
    def calm(self) -> Flags:
        return np.asarray(self._score_s <= 0)

    @property
    def is_blind(self) -> bool:
        """No cluster reports anything."""
        return bool((self._quiet_s[:, ~self.thresholds.traffic] > SETTLED_S).all())

    @property
    def unreported(self) -> Flags:
        """By cluster: its traffic is not missing from reports, since there have been none of late."""
        return np.asarray(self._reported_s < self._looked_s - self._settled_s)

    @property
    def _settled_s(self) -> Floats:
        """By cluster. By then a source's next reading has come too."""
        return np.asarray(np.maximum(SETTLED_S, self.traffic.due_s[:: self.traffic.counts] + MOST_CREDIT_S))

    def quiet_s(self, cell: Cell) -> float:
        """Since the last look that had anything of the signal."""
        return float(self._quiet_s[cell])

    def silence_s(self, row: int) -> float:
        """Since the cluster's last measurement."""
        quiet_s = self._quiet_s[row, ~self.thresholds.traffic]
        return float(quiet_s.min()) if quiet_s.size else 0

    def eased_s(self, cell: Cell) -> float:
        return float(self._full_s[cell] - self._score_s[cell])

    @property
    def still_bad(self) -> Flags:
        """Bad, with no sign of getting better."""
        heard = (self._quiet_s <= SETTLED_S) & (self._looked_s >= self._excused_until_s)
        heard &= ~(self.thresholds.traffic & (self.traffic.by_signal(self.traffic.has_left) > 0))
        return np.asarray((self._score_s >= self._full_s) & heard & ~self._only_clears)

    @property
    def suffering(self) -> Flags:
        """Bad, or well on the way. Traffic goes some of the way between any two reports."""
        return np.asarray(self.bad | (self._score_s >= self._full_s * (1 + self.thresholds.traffic) / 3))

    @property
    def grave(self) -> Flags:
        """Past a limit, or ten times as bad as usual."""
        return np.asarray(self._beyond(self.thresholds.grave_threshold) > 0)

    @property
    def severe(self) -> Flags:
        """Grave, where what is usual is beyond doubt."""
        return np.asarray(self.grave & self.thresholds.learned & ~self.thresholds.lowered)

    @property
    def stays_severe(self) -> Flags:
        """By a fresh report. Traffic that has left a cluster for good gives treatment nobody to harm."""
        return np.asarray(
            self.severe & (self._quiet_s <= TESTED_S) & ~self.thresholds.traffic & ~self.thresholds.presence
        )

    @property
    def needs_control(self) -> Flags:
        """To know what is usual. Only treatment has shown it, or only one minute, which may hold an
        outlier."""
        thresholds = self.thresholds
        return np.asarray(
            (thresholds.only_treated | thresholds.unchecked) & thresholds.measured & ~thresholds.is_spotless
        )

    @property
    def _may_be_absent(self) -> Flags:
        return np.asarray(self._looked_s < self._absent_untreated_s + ABSENT_S)

    def fading(self, washout_s: float) -> Flags:
        """It has fallen from its worst, and has not stopped falling."""
        lately = self._fell_s > self._looked_s - max(FADING_S, FADING_SHARE * washout_s)
        return np.asarray(lately & (self._beyond(self.thresholds.usual) < 0.9 * self.worst))

    @property
    def slowed(self) -> Flags:
        """By cluster: something like a latency has risen far enough to explain a bad loss of traffic."""
        slowed = (self._slowdown() > self.traffic.factor) & (self._unexplained_s < self.traffic.score_s)
        return np.asarray(slowed[:: self.traffic.counts])

    @property
    def mended(self) -> Flags:
        """Not just within the threshold, but near what is usual."""
        return np.asarray(~(self._beyond(self.thresholds.usual) > self.thresholds.gap / 4))

    @property
    def halfway(self) -> Flags:
        """From what is usual to the threshold. Traffic is too bursty to say."""
        return np.asarray(
            (self._beyond(self.thresholds.usual) > self.thresholds.gap / 2) & ~self.thresholds.traffic
        )

    def habit_s(self, cell: Cell) -> float:
        """How long its harms tend to last, if it often has some that pass by themselves."""
        ends_s, lengths_s = self._passed[:, :, *cell].T
        length_s = float(np.median(lengths_s))
        return length_s if ends_s[0] > self._looked_s - HABIT_S and length_s <= LONGEST_HABIT_S else 0

    @property
    def flickers(self) -> Flags:
        """Its episodes pass, but keep coming under treatment alone, and their mean is past the threshold."""
        again = self._passed[-2, 0] > self._looked_s - TESTED_S
        beyond = self.thresholds.sign * (over(*self._while_treated) - self.thresholds.threshold) > 0
        alone = self.untreated_harm_s < self._looked_s - TESTED_S
        return np.asarray(again & beyond & alone & ~self.thresholds.traffic)

    def together_beyond_limit(self, rows: Flags, column: int) -> bool:
        """Of those that still report. What a drained cluster last said would dilute the others for ever."""
        total, divisor = self._recent[:, rows & (self._quiet_s[:, column] <= SETTLED_S), column].sum(axis=1)
        return bool(self.thresholds.sign[column] * (total - self.thresholds.limit[column] * divisor) > 0)

    def has_moved(self, column: int) -> bool:
        """Most of the traffic that clusters lack has turned up in the others, so it does not hang."""
        gains = np.nan_to_num(self._level[:, column] - self.thresholds.usual[:, column])
        lacking = self.suffering[:, column]
        return bool(self.thresholds.traffic[column] and gains[~lacking].sum() > -gains[lacking].sum() / 2)

    def share_as_bad(self, reading: Floats, cell: Cell) -> float:
        """At least this share of the time in a reading was as bad as now. NaN if it is empty."""
        return float(
            over(
                self.thresholds.sign * (over(*reading[:2]) - self.thresholds.threshold),
                self._beyond(self.thresholds.threshold),
            )[cell]
        )

    def recall(self, typical: Floats, is_fresh: bool = False) -> None:
        """Take a reading from the past as what is usual."""
        self.thresholds.recall(typical)
        self.traffic.recall(over(*self.traffic.of(typical[:2])), is_fresh)

    def recall_before(self, before: Before) -> None:
        self.recall(before.typical(), before.is_fresh)
        self.thresholds.doubt(before.overruled())
        self.thresholds.may_be_an_outlier = before.may_be_an_outlier()
        if self.thresholds.traffic.any():
            self.traffic.recall_bins(before.bins())

    def take_over(self, old: "Monitor", cells: Cells) -> None:
        """What is usual, from the watch over an earlier version of the experiment."""
        self.thresholds.take_over(old.thresholds, cells)
        self._absent_untreated_s = cells.moved(old._absent_untreated_s, -np.inf)
        self.traffic.take_over(old.traffic, cells)

    @property
    def levels_known(self) -> tuple[int, ...]:
        """It changes when `levels` do by more than a drift."""
        known = (
            ~np.isnan(self.thresholds.usual),
            self.thresholds.lowered,
            ~np.isnan(self._accepted),
            self.worst_unaided,
            self.warms_up,
            self._may_be_absent,
        )
        return tuple(map(np.count_nonzero, known))

    def levels(self) -> Floats:
        """What is usual or accepted, by part, cluster and signal, for the watch that takes over."""
        rates, *of_traffic = (
            np.where(self.thresholds.traffic, self.traffic.by_signal(each), np.nan)
            for each in self.traffic.levels()
        )
        accepted = self._accepted, self._accepted_from_s, self._accepted_s, self._tested_s
        causes = self._absent_untreated_s, self.worst_unaided, self.warms_up
        return np.concatenate(
            [[rates, *accepted], self.thresholds.levels(), causes, *self._passed, of_traffic]
        )

    def restore(self, levels: Floats, is_fresh: bool) -> None:
        """From `levels`, with NaN for a cell that is new. Older formats lack the last parts."""
        levels = np.pad(
            levels, [(0, len(self.levels()) - len(levels)), (0, 0), (0, 0)], constant_values=np.nan
        )
        first, of_thresholds, causes, passed, of_traffic = np.split(
            levels, np.cumsum([5, len(self.thresholds.levels()), 3, 2 * HABIT_EPISODES])
        )
        rates, accepted, from_s, accepted_s, tested_s = first
        self.traffic.restore(self.traffic.of(np.array([rates, *of_traffic])), is_fresh)
        cells = ~np.isnan(accepted)
        self._accepted[cells], self._accepted_from_s[cells] = accepted[cells], from_s[cells]
        self._accepted_s[cells], self._tested_s[cells] = accepted_s[cells], tested_s[cells]
        self.thresholds.restore(of_thresholds)
        self._absent_untreated_s = np.fmax(self._absent_untreated_s, causes[0])
        self.worst_unaided = np.fmax(self.worst_unaided, causes[1])
        self.warms_up |= (causes[2] == 1).any(axis=0)
        self._passed = np.where(np.isnan(passed), -np.inf, passed).reshape(self._passed.shape)

    def scores(self) -> Floats:
        """How far each episode has come, by part, cluster and signal.

        Traffic counts only once it is bad, since a watch that sees only moments misses whole reports.
        """
        return np.array(
            [self.bad, self._score_s * (self.bad | ~self.thresholds.traffic), self.began_s, self.last_bad_s]
        )

    def restore_scores(self, scores: Floats) -> None:
        """From `scores`, with NaN for a cell that is new."""
        known = ~np.isnan(scores[0])
        self.bad[known], self._score_s[known], self.began_s[known], self.last_bad_s[known] = scores[:, known]
        self.found_bad &= ~(scores[1] > 0)  # The last watch saw when those episodes began.

    def assume_bad(self, row: int, column: int, began_s: float, eased_s: float = 0) -> None:
        self.bad[row, column], self._score_s[row, column] = True, self._full_s[row, column] - eased_s
        self.began_s[row, column], self.last_bad_s[row, column] = began_s, self._looked_s

    def look(
        self,
        reading: Floats,
        squares: Floats,
        now_s: float,
        treated: Flags,
        flipped_s: Floats,
        stalled: Flags | bool = False,
        expected: Expected | None = None,
    ) -> None:
        """`reading` is by part, cluster and signal: see `Signal`. The last four are by cluster."""
        if expected:
            reading = reading.copy()
            # A job's last requests come as it leaves, and make up for the looks before.
            reading[1:, expected.has_left[:, None] & self.thresholds.traffic & (reading[0] == 0)] = 0
            self.traffic.expect(expected, self.traffic.of(reading[1]))
            stalled = stalled | (expected.unread & ~(self.traffic.usual[:: self.traffic.counts] > 0))
        passed_s, self._looked_s = max(now_s - self._looked_s, 0), now_s
        heard = reading[2] > 0
        self.has_looked = True
        self._reported_s = np.where(stalled, self._reported_s, now_s)
        self.ever_treated |= treated
        self._inherit(treated[:, None] & (self._bad_untreated_s > 0))
        self._quiet_s += passed_s
        self._recent *= np.where(heard, np.exp(-self._quiet_s.clip(0, 600) / RECENT_S), 1)
        self._recent += (plausible := self.thresholds.without_outliers(reading))
        self._level = over(*self._recent)
        self._while_treated[:, treated] *= np.exp(-passed_s / FLICKER_S)
        self._while_treated[:, treated] += plausible[:, treated]
        settled = (~treated & (now_s - flipped_s >= self._settled_s))[:, None]
        self.thresholds.set_for(reading, squares, treated, self.calm, self.traffic, passed_s)
        self._accept(settled)

        requests, worked_s = self.traffic.of(reading[:2])
        self.traffic.hear(requests, worked_s, self.unreported)
        self._full_s = np.where(
            self.thresholds.traffic & ~self.bad, self.traffic.by_signal(self.traffic.score_s), self._full_s
        )
        was_calm = self.calm & ~self.thresholds.traffic
        self._score_s = (self._score_s + self._credit_s(reading)).clip(0, self._full_s)
        self._score_s[self.thresholds.unwatched | self._may_be_absent] = 0
        self._judge_unread()
        self._clear_saved_work()
        missing_s = worked_s - over(requests * self._slowdown(), self.traffic.of(self.thresholds.threshold))
        self._unexplained_s = (self._unexplained_s + np.nan_to_num(missing_s)).clip(0, self.traffic.score_s)
        self._quiet_s[heard] = 0
        full, calm, was_bad = self._score_s >= self._full_s, self.calm, self.bad
        self.bad = (was_bad | full) & ~calm
        self.last_bad_s[full & heard] = now_s
        self._note_size(plausible * ~was_calm, calm)  # A harm's first report is only partly of it.
        self._note_course(calm)
        self._bad_untreated_s = (self._bad_untreated_s + passed_s) * (self.bad & settled)
        kept = np.exp(-2 * passed_s / TESTED_S)
        self._bad_untreated = (self._bad_untreated * kept + reading) * (self.bad & settled)
        self.found_bad &= ~(heard & calm & ~np.isnan(self.thresholds.threshold))
        self._note_causes(was_bad, treated[:, None], flipped_s[:, None])
        blameless = self.unaided | (self._bad_untreated_s >= TESTED_S)
        self._absent_untreated_s[self.thresholds.presence & blameless] = now_s
        self.began_s[calm] = now_s
        self.left_usual_s[calm & ~was_bad & self.mended] = now_s
        lasts = (self._tested_s >= LASTING_S) & np.isnan(self.thresholds.limit)
        passing = ~np.isnan(self._accepted) & ~lasts
        self.thresholds.learn(reading, treated, calm & ~passing, self.bad | passing, passed_s)
        undone = self.thresholds.reconsider(reading, treated[:, None], settled & ~passing, calm, passed_s)
        self.mistaken = undone | (self.mistaken & was_bad)
        self.traffic.learn(requests, worked_s, passed_s, *self.traffic.of(np.array([calm, self.bad])) > 0)

    def _judge_unread(self) -> None:
        """With no usual traffic, only its sources can say that nothing is read, and that this is over."""
        traffic, unknown = self.traffic, self.thresholds.traffic & ~(self.thresholds.usual > 0)
        was_unread, self._was_unread = self._was_unread, unknown & (traffic.by_signal(traffic.unread_s) > 0)
        self._score_s[was_unread & unknown & ~self._was_unread] = 0
        on_the_way_s = np.maximum(self._score_s, 1)  # So its harm is dated from when the reading stopped.
        score_s = np.where(traffic.by_signal(traffic.silent) > 0, self._full_s, on_the_way_s)
        self._score_s[self._was_unread] = score_s[self._was_unread]

    def _clear_saved_work(self) -> None:
        """See `Signal.only_clears`."""
        holds = self._only_clears & self.calm & (self.thresholds.usual >= LEAST_TELLING_RATE)
        self._score_s[holds.any(axis=1)[:, None] & self.thresholds.traffic] = 0

    def _slowdown(self) -> Floats:
        """By row of `traffic`, the most times its usual level that anything like a latency is."""
        like_latency = (self.thresholds.sign > 0) & ~self.thresholds.is_share
        risen = over(self._level, self.thresholds.usual * like_latency)
        return np.asarray(np.fmax.reduce(risen, axis=1, initial=1).repeat(self.traffic.counts))

    def _beyond(self, threshold: Floats) -> Floats:
        return np.asarray(self.thresholds.sign * (self._level - threshold))

    def _credit_s(self, reading: Floats) -> Floats:
        thresholds, most_s = self.thresholds, np.minimum(self._quiet_s, MOST_CREDIT_S)
        credit_s = (FULL_S / FULL_EVENTS * thresholds.events_beyond(reading)).clip(-most_s, most_s)
        # Many measurements show which side of the threshold they are on, however near to it.
        is_plain = (reading[2] >= PLAIN_MEASUREMENTS) & thresholds.is_smooth
        credit_s = np.copysign(np.maximum(np.abs(credit_s), is_plain * most_s / 4), credit_s)
        # A limit is on the mean, so harm that comes and goes adds up for as long as that is past it.
        adds_up = ~np.isnan(thresholds.limit) & ~self.bad & (self._beyond(thresholds.threshold) > 0)
        credit_s = np.where(adds_up, credit_s.clip(0), credit_s)
        # Traffic arrives in batches, and one batch makes up for all the silence before it.
        missing_s = reading[1] - over(reading[0], thresholds.threshold)
        missing_s += self._full_s * self.traffic.by_signal(self.traffic.silent)
        credit_s = np.where(thresholds.traffic, missing_s, credit_s)
        return np.where(np.isnan(credit_s) | (reading[2] <= 0), 0, credit_s)

    def _note_course(self, calm: Flags) -> None:
        beyond = self._beyond(self.thresholds.usual)
        anew, fell = calm | (beyond >= self.worst), beyond < 0.9 * self._lowest
        self.worst = np.where(calm, 0, np.fmax(self.worst, beyond))
        self._lowest = np.where(anew, self.worst, np.where(fell, beyond, self._lowest))
        self._fell_s = np.where(anew, -np.inf, np.where(fell, self._looked_s, self._fell_s))

    def _note_size(self, reading: Floats, calm: Flags) -> None:
        """A share's is in points, and any other's in times its usual level."""
        thresholds = self.thresholds
        self._since_calm = (self._since_calm + reading[:2]) * ~calm
        if (is_full := self._score_s >= self._full_s).any():
            usual = np.where(np.isnan(thresholds.usual), thresholds.threshold, thresholds.usual)
            unit = np.where(thresholds.is_share | (usual == 0), 1, np.abs(usual))
            size = np.nan_to_num(np.abs(over(*self._since_calm) - usual) / unit).clip(0, 1e6)
            self.size = np.where(is_full, size, self.size)

    def _note_causes(self, was_bad: Flags, treated: Flags, flipped_s: Floats) -> None:
        began_untreated = ~treated & (self.began_s >= flipped_s + MOST_CREDIT_S)
        treated_throughout = treated & (flipped_s <= self.began_s + MOST_CREDIT_S)
        suffering = self.suffering
        self.untreated_harm_s[suffering & (began_untreated | ~self.ever_treated[:, None])] = self._looked_s
        began, ended = self.bad & ~was_bad, was_bad & ~self.bad
        blameless = ~(suffering & ~began_untreated).any(axis=0)
        self.unaided = (began & began_untreated & blameless) | (ended & treated_throughout)
        unseen = self._reported_s[:, None] <= self.began_s + MOST_CREDIT_S
        unseen |= self.traffic.by_signal(self.traffic.catching_up) > 0
        self.unaided &= ~(self.thresholds.traffic & unseen)  # A cut shows nothing about hangs.
        self.worst_unaided = np.maximum(self.worst_unaided, self.size * self.unaided)
        self.warms_up |= (ended & treated_throughout & (self.began_s < flipped_s + 2 * SETTLED_S)).any(axis=0)
        self._note_passed(ended & (began_untreated | treated_throughout), self.last_bad_s - self.began_s)

    def _note_passed(self, passed: Flags, lengths_s: Floats) -> None:
        if passed.any():
            self._passed[:-1, :, passed] = self._passed[1:, :, passed]
            self._passed[-1, 0, passed], self._passed[-1, 1, passed] = self._looked_s, lengths_s[passed]

    def _inherit(self, cells: Flags) -> None:
        """Treatment has begun in a bad episode. Traffic comes and goes, so a lull is accepted untested."""
        if not cells.any():
            return
        far = (
            self.severe
            & self.thresholds.is_worse(self._level, self.thresholds.threshold, FACTOR)
            & ~self.thresholds.traffic
        )
        tested = self._bad_untreated_s >= np.where(far, LASTING_S - TESTED_S, TESTED_S)
        self._excused_until_s[cells & ~tested & ~self.thresholds.traffic] = self._looked_s + SETTLED_S
        cells = cells & (tested | self.thresholds.traffic)
        anew = cells & ((self.began_s > self._accepted_s + TESTED_S) | self.thresholds.traffic)
        self._accepted[cells], self._accepted_from_s[anew] = self._level[cells], self.began_s[anew]
        self._tested_s[cells] = self._looked_s - self._accepted_from_s[cells]
        self._accepted[relearned := cells & tested & self.thresholds.traffic] = np.nan
        self.traffic.forget(self.traffic.of(relearned) > 0)
        # Where nothing is usual now, the first looks at treatment would be, whatever it did.
        unknown = self._bad_untreated * (relearned | (cells & np.isnan(self.thresholds.threshold)))
        self.recall(np.where(self.thresholds.is_share, unknown.round(), unknown))
        self.bad[cells], self._score_s[cells], self.began_s[cells] = False, 0, self._looked_s

    def _accept(self, settled: Flags) -> None:
        if (accepted := ~np.isnan(self._accepted)).any():
            age_s, traffic = self._looked_s - self._accepted_from_s, self.thresholds.traffic
            ended = accepted & ~(self._beyond(self.thresholds.threshold) > 0)
            self._note_passed(ended, age_s)
            self._accepted_s[accepted] = self._looked_s
            self._tested_s = np.where(accepted & settled & ~traffic, age_s, self._tested_s)
            expired = age_s - self._tested_s >= np.where(traffic, TESTED_S, ACCEPTED_PER_AGE * self._tested_s)
            # What is left of it may be treatment's.
            eased = self.thresholds.is_worse(self._accepted, self._level, EASED_FACTOR) & ~traffic
            self._accepted[ended | expired | eased] = np.nan
            self.thresholds.accept(self._accepted)
