"""Whatever is stored or sent as an array is read by position, so a field may only be appended.

`arrays.txt` has a line for each such type: its name, any tag, and its fields. To append a field or add a
type, add it there. A line that must change in any other way means that stored data would be misread.
"""

import importlib
import pkgutil
from pathlib import Path

import msgspec
import pytest

import switchback


def arrays():
    for found in pkgutil.walk_packages(switchback.__path__, "switchback."):
        if found.name.endswith("__main__"):
            continue
        for kind in vars(importlib.import_module(found.name)).values():
            is_its = isinstance(kind, msgspec.StructMeta) and kind.__module__ == found.name
            is_a_view = is_its and kind.__name__.startswith("_Raw")  # It has its base's fields.
            if is_a_view:
                assert kind.__struct_fields__ == kind.__base__.__struct_fields__
            elif is_its and kind.__struct_config__.array_like:
                tag = kind.__struct_config__.tag
                name = f"{found.name.removeprefix('switchback.')}.{kind.__name__}"
                yield " ".join([name, *([] if tag is None else [f"({tag})"]), *kind.__struct_fields__])


@pytest.mark.wall_clock  # urllib3 binds a socket as it loads.
def test_every_array_has_its_fields_in_their_pinned_places():
    assert sorted(set(arrays())) == Path(__file__).with_name("arrays.txt").read_text().splitlines()
