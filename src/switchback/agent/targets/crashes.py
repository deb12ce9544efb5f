"""When a server that counts its own lookups has died. No I/O, and no clock but its arguments.

Its lookups end with it, so nothing else would tell. It has died if it comes back as a new instance, or
refuses a connection, or fails two readings in a row. One failure may be only an old connection's end. A hang
counts, since its clients fare no better, and so does a cut in the network, which no arm favours.
Each outage is one death, dated at the last reading before it, since a later block may have the other arm.
"""

from switchback.agent.targets.observer import is_another_server
from switchback.agent.targets.target import Reading, TargetDownError, TargetError
from switchback.wire.batch import Death


class Crashes:
    def __init__(self, name: str) -> None:
        self._name = name
        self._last: Reading | None = None
        """None from a death until it is read again."""
        self._began_us = self._alive_us = 0
        """When that reading began and ended."""
        self._has_failed = False

    def see(self, observed: Reading | TargetError, began_us: int, ended_us: int) -> tuple[Death, ...] | None:
        """The deaths that this shows. None if it would show none, as for a target that counts nothing."""
        last, death = self._last, Death(self._name, self._alive_us, ended_us)
        if isinstance(observed, TargetError):
            has_died, self._has_failed = self._has_failed or isinstance(observed, TargetDownError), True
            if not (last and has_died):
                return None
            self._last = None
            return (death,)
        if observed.usage is None:
            return None
        has_died = (
            last is not None
            and last.instance != observed.instance
            and not is_another_server(last.instance, observed, ended_us - self._began_us)
        )
        self._last, self._began_us, self._alive_us, self._has_failed = observed, began_us, ended_us, False
        return (death,) * has_died
