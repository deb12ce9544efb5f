"""Whether a server that the agent has lost may still be serving clients. No I/O.

A process that ends closes its connections. A lost machine does not, and neither does a cut in the network,
behind which a server goes on for the clients on its side. Only an operator can tell those two apart.
"""

from switchback.agent.targets.target import Reading, TargetDownError, TargetError
from switchback.wire.vouch import CacheState


class Silence:
    def __init__(self) -> None:
        self._last: Reading | None = None
        self._has_clients = self._fell_silent = self._refuses = False

    def see(self, reading: Reading) -> None:
        last, self._last, self._fell_silent = self._last, reading, False
        if last and last.standby and reading.standby:
            self._has_clients |= last.instance == reading.instance and last.usage != reading.usage
        else:
            self._has_clients = not reading.standby

    def miss(self, error: TargetError) -> None:
        self._fell_silent |= error.fell_silent
        self._refuses = isinstance(error, TargetDownError)

    def may_hide_clients(self, inherited: CacheState | None = None) -> bool:
        """`inherited` is the last agent's word, which is all there is on a server that was never read."""
        if not (last := self._last):
            return bool(inherited and inherited.agent and inherited.trouble != "down" and not self._refuses)
        has_stopped = last.stops_alone or (last.local and self._refuses)
        return self._fell_silent and self._has_clients and not has_stopped
