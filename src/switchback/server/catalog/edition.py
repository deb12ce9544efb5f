"""What a cluster's nodes must hear of at once, when it changes."""

from typing import NamedTuple


class Edit(NamedTuple):
    digest: str
    halted: bool
    suspended: bool
    pauses: tuple[str, ...] = ()


Edition = dict[str, Edit]
"""By experiment."""


def only_stops(last: Edition, new: Edition) -> tuple[str, ...]:
    """The names of the halts and pauses that are new. Empty if anything else has changed too."""
    if last.keys() != new.keys():
        return ()
    stops: list[str] = []
    for name, edit in last.items():
        halted, pauses = edit.halted or new[name].halted, sorted({*edit.pauses, *new[name].pauses})
        if new[name] != edit._replace(halted=halted, pauses=tuple(pauses)):
            return ()
        stops += [name] * (halted and not edit.halted) + [each for each in pauses if each not in edit.pauses]
    return tuple(stops)
