"""Which of the other experiments on the same clusters a series must allow for.

Their holds can fall when ours do, and a run has only a few tosses of holds, so a neighbour's effect is no
noise that averages out. To fit every neighbour would leave nothing to measure with, even beside ones that do
nothing. So the series says which count, in two ways:

- A neighbour **acts** if one of its terms is clear whatever our own change does. It joins the model.
- The **rival** is the one that would best explain the rest, if our own change had no slow effect at all. It
  may well be innocent, so a verdict must stand both with it and without.
"""

from collections.abc import Callable, Sequence
from typing import NamedTuple

from switchback.analysis.estimates.intervals import Estimate
from switchback.analysis.estimates.shapes import early_shapes, late_shapes, stays
from switchback.analysis.estimates.spectrum import SeriesFit
from switchback.analysis.inputs.table import Flags, Floats, Integers, Neighbour

ACTING_ERROR = 0.002
RIVAL_ERROR = 0.01
"""That one term of one neighbour is clear by chance."""
ALWAYS_FITTED = 2
"""Of a neighbour that counts, so many of the first terms, clear or not: its arm and its slowest lag."""


class Candidate(NamedTuple):
    name: str
    terms: list[Floats]


class Allowance(NamedTuple):
    names: tuple[str, ...] = ()
    terms: tuple[Floats, ...] = ()


def terms_of(neighbour: Neighbour, blocks: int, horizon: float) -> list[Floats]:
    """Its arm, and then every way in which its effect may settle."""
    treated = neighbour.treated[: neighbour.lead + blocks]
    stay = stays(treated > 0.5)

    def by_stay(effect: Callable[[Integers], Floats | Flags]) -> Floats:
        return treated * effect(stay)

    late = late_shapes(treated, by_stay, horizon, int(stay.max()), slower=True)
    return [term[neighbour.lead :] for term in (treated, *early_shapes(treated, by_stay, horizon), *late)]


def acting_and_rival(
    values: Floats,
    own: Sequence[Floats],
    signal: Sequence[int],
    nuisances: Sequence[Floats],
    candidates: Sequence[Candidate],
) -> tuple[Allowance, Allowance]:
    """`own` are the terms of our own change, from its arm on. `signal` numbers those that are never noise."""
    if not candidates:
        return Allowance(), Allowance()
    terms, places = list(own), list[range]()
    for candidate in candidates:
        places.append(range(len(terms), len(terms) + len(candidate.terms)))
        terms += candidate.terms
    owner = {each: number for number, place in enumerate(places) for each in place}

    def clear(model: Sequence[int], known: Sequence[int], error: float, only_one: bool) -> list[int]:
        """The clearest joins first. One that was left in the noise would hide itself, so none is."""
        found: list[int] = []
        fit = SeriesFit(values, terms, nuisances, known)
        while True:
            among = places[owner[found[0]]] if only_one and found else owner
            if (best := fit.clearest([*model, *found], list(among))) is None:
                return found
            more = sorted({*found, best, *places[owner[best]][:ALWAYS_FITTED]} - {*model})
            fit = SeriesFit(values, terms, nuisances, [*known, *more])
            slope = fit.sum_of_slopes([*model, *found, best], [best])
            if not slope or abs(slope.value) <= slope.half_width(error):
                return found
            found = more

    def allowance(found: list[int]) -> Allowance:
        names = dict.fromkeys(candidates[owner[each]].name for each in found)
        return Allowance(tuple(names), tuple(terms[each] for each in found))

    acting = clear(range(len(own)), range(len(own)), ACTING_ERROR, only_one=False)
    rival = clear([0, *acting], [*signal, *acting], RIVAL_ERROR, only_one=True)
    return allowance(acting), allowance(rival)


def no_surer_than(alone: Estimate, beside: Estimate) -> Estimate:
    """Our effect `beside` the neighbours, who may explain it away or add doubt, but never prove it.

    They were picked for fitting these very values. Among many, some fit a few incidents exactly, and leave no
    error at all. So what they add to the effect counts as error, and they take none away.
    """
    value = sorted((0.0, alone.value, beside.value))[1]
    return Estimate(value, max(alone.se, beside.se, abs(beside.value - value)), min(alone.df, beside.df))
