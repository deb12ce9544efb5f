"""The clusters that a credential covers. A team's covers some, and sees or changes nothing beyond them."""

import fnmatch
import re
from collections.abc import Iterable
from functools import cached_property

import msgspec

from switchback.errors import InputError
from switchback.wire.limits import NAME_PATTERN


class Scope(msgspec.Struct, frozen=True, dict=True):
    patterns: tuple[str, ...] = ("*",)
    """In each, `*` stands for any text."""

    @property
    def is_whole(self) -> bool:
        return "*" in self.patterns

    def covers(self, cluster: str) -> bool:
        return self._pattern.match(cluster) is not None

    def covers_all(self, clusters: Iterable[str]) -> bool:
        return self.is_whole or all(map(self.covers, clusters))

    def covers_any(self, clusters: Iterable[str]) -> bool:
        return self.is_whole or any(map(self.covers, clusters))

    @cached_property
    def _pattern(self) -> re.Pattern[str]:
        return re.compile("|".join(map(fnmatch.translate, self.patterns)))


WHOLE = Scope()


def check_patterns(patterns: Iterable[str]) -> None:
    for pattern in patterns:
        if not re.match(NAME_PATTERN, pattern.replace("*", "x")):
            raise InputError(
                f"{pattern[:160]!r} matches no valid cluster name. Give one at a time; * is any text."
            )
