"""Places in an object's JSON, and who manages them under server-side apply. No I/O.

An apply states all that its manager wants. The API server deletes a field that the manager alone had, and now
leaves out. So each apply starts from what `managedFields` says is ours already.
"""

import copy
from collections.abc import Mapping
from typing import Any, NamedTuple

import msgspec

MANAGER = "switchback"
Json = dict[str, Any]


class Named(NamedTuple):
    """An item of a list that is merged by name. An index is for a list that is only ever replaced whole."""

    name: str


Path = tuple[str | int | Named, ...]


def find(whole: Any, path: Path) -> Any:
    for step in path:
        if whole is None:
            break
        if isinstance(step, Named):  # Of a variable that is given twice, the last counts.
            whole = next((each for each in reversed(whole) if each["name"] == step.name), None)
        else:
            whole = whole[step] if isinstance(step, int) else whole.get(step)
    return whole


def managers(whole: Json, path: Path) -> list[Json]:
    """The entries of `managedFields` that have the field."""
    found = []
    for entry in whole["metadata"].get("managedFields", ()):
        fields = entry.get("fieldsV1")
        for step in _managed_part(path):
            fields = fields.get(_key(step)) if fields else None
        if fields is not None:
            found.append(entry)
    return found


def own_entry(whole: Json) -> int | None:
    entries = enumerate(whole["metadata"].get("managedFields", ()))
    return next((i for i, e in entries if (e.get("manager"), e["operation"]) == (MANAGER, "Apply")), None)


def intent(whole: Json, values: Mapping[Path, Any]) -> Json:
    """What to apply. It fails if the object has changed since, so it can neither land late nor create one.

    A value of None is left out.
    """
    metadata, index = whole["metadata"], own_entry(whole)
    changed = copy.deepcopy(whole)
    ours: Json = {} if index is None else changed["metadata"]["managedFields"][index]["fieldsV1"]
    for path, value in values.items():
        _put(changed, path, value)
        _put(ours, tuple(map(_key, _managed_part(path))), {})
    wanted: Json = _extract(changed, ours)
    identity = {key: metadata[key] for key in ("name", "uid", "resourceVersion")}
    return wanted | {"apiVersion": whole["apiVersion"], "kind": whole["kind"], "metadata": identity}


def _key(step: str | int | Named) -> str:
    return f'k:{{"name":"{step.name}"}}' if isinstance(step, Named) else f"f:{step}"


def _managed_part(path: Path) -> Path:
    return next((path[:at] for at, step in enumerate(path) if isinstance(step, int)), path)


def _put(whole: Any, path: Path, value: Any) -> None:
    step, *rest = path
    if not rest:
        whole[step] = value
        if value is None:
            del whole[step]
        return
    if find(whole, (step,)) is None:
        if isinstance(step, Named):
            whole.append({"name": step.name})
        else:
            whole[step] = [] if isinstance(rest[0], Named) else {}
    _put(find(whole, (step,)), tuple(rest), value)


def _extract(whole: Any, fields: Json) -> Any:
    """The part that a `fieldsV1` set names. Lists keep their order, since an apply would impose its own."""
    parts = {key[2:]: inner for key, inner in fields.items() if key != "."}
    if not parts:
        return whole
    if isinstance(whole, list):
        named = {msgspec.json.decode(key)["name"]: inner for key, inner in parts.items()}
        return [
            {"name": name} | _extract(each, named[name]) for each in whole if (name := each["name"]) in named
        ]
    return {key: _extract(whole[key], inner) for key, inner in parts.items() if key in whole}
