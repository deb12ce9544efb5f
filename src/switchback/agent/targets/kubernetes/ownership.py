"""Who manages an object's fields, and how the agent leaves that as it was. No I/O.

Whoever changes a field takes it from its managers. Their next server-side apply then fails on a conflict, or
leaves in place a field that their manifest has dropped. So each write is followed by one that hands back what
it took. The first carries an annotation that says whose that is, so any later agent can make the second.
"""

import copy
from collections.abc import Iterable, Iterator
from typing import NamedTuple

import msgspec

from switchback.agent.targets.kubernetes.paths import Json, Named, Path, find, with_values

MANAGER = "switchback"
_LOAN: Path = "metadata", "annotations", "switchback/borrowed"
_Member = tuple[str, ...]


class _Owner(NamedTuple):
    manager: str
    operation: str
    apiVersion: str
    subresource: str


Loan = list[tuple[_Owner, list[_Member]]]


def managers(whole: Json, path: Path) -> list[Json]:
    """The entries of `managedFields` that have the field."""
    keys = []
    for step in path:
        if isinstance(step, int):  # Such a list is managed as a whole.
            break
        keys.append(f'k:{{"name":"{step.name}"}}' if isinstance(step, Named) else f"f:{step}")
    return [each for each in _entries(whole) if find(each, ("fieldsV1", *keys)) is not None]


def owners(whole: Json) -> dict[_Owner, set[_Member]]:
    """Of all but its status, which changes often, and which the agent never writes."""
    others = (each for each in _entries(whole) if each.get("subresource") != "status")
    return {_owner(each): set(_members(each.get("fieldsV1", {}))) for each in others}


def taken(before: Json, after: Json) -> Loan:
    left = owners(after)
    lost = ((owner, sorted(had - left.get(owner, set()))) for owner, had in owners(before).items())
    return [(owner, members) for owner, members in lost if members]


def borrowing(changed: Json, loan: Loan) -> Json:
    return with_values(changed, {_LOAN: msgspec.json.encode(loan).decode() if loan else None})


def handed_back(whole: Json) -> Json | None:
    """None if nothing is owed. An owner's time moves on, so it is never before its field's last change."""
    entries = {_owner(each): each for each in copy.deepcopy(_entries(whole))}
    if not (own := [entries.pop(owner) for owner in list(entries) if owner.manager == MANAGER]):
        return None
    for owner, members in msgspec.json.decode(find(whole, _LOAN) or "[]", type=Loan):
        entry = entries.setdefault(owner, owner._asdict() | {"fieldsType": "FieldsV1", "fieldsV1": {}})
        entry["fieldsV1"] = _tree([*_members(entry["fieldsV1"]), *members])
        entry["time"] = max(each.get("time", "") for each in (entry, *own))
    # An empty list would be ignored.
    return with_values(whole, {_LOAN: None, ("metadata", "managedFields"): [*entries.values()] or [{}]})


def _entries(whole: Json) -> list[Json]:
    return list(whole["metadata"].get("managedFields", ()))


def _owner(entry: Json) -> _Owner:
    return _Owner(*(entry.get(key, "") for key in _Owner._fields))


def _members(tree: Json, at: _Member = ()) -> Iterator[_Member]:
    for key, inner in tree.items():
        if inner:
            yield from _members(inner, (*at, key))
        else:
            yield at if key == "." else (*at, key)


def _tree(members: Iterable[_Member]) -> Json:
    root: Json = {}
    for member in members:
        node = root
        for key in (*member, "."):
            node = node.setdefault(key, {})
    return root
