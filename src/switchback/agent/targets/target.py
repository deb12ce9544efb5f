"""What the agent needs of a target. An adapter says what is serving, and sets what it is given.

A setting is serving only while real processes serve it. `Reading.holds` alone says so, for every kind: to the
vouches, to `halt` and to `create --check`. tests/contracts/targets holds each kind to that.

An adapter decides nothing: `rules.choose` does. Its calls block, for at most its timeout, and come one
at a time.
"""

import operator
import threading
from collections.abc import Callable, Collection
from typing import Any, NamedTuple, Protocol

from switchback.errors import SwitchbackError
from switchback.node.stamper import Settings

ALLOW_EVICTION = "A halt would not bring those keys back. If you can spare them, write may_evict = true."
FULL = 0.95
"""Of what a cache can hold."""


class TargetError(SwitchbackError):
    """A setting could not be read or applied. Part of it may have been."""

    fell_silent = False
    """Since its last answer, a call on an open connection has had none. A process that ends closes those."""


class TargetDownError(TargetError):
    """Nothing listens at the target's address."""

    may_have_saved = False
    """Its settings, for its next start, since the last reading."""


class ThirdValueError(TargetError):
    """Somebody else has set these since they were read, so nothing was written."""

    def __init__(self, settings: Collection[str]) -> None:
        super().__init__(f"somebody else has just set {min(settings)}")
        self.settings = frozenset(settings)


class Usage(NamedTuple):
    """The requests that a target has served, by its own count."""

    hits: int
    misses: int
    epoch: int = 0
    """Differs once the counts have started again from zero."""


class Contents(NamedTuple):
    """A cache's keys, by its own count."""

    shaped_by: tuple[str, ...]
    """The settings that decide which keys it keeps."""
    held: int
    """Those that it may evict."""
    expiring: int = 0
    left_us: int = 0
    """The mean time to live of those."""
    evicted: int = 0
    expired: int = 0
    """These two count from when `Usage` does."""
    is_full: bool = False
    """It has little room left under its limit."""
    sized_by: tuple[str, ...] = ()
    """Those of the settings that only set that limit."""


class Reading(NamedTuple):
    """An adapter gives `values`, and whichever of the rest its target can tell."""

    values: Settings
    """What is serving, and not what has been asked for."""
    converging: bool = False
    """A change is under way, whoever made it, so `values` are not true of all that is serving."""
    instance: object = None
    """Differs after a restart."""
    revision: object = None
    """Differs if a setting may have changed, even if that was undone."""
    uptime_us: int | None = None
    saves: int | None = None
    """How often this instance has saved its settings for its next start. None if it needs no saving."""
    usage: Usage | None = None
    contents: Contents | None = None
    standby: bool = False
    """It is serving only while `usage` grows."""
    local: bool = False
    """It is on this machine, with no proxy between. Only then does a refusal show that it has stopped."""
    stops_alone: bool = False
    """It serves nothing while it is cut off from its peers."""
    tells: bool = False
    """It has said whether it is `converging`."""
    may_have_moved: bool = False
    """It came over an old connection, so the address may lead to another server by now."""
    means: Callable[[Any, Any], bool] = operator.eq
    """Whether a value as the target spells it is one as an experiment's file does."""
    waits_for: str = ""
    """What keeps it converging."""
    unserved: bool = False
    """No process serves its settings, whatever they are. It is converging, but no arm is to blame."""
    asked: Settings = {}  # noqa: RUF012
    """What it is converging to, or has. It shows a change as soon as `apply` has returned."""
    is_atomic: bool = False
    """A write lands whole or not at all."""
    synced: dict[str, str] = {}  # noqa: RUF012
    """The settings that a deploy tool wrote last, with all else. For each: which tool, and how to stop it."""
    deaths: tuple[str, ...] | None = None
    """A name for each of its processes that has died since the last reading."""
    lag_us: int = 0
    """How long it says that it goes on acting as before, once a change is serving."""
    destroys: Callable[[Settings, Settings], str] = lambda control, values: ""
    """What the values could delete for good, though control would keep it. Empty if nothing, or unknown."""
    costs: Callable[[Settings, Settings], str] = lambda control, values: ""
    """What else each flip to them would cost. It bars nothing."""

    def unless_unserved(self, why: str) -> "Reading":
        return self._replace(converging=True, unserved=True, waits_for=why) if why else self

    def holds(self, values: Settings) -> bool:
        return all(not self.converging and self.means(self.values[name], v) for name, v in values.items())

    @property
    def unknown(self) -> frozenset[str]:
        """The settings of which it does not say what is serving. No arm, and so nobody's edit, is None."""
        return frozenset(name for name, value in self.values.items() if self.converging or value is None)

    def unchanged_since(self, other: "Reading") -> bool:
        """No setting changed between the two, however briefly."""
        return (self.instance, self.revision) == (other.instance, other.revision)

    def differences(self, values: Settings) -> str:
        if values and self.converging:
            return self.waits_for or "a change is under way"
        return "; ".join(
            f"{name} is {self.values[name]!r}, and not {value!r}"
            for name, value in values.items()
            if not self.holds({name: value})
        )


class Change(NamedTuple):
    values: Settings
    save: bool = False
    """Then save the settings for the next start. Asked only of a target whose readings have `saves`."""
    restart: str = ""
    """If this differs from the last, restart whatever a change would, even if the values are the same."""
    is_control: bool = False
    replaces: dict[str, tuple[Any, ...]] = {}  # noqa: RUF012
    """By setting, the values that are the agent's to replace, control first. With none listed, any is.

    Somebody may have set another since the last reading. An adapter that can see that leaves it alone."""
    others: Settings = {}  # noqa: RUF012
    """The target's other settings as they stand, for an adapter that can only write them all."""

    def may_replace(self, name: str, found: Any, means: Callable[[Any, Any], bool] = operator.eq) -> bool:
        return name not in self.replaces or any(means(found, ours) for ours in self.replaces[name])

    def without(self, third_values: Collection[str]) -> "Change":
        """Control still goes to the other settings. A part of a treatment would be no arm, so that fails."""
        if third_values and not self.is_control:
            raise ThirdValueError(third_values)
        return self._replace(values=among(self.values.keys() - set(third_values), self.values))


class Target(Protocol):
    @property
    def settings(self) -> Collection[str]:
        """The names, as in experiment files, that it drives."""

    def read(self, interrupted: threading.Event | None = None) -> Reading:
        """Once `interrupted` is set, give up, if an `apply` could succeed where this hangs."""

    def apply(self, change: Change, interrupted: threading.Event) -> None:
        """It need not be serving on return. Once `interrupted` is set, stop spreading it, and return."""

    def refusal(self, values: Settings) -> str | None:
        """Why applying them would fail, or "" if it would not. None if only a change would show that."""


def among(names: Collection[str], settings: Settings) -> Settings:
    return {name: value for name, value in settings.items() if name in names}
