"""uWSGI forks and exits from C, with none of the care that Python takes over either."""

import asyncio
import logging
import signal
import sys
from types import ModuleType

from switchback.node import _forks, _process

CHECK_S = 0.5
_NOT_THE_APP_S = None, signal.SIG_DFL, signal.SIG_IGN, signal.default_int_handler
"""Python remembers the handler that the process inherited, and knows nothing of uWSGI's."""

_log = logging.getLogger("switchback")


def keeps_the_gil() -> bool:
    """Before 2.0.27, uWSGI by default lets no other thread run while it waits, as a master always does."""
    return not getattr(sys.modules.get("uwsgi"), "has_threads", True)


def adapt_to_uwsgi(loop: asyncio.AbstractEventLoop) -> None:
    """Does nothing under any other server."""
    uwsgi = sys.modules.get("uwsgi")
    if not uwsgi or not hasattr(uwsgi, "worker_id"):
        return
    if uwsgi.worker_id() == 0:  # With the hooks, its workers can run under the master's grant.
        _forks.hook_c_forks()
    if keeps_the_gil():
        _log.warning("This uWSGI runs the node only during requests, so it will lag. Add --enable-threads.")
    loop.call_soon_threadsafe(_guard_handlers, loop, uwsgi)


def _guard_handlers(loop: asyncio.AbstractEventLoop, uwsgi: ModuleType) -> None:
    """A worker installs its handlers after it has loaded the app, and tells nobody."""
    for number in (signal.SIGTERM, signal.SIGINT) if uwsgi.worker_id() else ():
        if signal.getsignal(number) in _NOT_THE_APP_S:
            _process.defer_handler(number)
    loop.call_later(CHECK_S, _guard_handlers, loop, uwsgi)
