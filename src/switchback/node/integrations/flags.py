"""Experiments as OpenFeature flags: `NAME` is the arm, and `NAME.SETTING` is one of that arm's settings."""

from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

from switchback.node.stamper import Settings
from switchback.wire.stamp import Stamp, Status, stamp_for


class Flag(NamedTuple):
    value: Any
    variant: str
    reason: str
    """Never STATIC, which a client may cache for good, and never DISABLED, which may lose the stamp."""
    metadata: dict[str, Any]
    experiment: str


def find_flag(
    key: str,
    stamps: tuple[Stamp, ...],
    settings_of: Callable[[str], Settings | None],
    arm_of: Callable[[str], str],
) -> Flag | None:
    """`settings_of` gives None for an unknown experiment."""
    for experiment, setting in _readings(key):
        settings = settings_of(experiment)
        if settings is not None and (setting is None or setting in settings):
            stamp = stamp_for(experiment, stamps)
            arm = arm_of(experiment)
            metadata: dict[str, Any] = {"status": "no_stamp"}
            if stamp:
                metadata = {"status": stamp.status.label, "version": stamp.version, "block": stamp.block}
            reason = "SPLIT" if stamp and stamp.status is Status.CONFIRMED else "UNKNOWN"
            return Flag(arm if setting is None else settings[setting], arm, reason, metadata, experiment)
    return None


def _readings(key: str) -> Iterator[tuple[str, str | None]]:
    """Names may hold dots, so the longest name comes first."""
    yield key, None
    at = len(key)
    while (at := key.rfind(".", 0, min(at, 129))) > 0:
        yield key[:at], key[at + 1 :]
