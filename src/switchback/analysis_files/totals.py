"""Rows of a user's table that only add up others: a spreadsheet's totals, and counters that keep running."""

import re
from collections.abc import Sequence

import numpy as np

from switchback.analysis.inputs.table import Flags, Floats
from switchback.errors import InputError

_TOTAL = re.compile(r"(.*[\s(])?(grand|sub)?-?totals?([\s):].*)?", re.IGNORECASE)
_LIKE_A_TOTAL = re.compile(r"\(?(all|overall|sum|average|avg|mean)([\s):].*)?", re.IGNORECASE)
_ROUNDING = 1e-4
"""Of a sum, which may be saved with few digits. Fixed counts prove too little for that."""
_SPARE_BLOCKS = 64
"""Beyond one for each part. They are enough to tell which parts add up."""
_TELLING_RISES = 12
"""For each fall of a count."""
_TELLING_SLICES = 4


def find_totals(source: str, column: str, names: Sequence[str], counts: Floats, sums: Floats) -> Flags:
    """Which of these parts, such as clusters, add up others in every block. Both are by part and block."""
    totals = _subtotals(counts, sums)
    called = np.array([bool(_TOTAL.fullmatch(name)) for name in names])
    named = called | [bool(_LIKE_A_TOTAL.fullmatch(name)) for name in names]
    largest = np.argmax(counts.sum(axis=1) * ~totals)
    for part in np.flatnonzero(~totals & (named | (np.arange(len(names)) == largest))).tolist():
        rest = ~totals & ~called & (np.arange(len(names)) != part)
        if rest.sum() > (not named[part]) and _adds_up(counts, sums, part, rest):
            totals[part] = True
        elif rest.any() and (called[part] or (named[part] and _sums_up(counts[part], counts[rest]))):
            raise InputError(
                f"{source}: `{column}` {names[part][:60]!r} sounds like a total, but is not the sum of other "
                "rows. Remove its rows if it is a total or an average, or else give it another name."
            )
    return totals


def _sums_up(counts: Floats, others: Floats) -> bool:
    """As a total that takes in more than the file has would, or an average."""
    return bool((counts >= others.sum(axis=0)).all() or np.allclose(counts, others.mean(axis=0), 0.01, 1))


def _subtotals(counts: Floats, sums: Floats) -> Flags:
    """A total is no smaller than its parts, so by size it is the one that those before it explain."""
    totals, order = np.zeros(len(counts), bool), np.argsort(counts.sum(axis=1), kind="stable")
    blocks = np.flatnonzero(counts.any(axis=0))
    if not 2 < len(counts) < len(blocks):
        return totals
    sample = counts[order][:, blocks[:: max(len(blocks) // (len(counts) + _SPARE_BLOCKS), 1)]].T
    explained = np.abs(np.diagonal(np.linalg.qr(sample, "r"))) <= 1e-11 * np.linalg.norm(sample, axis=0)
    if explained.any() and not explained.all():
        multiples = np.linalg.lstsq(sample[:, ~explained], sample[:, explained])[0]
        for part, each in zip(order[explained], multiples.T, strict=True):
            members = np.isin(np.arange(len(counts)), order[~explained][each > 0.5])
            totals[part] = members.sum() > 1 and _adds_up(counts, sums, part, members)
    return totals


def _adds_up(counts: Floats, sums: Floats, part: int, members: Flags) -> bool:
    own = counts[part] > 0
    others, their_sums = counts[members][:, own].sum(axis=0), sums[members][:, own]
    gaps = np.abs(sums[part, own] - their_sums.sum(axis=0))
    return bool(
        2 * own.sum() > counts[members].any(axis=0).sum()
        and np.allclose(counts[part, own], others, rtol=1e-9)
        and (gaps <= (_ROUNDING if np.ptp(others) else 1e-9) * np.abs(their_sums).sum(axis=0)).all()
    )


def refuse_running_totals(source: str, counts: Floats, sums: Floats, has_arms: bool) -> None:
    """Traffic falls about as often as it rises. A counter falls only when it is reset, perhaps at each block.

    Both are by cluster, block and slice. An experiment's load may grow steadily, so it needs more proof.
    """
    rising = []
    for cluster in zip(counts, sums, strict=True):
        seen = cluster[0] > 0
        telling = (np.diff(seen.nonzero()[0]) == 0) | (seen.shape[1] < _TELLING_SLICES)
        steps = (np.diff(np.abs(each[seen]))[telling] for each in cluster[: 1 + has_arms])
        rising.append(all(map(_keeps_rising, steps)))
    if np.mean(rising) > 0.5 * has_arms:
        raise InputError(
            f"`count` in {source} hardly ever falls, so it looks like a running total, as Prometheus stores "
            f"a counter. Give each row only its own increase{'' if has_arms else ', or use --prometheus'}."
        )


def _keeps_rising(steps: Floats) -> bool:
    rises = int((steps > 0).sum())
    return rises >= _TELLING_RISES and int((steps < 0).sum()) <= rises / _TELLING_RISES
