"""How much of each limit and deadline this process has used. tests/margins.py prints the largest shares.

A test that passes on most of its limit will fail some day, so look into any that uses over half.
"""

import sys
from pathlib import Path
from typing import NamedTuple

ROOT = Path(__file__).parents[2]
_GO_BETWEENS = "/margins.py", "/waiting.py", "/subprocess.py"


class Margin(NamedTuple):
    share: float
    place: str
    text: str


_worst: dict[str, Margin] = {}


def caller() -> str:
    """The file and line that asked for the wait or made the comparison."""
    frame = sys._getframe()
    while frame.f_back and frame.f_code.co_filename.endswith(_GO_BETWEENS):
        frame = frame.f_back
    return f"{frame.f_code.co_filename.removeprefix(f'{ROOT}/')}:{frame.f_lineno}"


def note(used: float, allowed: float, unit: str = "", place: str = "") -> None:
    if 0 <= used <= allowed > 0:
        margin = Margin(
            float(used / allowed), place or caller(), f"{used:.3g} of {allowed:.3g} {unit}".strip()
        )
        _worst[margin.place] = max(margin, _worst.get(margin.place, margin))


def take() -> list[Margin]:
    """The worst at each place since the last call."""
    return [_worst.pop(place) for place in list(_worst)]


class Limit:
    """`value < Limit(5)` is `value < 5`, and notes the share that was used. Use it for what varies by run."""

    __array_ufunc__ = None  # So that NumPy's numbers leave the comparison to this class.

    def __init__(self, allowed: float) -> None:
        self._allowed = allowed

    def __gt__(self, used: float) -> bool:
        note(used, self._allowed)
        return self._allowed > used

    def __ge__(self, used: float) -> bool:
        note(used, self._allowed)
        return self._allowed >= used

    def __repr__(self) -> str:
        return repr(self._allowed)
