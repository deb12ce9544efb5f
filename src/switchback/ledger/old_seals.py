"""Cutting a seal down to the format under which its block was opened.

A replay needs this, and so does an owner, for the blocks that were open at an upgrade. They have not counted
all that a later seal holds. That is why it is not in `ledger.frozen`.
"""

from collections.abc import Sequence

from msgspec.structs import replace

from switchback.ledger.seal import Missing, Seal, without_later_fields

MAX_GONE_IN_FORMAT_2 = 1024


def in_its_format(seal: Seal, all_missing: Sequence[Missing]) -> Seal:
    """`all_missing` is its `missing` before that was condensed."""
    if seal.format < 8:
        seal = replace(seal, names=())
    if seal.format < 7:
        seal = replace(seal, own_suspensions=0, clients=None, vanished=None, central=0)
    if seal.format < 6:
        seal = replace(seal, driven=None, unasked=0)
    if seal.format < 5:
        seal = without_later_fields(seal)
    if seal.format < 3:
        seal = replace(seal, gone=seal.gone[-MAX_GONE_IN_FORMAT_2:], unlisted_gone=0)
    if seal.format < 2:
        seal = replace(
            seal, missing=tuple(all_missing), excluded_metrics={}, gone=(), unlisted=0, by_label={}
        )
    return seal
