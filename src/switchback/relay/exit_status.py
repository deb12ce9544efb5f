"""How a client's process ended, which Go and Java cannot tell a library, but the kernel can tell a relay.

It does from Linux 6.15, once the parent has reaped the process, and only of one in the relay's own PID
namespace or below it. Elsewhere the client's own word stands.
"""

import _socket
import fcntl
import os
import struct

from switchback.node.exit_status import ORDERLY_STATUSES, POLITE_SIGNALS

_SO_PEERPIDFD = 77
_INFO = struct.Struct("=Q52xi")
"""The mask and the exit code of a `struct pidfd_info`."""
_PIDFD_GET_INFO = 0xC000FF0B | _INFO.size << 16
_PIDFD_INFO_EXIT = 1 << 3


class ExitStatus:
    def __init__(self) -> None:
        self.has_failed: bool | None = None
        self._pidfd: int | None = None

    def watch(self, connection: _socket.socket) -> None:
        """The process at its other end."""
        if self._pidfd is None:
            try:
                self._pidfd = connection.getsockopt(_socket.SOL_SOCKET, _SO_PEERPIDFD)
            except OSError:
                return
            self.is_coming()

    def is_coming(self) -> bool:
        """False once `has_failed` is known, or never will be."""
        if self._pidfd is None:
            return False
        try:
            mask, status = _INFO.unpack(
                fcntl.ioctl(self._pidfd, _PIDFD_GET_INFO, _INFO.pack(_PIDFD_INFO_EXIT, 0))
            )
            if not mask & _PIDFD_INFO_EXIT:
                return True
            code = os.waitstatus_to_exitcode(status)
            self.has_failed = code not in ORDERLY_STATUSES and -code not in POLITE_SIGNALS
        except OSError:
            pass
        self.close()
        return False

    def close(self) -> None:
        if self._pidfd is not None:
            os.close(self._pidfd)
        self._pidfd = None
