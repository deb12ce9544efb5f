"""Places in an object's JSON. No I/O."""

import copy
from collections.abc import Mapping
from typing import Any, NamedTuple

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


def with_values(whole: Json, values: Mapping[Path, Any]) -> Json:
    """A copy. A value of None is left out."""
    changed = copy.deepcopy(whole)
    for path, value in values.items():
        if value != find(changed, path):
            _put(changed, path, value)
    return changed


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
