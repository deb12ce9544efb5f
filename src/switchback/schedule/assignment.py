"""Which arm each cluster runs in each block: a pure function of the design.

Blocks come in pairs, and a toss orders each pair AB or BA, which cancels what a cluster does slowly. Clusters
of like traffic are matched in twos. A match's toss sends its two clusters opposite ways, which also cancels
what the whole fleet does at once. The fleet's toss sends every cluster the same way, so that whatever they
share feels the change as it would a launch. A round is two long holds, one on each arm in a tossed order, and
shows what is left once slow carry-over has passed.

The default coin, `staged`, starts with a ramp: in the first pair only the quietest tenth of the traffic
flips, and the second is on the matches' tosses. After that every toss is the fleet's, since only the whole
fleet can show what a launch does to something shared. Stretches of short pairs take turns with rounds, and
every fifth round holds treatment for four days, to show slow harm. Treatment comes first in that
one, so the flip back shows whether a harm was its doing. The seed shakes every length, so that no flip is
tied to an hour of the day. Under `matched`, each match puts one cluster in each half of the fleet, and the
halves run that same schedule on opposite arms.

That is layout 2. In layout 1, lengths are fixed, every fourth round of `staged` is long on both arms, and
`matched` holds each match in one round of four, as `fleet` does in either. Under `mixed`, most short pairs
are on the fleet's toss, and the rounds take each kind of toss in turn.

Every toss is a byte of a BLAKE3 stream named by the seed, the experiment and the match. A running experiment
must get the same arms from every later release, so nothing here may change what it returns.
"""

from bisect import bisect_left, bisect_right
from collections.abc import Iterator
from functools import cached_property, lru_cache
from itertools import accumulate
from typing import Literal, NamedTuple

import msgspec
from blake3 import blake3

from switchback.errors import InputError

Coin = Literal["staged", "mixed", "matched", "fleet", "independent"]

ROTATION = 4
"""Under the matched and fleet coins, a match is held in one round of this many."""
MATCHED_PAIR_EVERY = 4
"""Under the mixed coin. The first pair is one of them, so a treatment first meets only half of the fleet."""
MIN_STRETCH_BLOCKS = 24
"""Under the mixed coin, a stretch of short pairs comes before each round. It is half a hold, or this long."""
MIN_OPENING_BLOCKS = 18
"""The same before the staged coin's first round. It is enough to prove a large regression."""
DEFAULT_HOLD_US = 12 * 3600 * 1_000_000
SHORTEST_RUN_US = 22 * DEFAULT_HOLD_US
"""Without `settles_within`, a shorter run may not have met rare harm, and so does not ship."""
SHORTEST_HOLD_BLOCKS = 4
MIN_HOLD_BLOCKS = 8
"""A default hold any shorter would see little that the blocks do not."""
MIN_HOLD_TOSSES = 8
"""The fewest held rounds, over all matches, that make a test worth a quarter of the experiment."""
RAMP_SHARE = 0.1
"""Of the stated traffic. The quietest cluster goes first even if it has more."""
LONG_ROUND_EVERY = 4
LONG_HOLD = 3.25
"""Times the usual hold. By default the first long round ends just before 14 days do."""

Layout = Literal[1, 2]
NEWEST_LAYOUT: Layout = 2
OPENING, STRETCH, USUAL_HOLD, LONGEST_HOLD, AFTER_LONGEST, SHAKE = 2 / 3, 1 / 4, 7 / 4, 8, 4, 1 / 12
"""The lengths of layout 2, in times to settle. By default two rounds take 4 days, and all five take 14."""
LAST_SHAKE = 1 / 3
"""The flip that ends the longest hold comes up to this much later."""
USUAL_ROUNDS = 4
UNEVEN_HALVES = 0.05
"""Of the traffic. Halves that had to be more alike would be the same in every experiment."""

_CONTEXT = "switchback 2027-01-05 assignment v1"


class HeldRound(NamedTuple):
    number: int
    start: int
    hold: int
    second_hold: int
    """Its first block, and the blocks of each of its two holds."""


class Design(msgspec.Struct, frozen=True, dict=True):
    name: str
    seed: int
    weights: dict[str, float]
    block_us: int
    blocks: int
    coin: Coin = "staged"
    """matched: a toss for each match and pair. fleet: one toss a pair, and every cluster on the same arm.
    mixed: some of each. staged: a ramp, and then the fleet's tosses, with holds for most of the time.
    independent: a toss for each cluster and block, with no pairing and no long holds."""
    hold_us: int | None = None
    """None for the default rule, 0 for no long holds."""
    washout_us: int = 0
    settles_within_us: int | None = None
    """How long the user says that the change takes to settle."""
    ramp_block: int = 0
    """Under the staged coin, the even block at which the fleet first meets this treatment."""
    layout: Layout = 1

    @cached_property
    def is_shaken(self) -> bool:
        """Whether layout 2 applies. It leaves stated holds of the whole fleet, and runs with none, alone."""
        if self.layout == 1 or self.settles_in_washout:
            return False
        if self.coin == "matched" and len(self.weights) > 1:
            return self._fits_a_round if self.hold_us is None else self.hold_us > 0
        return self.coin == "staged" and self.hold_us is None and self._fits_a_round

    @cached_property
    def second_half(self) -> frozenset[str]:
        """The clusters that always run the opposite arm to the others. Empty unless the fleet is in halves.

        Each match is tossed, unless the quieter matches could then not even out the halves' traffic.
        """
        if not (self.is_shaken and self.coin == "matched"):
            return frozenset()
        gaps = [
            self.weights[first] - sum(self.weights[each] for each in rest) for first, *rest in self.matches
        ]
        half, lead, left = list[str](), 0.0, sum(gaps) + UNEVEN_HALVES * sum(self.weights.values())
        for match, gap in zip(self.matches, gaps, strict=True):
            sign, left = 1 - 2 * (_draw(self, f"half/{match[0]}", 0, 1)[0] & 1), left - gap
            sign = -sign if abs(lead + sign * gap) > max(left, abs(lead - sign * gap)) else sign
            lead += sign * gap
            half += match[1:] if sign > 0 else match[:1]
        return frozenset(half)

    @cached_property
    def matches(self) -> tuple[tuple[str, ...], ...]:
        """The clusters that share each coin, busiest first. Of an odd number, the quietest stands alone."""
        ranked = sorted(self.weights, key=lambda cluster: (-self.weights[cluster], cluster))
        size = {"fleet": max(len(ranked), 1), "independent": 1}.get(self.coin, 2)
        return tuple(tuple(ranked[i : i + size]) for i in range(0, len(ranked), size))

    @cached_property
    def match_of(self) -> dict[str, int]:
        return {cluster: index for index, match in enumerate(self.matches) for cluster in match}

    @cached_property
    def first_treated(self) -> frozenset[str]:
        """Under the staged coin, the clusters that flip in the first pair."""
        quietest = [cluster for match in self.matches[::-1] for cluster in match[::-1]]
        totals = list(accumulate(self.weights[cluster] for cluster in quietest))
        return frozenset(quietest[: max(bisect_right(totals, RAMP_SHARE * totals[-1] * (1 + 1e-9)), 1)])

    @cached_property
    def hold_blocks(self) -> int:
        """The length of a usual long hold, always even, or 0. Raises InputError for an unusable `hold_us`."""
        if self.hold_us is None:
            return self._default_hold_blocks()
        if self.hold_us == 0:
            return 0
        if self.coin == "independent":
            raise InputError("long holds need pairs: remove `hold`, or use another `coin`")
        blocks, rest_us = divmod(self.hold_us, self.block_us)
        if rest_us or blocks % 2 or blocks < SHORTEST_HOLD_BLOCKS:
            raise InputError("`hold` must be an even number of blocks, four or more (or 0 for no long holds)")
        if 2 * ROTATION * blocks > self.blocks:
            raise InputError(
                f"`duration` must be at least {2 * ROTATION} times `hold`, so that every cluster is held on "
                "both arms: shorten `hold` or lengthen `duration`"
            )
        return blocks

    @cached_property
    def longest_hold_blocks(self) -> int:
        """No hold is longer, though a short run may have none so long."""
        if self.is_shaken:
            longest = self._in_pairs(LONGEST_HOLD + LAST_SHAKE) if self._has_long_round else self.hold_blocks
            return longest + 2 * self._shake_pairs
        grows = self._holds_fleet and self.hold_us is None and self.settles_blocks == self._default_settles
        return int(LONG_HOLD * self.hold_blocks) // 2 * 2 if grows else self.hold_blocks

    @property
    def round_starts(self) -> list[int]:
        return [each.start for each in self.rounds()]

    def rounds(self, first_block: int = 0, end_block: int | None = None) -> Iterator[HeldRound]:
        """Those that touch these blocks, in order."""
        end_block = self.blocks if end_block is None else end_block
        if not (hold := self.hold_blocks):
            return
        if self.is_shaken:
            yield from self._shaken_rounds(first_block, end_block)
            return
        if self._holds_fleet:
            yield from self._staged_rounds(first_block, end_block)
            return
        starts = self._even_starts
        for number in range(bisect_right(starts, first_block - 2 * hold), bisect_left(starts, end_block)):
            yield HeldRound(number, starts[number], hold, hold)

    def _shaken_rounds(self, first_block: int, end_block: int) -> Iterator[HeldRound]:
        """They come in cycles of one length, whose last stretch takes up what the shaking leaves."""
        stretch, shake = max(self._in_pairs(STRETCH), SHORTEST_HOLD_BLOCKS), self._shake_pairs
        cycle = self._cycle
        period = sum(sum(holds) + stretch for holds in cycle) + 2 * shake
        opened = self.ramp_block + max(self._in_pairs(OPENING) - 2 * shake, MIN_OPENING_BLOCKS)
        for turn in range(max(first_block - opened, 0) // period, self.blocks):
            delay, first, second, last = _draw(self, "shake", 4 * turn, 4)
            # Each round is as much shorter as its neighbour is longer.
            more = [sign * (lot % (2 * shake + 1) - shake) for lot in (first, second) for sign in (2, -2)]
            start = opened + turn * period + 2 * (delay % (2 * shake + 1))
            for place, (holds, extra) in enumerate(zip(cycle, (*more[: len(cycle) - 1], 0), strict=True)):
                later = 2 * (last % (self._in_pairs(LAST_SHAKE) // 2 + 1)) * (holds[0] > holds[1])
                hold, after = _fitted(
                    holds[0] + extra + later, holds[1] + extra - later, self.hold_blocks, self.blocks - start
                )
                if after < min(self.hold_blocks, self.settles_blocks) or start >= end_block:
                    return
                if start + hold + after > first_block:
                    yield HeldRound(turn * len(cycle) + place, start, hold, after)
                start += sum(holds) + 2 * extra + stretch

    @property
    def _cycle(self) -> list[tuple[int, int]]:
        """Each round's holds. Two halves each need the longest, which leaves time for fewer other rounds."""
        usual, longest = (self.hold_blocks, self.hold_blocks), self._in_pairs(LONGEST_HOLD)
        if not self._has_long_round:
            return [usual] * (USUAL_ROUNDS + 1)
        if self.coin == "matched":
            return [*[usual] * (USUAL_ROUNDS // 2), (longest, longest)]
        return [*[usual] * USUAL_ROUNDS, (longest, self._in_pairs(AFTER_LONGEST))]

    def _in_pairs(self, times_to_settle: float) -> int:
        """In blocks."""
        return 2 * int(times_to_settle * self.settles_blocks / 2 + 1e-9)

    @property
    def _shake_pairs(self) -> int:
        """The most by which a length is changed."""
        return max(self._in_pairs(SHAKE) // 2, 1) * (self.hold_us is None)

    @property
    def _has_long_round(self) -> bool:
        return self.hold_us is None and self.settles_blocks == self._default_settles

    def _staged_rounds(self, first_block: int, end_block: int) -> Iterator[HeldRound]:
        """The last is shortened to fit, and the stretches move each round to other hours of the day."""
        hold, least = self.hold_blocks, min(self.hold_blocks, self.settles_blocks)
        stretch = max(hold // 8 * 2, SHORTEST_HOLD_BLOCKS)
        holds = [*[hold] * (LONG_ROUND_EVERY - 1), self.longest_hold_blocks]
        period = sum(2 * each + stretch for each in holds)
        skipped = max(first_block - self.ramp_block - self._opening, 0) // period
        start = self.ramp_block + self._opening + skipped * period
        for number in range(skipped * LONG_ROUND_EVERY, self.blocks):
            wanted = holds[number % LONG_ROUND_EVERY]
            fitted = min(wanted, (self.blocks - start) // 4 * 2)
            if fitted < least or start >= end_block:
                return
            if start + 2 * fitted > first_block:
                yield HeldRound(number, start, fitted, fitted)
            start += 2 * wanted + stretch

    @property
    def _even_starts(self) -> range:
        hold = self.hold_blocks
        end = self.blocks - 2 * hold + 1
        if self.coin not in ("staged", "mixed"):
            return range(0, end, 2 * hold)
        if self.settles_in_washout:
            return range(self.ramp_block + 6 * hold, end, 8 * hold)  # They only check what the user said.
        return range(self._opening, end, 2 * hold + self._opening)

    @property
    def _opening(self) -> int:
        """The blocks before the first round."""
        return max(self.hold_blocks // 4 * 2, MIN_OPENING_BLOCKS if self._holds_fleet else MIN_STRETCH_BLOCKS)

    @property
    def _holds_fleet(self) -> bool:
        return self.coin == "staged" and not self.settles_in_washout

    @property
    def settles_blocks(self) -> int:
        """The time to settle that the holds are made for, rounded up to whole pairs."""
        declared = not self.settles_in_washout and self.settles_within_us
        return _whole_pairs(declared, self.block_us) if declared else self._default_settles

    @property
    def _default_settles(self) -> int:
        return _whole_pairs(DEFAULT_HOLD_US, self.block_us)

    @property
    def may_ship(self) -> bool:
        """Without the user's word, that takes time for rare harm to come, and a fleet that flips as one."""
        in_full = self.blocks * self.block_us >= SHORTEST_RUN_US and not self.second_half
        return self.settles_within_us is not None or in_full

    @property
    def settles_in_washout(self) -> bool:
        return self.settles_within_us is not None and self.settles_within_us <= self.washout_us

    def _default_hold_blocks(self) -> int:
        if self.is_shaken:
            return self._in_pairs(USUAL_HOLD)
        if self._holds_fleet:
            return 2 * self.settles_blocks if self._fits_a_round else 0
        if self.coin in ("staged", "mixed"):
            return self._mixed_hold_blocks()
        if self.coin == "independent" or self.settles_in_washout:
            return 0
        return default_hold_blocks(len(self.matches), self.block_us, self.blocks)

    @property
    def _fits_a_round(self) -> bool:
        return self.blocks >= max(self.settles_blocks, MIN_OPENING_BLOCKS) + 2 * self.settles_blocks

    def _mixed_hold_blocks(self) -> int:
        """Twice the time to settle if eight such holds fit, else that time. A brief experiment has none."""
        hold = self.settles_blocks
        if self.settles_in_washout:
            return hold if self.blocks >= 8 * hold else 0
        if self.blocks >= 16 * hold:
            return 2 * hold
        return hold if self.blocks >= 4 * hold + MIN_STRETCH_BLOCKS else 0


def _fitted(hold: int, after: int, usual: int, room: int) -> tuple[int, int]:
    """A round's holds in so many blocks. A long hold keeps its length until the next is down to `usual`."""
    if hold > after and room > 2 * usual:
        hold = min(hold, room - usual)
        return hold, min(after, room - hold)
    return (min(hold, room // 4 * 2),) * 2


def _whole_pairs(time_us: int, block_us: int) -> int:
    return max(2 * -(-time_us // (2 * block_us)), SHORTEST_HOLD_BLOCKS)


def default_hold_blocks(matches: int, block_us: int, blocks: int) -> int:
    """Twelve hours, or as near as leaves enough rounds. 0 where the fleet and duration allow no holds."""
    rounds = ROTATION * -(-MIN_HOLD_TOSSES // max(matches, 1))
    wanted = max(DEFAULT_HOLD_US // block_us, MIN_HOLD_BLOCKS)
    hold = min(wanted, blocks // (2 * rounds)) // 2 * 2
    return hold if hold >= MIN_HOLD_BLOCKS else 0


def arms(design: Design, cluster: str, first_block: int, count: int) -> bytes:
    """The arm of each of `count` blocks, a byte each: 0 for control and 1 for treatment."""
    if count <= 0:
        return b""
    if design.coin == "independent":
        return _draw(design, f"block/{cluster}", first_block, count).translate(_LOW_BIT[0])
    if design.coin in ("staged", "mixed") or design.is_shaken:
        own = _mixed_arms(design, cluster, first_block, first_block + count)
        return own.translate(_LOW_BIT[cluster in design.second_half])

    index = design.match_of[cluster]
    leader = "" if design.coin == "fleet" else design.matches[index][0]
    side = int(design.coin == "matched" and cluster != leader)
    first_pair = first_block // 2
    pairs = (first_block + count + 1) // 2 - first_pair
    tosses = _draw(design, f"pair/{leader}", first_pair, pairs)
    result = bytearray(2 * pairs)
    result[0::2] = tosses.translate(_LOW_BIT[side])
    result[1::2] = tosses.translate(_LOW_BIT[1 - side])
    result = result[first_block % 2 :][:count]

    hold, end = design.hold_blocks, first_block + count
    for held in held_rounds(design, index, first_block, end):
        arm = _LOW_BIT[side][_draw(design, f"hold/{leader}", held, 1)[0]]
        _hold(result, 2 * held * hold - first_block, hold, hold, arm)
    return bytes(result)


def _mixed_arms(design: Design, cluster: str, first_block: int, end_block: int) -> bytes:
    leader = design.matches[design.match_of[cluster]][0]
    as_match = _LOW_BIT[cluster != leader]
    first_pair, pairs = first_block // 2, (end_block + 1) // 2 - first_block // 2
    orders = bytearray(_draw(design, "pair/", first_pair, pairs).translate(_LOW_BIT[0]))
    own = _draw(design, f"pair/{leader}", first_pair, pairs).translate(as_match)
    for at in _matched_pairs(design, first_pair, first_pair + pairs):
        orders[at - first_pair] = own[at - first_pair]
    result = bytearray(2 * pairs)
    result[0::2], result[1::2] = orders, orders.translate(_LOW_BIT[1])
    ramp = design.ramp_block - 2 * first_pair
    if design.coin == "staged" and 0 <= ramp < len(result) and cluster not in design.first_treated:
        result[ramp : ramp + 2] = bytes(2)
    result = result[first_block % 2 :][: end_block - first_block]

    for number, start, hold, after in design.rounds(first_block, end_block):
        whole = _is_fleet_round(design, number)
        stream, side = ("hold/", _LOW_BIT[0]) if whole else (f"hold/{leader}", as_match)
        first_arm = 1 if hold > after else side[_draw(design, stream, number, 1)[0]]
        _hold(result, start - first_block, hold, after, first_arm)
    return bytes(result)


def on_fleet_toss(design: Design, first_block: int, end_block: int) -> list[bool]:
    """For each block, whether one toss decided every cluster's arm."""
    if design.coin not in ("staged", "mixed") and not design.is_shaken:
        return [design.coin == "fleet"] * (end_block - first_block)
    matched = set(_matched_pairs(design, first_block // 2, (end_block + 1) // 2))
    flags = [block // 2 not in matched for block in range(first_block, end_block)]
    for number, start, hold, after in design.rounds(first_block, end_block):
        low, high = max(start - first_block, 0), min(start - first_block + hold + after, len(flags))
        flags[low:high] = [_is_fleet_round(design, number)] * (high - low)
    return flags


def _matched_pairs(design: Design, first_pair: int, end_pair: int) -> tuple[int, ...]:
    if design.coin == "mixed":
        return _rotating_pairs(first_pair, end_pair)
    second = design.ramp_block // 2 + 1
    return (second,) * (first_pair <= second < end_pair and design.coin == "staged")


@lru_cache(maxsize=16)
def _rotating_pairs(first_pair: int, end_pair: int) -> tuple[int, ...]:
    """One of every few. Its place rotates, and now and then skips, so that it keeps to no hour of the day."""
    every = MATCHED_PAIR_EVERY
    groups = range(first_pair // every, -(-end_pair // every))
    pairs = (every * group + (group + group // 12) % every for group in groups)
    return tuple(pair for pair in pairs if first_pair <= pair < end_pair)


def _is_fleet_round(design: Design, number: int) -> bool:
    return (design.coin != "mixed" or number % 2 == 1) and not design.settles_in_washout


def _hold(result: bytearray, start: int, hold: int, after: int, first_arm: int) -> None:
    """Write the part of a round that falls inside `result`."""
    for half in (0, 1):
        low, high = max(start + half * hold, 0), min(start + hold + half * after, len(result))
        if low < high:
            result[low:high] = bytes([first_arm ^ half]) * (high - low)


def held_rounds(design: Design, match: int, first_block: int, end_block: int) -> range:
    """Under the matched and fleet coins: the numbers of the match's held rounds that touch these blocks."""
    length = 2 * design.hold_blocks
    if not length:
        return range(0)
    # Each four matches in order of traffic take their turns in a seeded order.
    lots = _draw(design, "turn", match // ROTATION * ROTATION * 8, ROTATION * 8)
    turn = sorted(range(ROTATION), key=lambda i: lots[8 * i : 8 * i + 8])[match % ROTATION]
    first = first_block // length
    return range(
        first + (turn - first) % ROTATION, min(-(-end_block // length), design.blocks // length), ROTATION
    )


_LOW_BIT = tuple(bytes((byte & 1) ^ side for byte in range(256)) for side in (0, 1))


def _draw(design: Design, stream: str, offset: int, count: int) -> bytes:
    material = f"{design.seed}\0{design.name}\0{stream}".encode()
    return blake3(material, derive_key_context=_CONTEXT).digest(count, seek=offset)
