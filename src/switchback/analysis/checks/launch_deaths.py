"""Whether a launch makes processes die. It compares each stage's clusters with their own past.

A launch has no control beside it, and a deploy or a bad hour can kill every process at once. So what counts
is in how many hours processes died, and hardly how many died:

1. Time is cut into steps of an hour, or of about a hundredth of a rise's past if that is shorter.
2. A step counts up to a cap, which is one death where they are rare, and four times the usual number where
   they are not.
3. A rise may have begun at any step of the launch, since a leak takes its time. All before that step is
   its past: the experiment, on both arms, and the launch until then.
4. The rise must be to well over the past's rate, which leaves room for the hours of the day and for growth.

That test is made at every block and cannot be undone, so it is slow to believe. A handover is asked once, and
can wait. So it has a simpler test with a lower bar, `doubt_in`, which only holds it while the deaths go on.

journal/launch.md has the figures that chose the constants.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from switchback.clock import SECOND_US

STEP_US = 3600 * SECOND_US
FEWEST_STEPS = 100
CAP = 4
"""Times the usual deaths in a step."""
ALLOWED_RISE = 1.25
LEAST_EVIDENCE = 11.0
"""The log of the likelihood ratio."""
CLEAN_PAST = 3.0
"""Added to that if deaths recur where there were none. A short past could otherwise never give enough."""
LEAST_STEPS, LEAST_OCCASIONS = 24, 16
"""It takes so many steps with deaths, or so many separate runs of them. A few incidents have neither."""
LEAST_DOUBT = 5.5
DOUBT_CAP = 0.75
"""For a doubt, no step counts for more than this quantile of them."""
DOUBT_SHARE = 5 / 7
"""Of the guards' time, the last part that a doubt is about. A leak kills nothing at first."""


class Rise(NamedTuple):
    blocks: int
    deaths: int
    """In the last so many blocks."""
    blocks_before: int
    deaths_before: int


def rise_in(deaths: NDArray[np.int64], treated_at: int, block_us: int) -> Rise | None:
    """`deaths` has the blocks that some clusters ran, in order. Those from `treated_at` on are launched."""
    widest, width, first = max(STEP_US // block_us, 1), 1, treated_at
    while first < len(deaths):
        end = len(deaths) if width == widest else 2 * width * FEWEST_STEPS
        if rise := _rise_from(range(first, end), deaths, treated_at, width):
            return rise
        width, first = min(2 * width, widest), max(first, end)
    return None


def _rise_from(firsts: range, deaths: NDArray[np.int64], treated_at: int, width: int) -> Rise | None:
    """One that began in these blocks, in steps of `width`."""
    edges = np.arange(treated_at % width, len(deaths), width)
    starts = np.flatnonzero((edges >= firsts.start) & (edges < firsts.stop) & (edges > edges[:1]))
    if not len(starts):
        return None
    steps = np.add.reduceat(deaths, edges)
    capped = np.minimum(steps / max(CAP * _usual(steps[: max(treated_at // width, 1)]), 1), 1)
    before = (capped.cumsum() - capped)[starts]
    after, length = capped.sum() - before, len(steps) - starts
    expected = ALLOWED_RISE * length / (ALLOWED_RISE * length + starts)
    with_deaths, occasions = (
        each[::-1].cumsum()[::-1][starts] for each in (steps > 0, np.diff(np.sign(steps), append=0) < 0)
    )
    recurs = occasions >= LEAST_OCCASIONS
    evidence = _evidence(after, before, expected) + CLEAN_PAST * (recurs & (before < 1e-9))
    evidence *= recurs | (with_deaths >= LEAST_STEPS)
    if evidence.max() < LEAST_EVIDENCE:
        return None
    first = int(edges[starts[evidence.argmax()]])
    return Rise(len(deaths) - first, int(deaths[first:].sum()), first, int(deaths[:first].sum()))


def _usual(steps: NDArray[np.int64]) -> float:
    """The mean, with the worst tenth of the steps taken as no worse than the rest."""
    return float(np.minimum(steps, max(np.quantile(steps, 0.9), 1)).mean())


def _evidence(
    after: NDArray[np.float64], before: NDArray[np.float64], expected: NDArray[np.float64]
) -> NDArray[np.float64]:
    """That more than the `expected` share of all deaths came after."""
    share = after / np.maximum(after + before, 1e-9)
    more, fewer = np.maximum(share / expected, 1), np.maximum((1 - share) / (1 - expected), 1e-9)
    return np.asarray((after * np.log(more) + before * np.log(fewer)) * (share > expected))


def doubt_in(deaths: NDArray[np.int64], treated_at: int, blocks: int, block_us: int) -> Rise | None:
    """Whether the last so many `blocks` have clearly more deaths than the time before the launch."""
    width = max(min(STEP_US // block_us, blocks // FEWEST_STEPS), 1)
    parts = deaths[:treated_at], deaths[treated_at:][-blocks:]
    past, recent = (each[len(each) % width :].reshape(-1, width).sum(axis=1) for each in parts)
    if not (len(past) and len(recent)):
        return None
    cap = max(float(np.quantile(np.concatenate([past, recent]), DOUBT_CAP)), 1)
    after, before = (np.minimum(each / cap, 1).sum() for each in (recent, past))
    if _evidence(after, before, np.asarray(len(recent) / (len(recent) + len(past)))) < LEAST_DOUBT:
        return None
    return Rise(len(parts[1]), int(parts[1].sum()), treated_at, int(parts[0].sum()))
