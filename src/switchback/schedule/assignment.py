"""Which arm each cluster runs in each block: a pure function of the design.

Blocks come in pairs, and a toss orders each pair AB or BA, which cancels what a cluster does slowly. Clusters
of like traffic are matched in twos. A match's toss sends its two clusters opposite ways, which also cancels
what the whole fleet does at once. The fleet's toss sends every cluster the same way, so that whatever they
share feels the change as it would a launch. A round is two long holds, one on each arm in a tossed order, and
shows what is left once slow carry-over has passed.

The default coin, `mixed`, uses all of these. Stretches of short pairs, most of them on the fleet's toss, take
turns with rounds in which every cluster is held, by turns on its match's toss and the fleet's. The other
coins keep to one kind of toss, and hold each match in one round of four.

Every toss is a byte of a BLAKE3 stream named by the seed, the experiment and the match. A running experiment
must get the same arms from every later release, so nothing here may change what it returns.
"""

from bisect import bisect_left, bisect_right
from functools import cached_property, lru_cache
from typing import Literal

import msgspec
from blake3 import blake3

from switchback.errors import InputError

Coin = Literal["mixed", "matched", "fleet", "independent"]

ROTATION = 4
"""Under the matched and fleet coins, a match is held in one round of this many."""
MATCHED_PAIR_EVERY = 4
"""Under the mixed coin. The first pair is one of them, so a treatment first meets only half of the fleet."""
MIN_STRETCH_BLOCKS = 24
"""Under the mixed coin, a stretch of short pairs comes before each round. It is half a hold, or this long."""
DEFAULT_HOLD_US = 12 * 3600 * 1_000_000
SHORTEST_HOLD_BLOCKS = 4
MIN_HOLD_BLOCKS = 8
"""A default hold any shorter would see little that the blocks do not."""
MIN_HOLD_TOSSES = 8
"""The fewest held rounds, over all matches, that make a test worth a quarter of the experiment."""

_CONTEXT = "switchback 2027-01-05 assignment v1"


class Design(msgspec.Struct, frozen=True, dict=True):
    name: str
    seed: int
    weights: dict[str, float]
    block_us: int
    blocks: int
    coin: Coin = "mixed"
    """matched: a toss for each match and pair. fleet: one toss a pair, and every cluster on the same arm.
    mixed: some of each.
    independent: a toss for each cluster and block, with no pairing and no long holds."""
    hold_us: int | None = None
    """None for the default rule, 0 for no long holds."""
    washout_us: int = 0
    settles_within_us: int | None = None
    """How long the user says that the change takes to settle."""

    @cached_property
    def matches(self) -> tuple[tuple[str, ...], ...]:
        """The clusters that share each coin, busiest first. Of an odd number, the quietest stands alone."""
        ranked = sorted(self.weights, key=lambda cluster: (-self.weights[cluster], cluster))
        size = {"mixed": 2, "matched": 2, "fleet": max(len(ranked), 1), "independent": 1}[self.coin]
        return tuple(tuple(ranked[i : i + size]) for i in range(0, len(ranked), size))

    @cached_property
    def match_of(self) -> dict[str, int]:
        return {cluster: index for index, match in enumerate(self.matches) for cluster in match}

    @cached_property
    def hold_blocks(self) -> int:
        """The length of one long hold, always even, or 0. Raises InputError for an unusable `hold_us`."""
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
    def round_starts(self) -> range:
        """The first block of every round that fits in the experiment."""
        hold = self.hold_blocks
        if not hold:
            return range(0)
        end = self.blocks - 2 * hold + 1
        if self.coin != "mixed":
            return range(0, end, 2 * hold)
        if self.settles_in_washout:
            return range(6 * hold, end, 8 * hold)  # These holds only check what the user said.
        stretch = max(hold // 4 * 2, MIN_STRETCH_BLOCKS)
        return range(stretch, end, 2 * hold + stretch)

    @property
    def settles_in_washout(self) -> bool:
        return self.settles_within_us is not None and self.settles_within_us <= self.washout_us

    def _default_hold_blocks(self) -> int:
        if self.coin == "mixed":
            return self._mixed_hold_blocks()
        if self.coin == "independent" or self.settles_in_washout:
            return 0
        return default_hold_blocks(len(self.matches), self.block_us, self.blocks)

    def _mixed_hold_blocks(self) -> int:
        """Twice the time to settle if eight such holds fit, else that time. A brief experiment has none."""
        settles_us = (not self.settles_in_washout and self.settles_within_us) or DEFAULT_HOLD_US
        hold = max(2 * -(-settles_us // (2 * self.block_us)), SHORTEST_HOLD_BLOCKS)
        if self.settles_in_washout:
            return hold if self.blocks >= 8 * hold else 0
        if self.blocks >= 16 * hold:
            return 2 * hold
        return hold if self.blocks >= 4 * hold + MIN_STRETCH_BLOCKS else 0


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
    if design.coin == "mixed":
        return _mixed_arms(design, cluster, first_block, first_block + count)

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
        _hold(result, 2 * held * hold - first_block, hold, arm)
    return bytes(result)


def _mixed_arms(design: Design, cluster: str, first_block: int, end_block: int) -> bytes:
    leader = design.matches[design.match_of[cluster]][0]
    as_match = _LOW_BIT[cluster != leader]
    first_pair, pairs = first_block // 2, (end_block + 1) // 2 - first_block // 2
    orders = bytearray(_draw(design, "pair/", first_pair, pairs).translate(_LOW_BIT[0]))
    own = _draw(design, f"pair/{leader}", first_pair, pairs).translate(as_match)
    for at in _matched_pairs(first_pair, first_pair + pairs):
        orders[at - first_pair] = own[at - first_pair]
    result = bytearray(2 * pairs)
    result[0::2], result[1::2] = orders, orders.translate(_LOW_BIT[1])
    result = result[first_block % 2 :][: end_block - first_block]

    hold = design.hold_blocks
    for number in _rounds_touching(design, first_block, end_block):
        whole = _is_fleet_round(design, number)
        stream, side = ("hold/", _LOW_BIT[0]) if whole else (f"hold/{leader}", as_match)
        arm = side[_draw(design, stream, number, 1)[0]]
        _hold(result, design.round_starts[number] - first_block, hold, arm)
    return bytes(result)


def on_fleet_toss(design: Design, first_block: int, end_block: int) -> list[bool]:
    """For each block, whether one toss decided every cluster's arm."""
    if design.coin != "mixed":
        return [design.coin == "fleet"] * (end_block - first_block)
    matched = set(_matched_pairs(first_block // 2, (end_block + 1) // 2))
    flags = [block // 2 not in matched for block in range(first_block, end_block)]
    for number in _rounds_touching(design, first_block, end_block):
        start = design.round_starts[number] - first_block
        low, high = max(start, 0), min(start + 2 * design.hold_blocks, len(flags))
        flags[low:high] = [_is_fleet_round(design, number)] * (high - low)
    return flags


@lru_cache(maxsize=16)
def _matched_pairs(first_pair: int, end_pair: int) -> tuple[int, ...]:
    """One of every few. Its place rotates, and now and then skips, so that it keeps to no hour of the day."""
    every = MATCHED_PAIR_EVERY
    groups = range(first_pair // every, -(-end_pair // every))
    pairs = (every * group + (group + group // 12) % every for group in groups)
    return tuple(pair for pair in pairs if first_pair <= pair < end_pair)


def _is_fleet_round(design: Design, number: int) -> bool:
    return number % 2 == 1 and not design.settles_in_washout


def _rounds_touching(design: Design, first_block: int, end_block: int) -> range:
    starts = design.round_starts
    return range(bisect_right(starts, first_block - 2 * design.hold_blocks), bisect_left(starts, end_block))


def _hold(result: bytearray, start: int, hold: int, first_arm: int) -> None:
    """Write the part of a round that falls inside `result`."""
    for half in (0, 1):
        low, high = max(start + half * hold, 0), min(start + (half + 1) * hold, len(result))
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
