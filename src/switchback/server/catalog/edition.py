"""What a cluster's nodes must hear of at once, when it changes."""

from typing import NamedTuple


class Edit(NamedTuple):
    digest: str
    halted: bool
    suspended: bool
    pauses: tuple[str, ...] = ()


Edition = dict[str, Edit]
"""By experiment."""


def only_halts(last: Edition, new: Edition) -> tuple[str, ...]:
    """The experiments that have been halted. Empty if anything else has changed too."""
    halted = {name: edit._replace(halted=True) for name, edit in last.items() if edit != new.get(name)}
    return tuple(halted) if last | halted == new else ()
