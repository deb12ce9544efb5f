"""When a target that names its instance has died, whoever measures. No I/O, and no clock but its arguments.

It has died if its instance changes or is gone, or it refuses a connection, or fails two readings in a row.
One failure may be only an old connection's end. A hang counts, since its clients fare no better, and so does
a cut in the network or a deploy, which no arm favours. The one exception is an outage that begins while the
agent's own write may be restarting it. If it does not come back from that, it is stuck, which is a death too.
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

    def see(
        self, observed: Reading | TargetError, began_us: int, ended_us: int, *, is_restarting: bool = False
    ) -> tuple[Death, ...] | None:
        """The deaths that this shows. None if it would show none, as for a target that names no instance.

        With `is_restarting`, a write of the agent's that may restart it has not been read back before this.
        """
        if is_restarting and not self._has_failed:
            self._last = None
        last, death = self._last, Death(self._name, self._alive_us, ended_us)
        if isinstance(observed, TargetError):
            has_died, self._has_failed = self._has_failed or isinstance(observed, TargetDownError), True
            if not (last and has_died):
                return None
            self._last = None
            return (death,)
        if observed.instance is None:
            self._last = None
            return (death,) if last else None
        has_died = (
            last is not None
            and last.instance != observed.instance
            and not is_another_server(last.instance, observed, ended_us - self._began_us)
        )
        self._last, self._began_us, self._alive_us, self._has_failed = observed, began_us, ended_us, False
        return (death,) * has_died
