"""A server's keys, as INFO counts them. No I/O."""

import re
from collections.abc import Mapping
from typing import Any, NamedTuple


class Keys(NamedTuple):
    """Of all its databases."""

    held: int
    expiring: int

    @staticmethod
    def of(info: Mapping[str, Any]) -> "Keys":
        databases = [its for name, its in info.items() if re.fullmatch(r"db[0-9]+", name)]
        return Keys(sum(each["keys"] for each in databases), sum(each["expires"] for each in databases))
