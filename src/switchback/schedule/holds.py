"""Rounds of long holds, and how they are laid around quiet times.

Control in a quiet time undoes what a hold has built up, so no hold spans one. A round may have one between
its holds. The usual rounds stand until the first that a quiet time would break, so an edit which adds a later
one disturbs nothing sooner. From there:

1. The longest hold takes the first free stretch that gives it nearly the best length it could get.
2. The other stretches are cut evenly into holds of about the usual length. Each two make a round, and are
   made equally long.
3. Whatever is too short for a hold stays in short pairs. So does the last pair of a long stretch, since the
   flip back shows what a hold had lost.

A running experiment must get the same rounds from every later release.
"""

from collections.abc import Iterator, Sequence
from itertools import takewhile
from typing import NamedTuple

from switchback.spans import Spans, minus, union

NEARLY = 0.85
SHORTER = 1, 3 / 4, 1 / 2
LONG = 1.5
"""A hold of more than so many usual ones is the longest."""


class HeldRound(NamedTuple):
    number: int
    start: int
    hold: int
    second_hold: int
    """Its first block, and the blocks of each of its two holds."""
    gap: int = 0
    """The blocks between them, of which some are quiet."""

    @property
    def holds(self) -> tuple[tuple[int, int], tuple[int, int]]:
        """The first block and the length of each."""
        return (self.start, self.hold), (self.start + self.hold + self.gap, self.second_hold)

    @property
    def end(self) -> int:
        return sum(self.holds[1])


class Lengths(NamedTuple):
    """Of holds, in blocks."""

    least: int
    usual: int
    most: int


def after_free(quiet: Spans, block: int, count: int) -> int:
    """The first block that is not quiet and has `count` such blocks before it, from `block` on."""
    for first, end in quiet:
        if first > block + count:
            break
        if end > block:
            block, count = end, count - max(first - block, 0)
    return block + count


def laid_around(
    usual: Sequence[HeldRound], quiet: Spans, opened: int, blocks: int, lengths: Lengths
) -> list[HeldRound]:
    """`usual` are the rounds without quiet times. With them, the first short pairs end at `opened`."""
    kept = [*takewhile(lambda each: each.start >= opened and _is_free(each, quiet), usual)]
    if len(kept) == len(usual):
        return kept
    apart = usual[1].start - usual[0].end if usual[1:] else 0
    longest = max(usual, key=lambda each: each.hold)

    def free(first: int, end: int) -> Spans:
        stretches = minus(union([(first, end)]), quiet)
        return tuple((a, b - 2 * (b != end and b - a > LONG * lengths.least)) for a, b in stretches)

    first = max(opened, usual[len(kept)].start)
    is_wanted = longest not in kept and longest.hold > LONG * lengths.usual
    if long := _longest_round(free(first, blocks), longest, lengths) if is_wanted else None:
        before, after = free(first, long.start), free(long.end + apart, blocks)
        rounds = [*_rounds(before, lengths, apart), long, *_rounds(after, lengths, apart)]
    else:
        rounds = _rounds(free(first, blocks), lengths, apart)
    return [each._replace(number=number) for number, each in enumerate([*kept, *rounds])]


def _is_free(held: HeldRound, quiet: Spans) -> bool:
    return not any(first < held.end and held.start < end for first, end in quiet)


def _longest_round(free: Spans, wanted: HeldRound, lengths: Lengths) -> HeldRound | None:
    """If its usual holds are alike, as when the fleet runs in halves, so are these."""
    are_alike, found = wanted.hold == wanted.second_hold, []
    for at, (start, end) in enumerate(free):
        room = end - start
        for hold in room, room // 4 * 2 if are_alike else room - max(lengths.usual // 4 * 2, lengths.least):
            hold = min(hold, wanted.hold)
            later = [(start + hold, end), *free[at + 1 :]]
            fits = (each for each in later if each[1] - each[0] >= lengths.least)
            if hold > lengths.least and (second := next(fits, None)):
                after = min(second[1] - second[0], hold if are_alike else min(wanted.second_hold, hold - 2))
                hold = after if are_alike else hold
                found.append(HeldRound(0, start, hold, after, second[0] - start - hold))
    best = max((each.hold for each in found), default=0)
    if best <= LONG * lengths.usual:
        return None
    return next(each for each in found if each.hold >= NEARLY * best)


def _rounds(free: Spans, lengths: Lengths, apart: int) -> list[HeldRound]:
    """Shorter holds are taken only if they make a round of what would be left over."""
    shares = SHORTER if lengths.most > lengths.usual else (1,)
    tried = [[*_cut(free, lengths._replace(usual=round(lengths.usual * each)), apart)] for each in shares]
    held = [sum(each.hold for each in rounds) for rounds in tried]
    return next(rounds for rounds, blocks in zip(tried, held, strict=True) if blocks >= NEARLY * max(held))


def _cut(free: Spans, lengths: Lengths, apart: int) -> Iterator[HeldRound]:
    stretches = list(free[::-1])

    def room_from(block: int) -> tuple[int, int] | None:
        """Where the next hold can begin, and its even share of the rest of that stretch."""
        while stretches:
            start = max(stretches[-1][0], block)
            if (room := stretches[-1][1] - start) >= lengths.least:
                holds = min(max(round(room / lengths.usual), 1), room // lengths.least)
                return start, min(room // holds // 2 * 2, lengths.most)
            stretches.pop()
        return None

    block = 0
    while (first := room_from(block)) and (second := room_from(sum(first))):
        hold = min(first[1], second[1])
        held = HeldRound(0, sum(first) - hold, hold, hold, second[0] - sum(first))
        yield held
        block = held.end + apart
