"""Whether a WSGI request's client has gone. WSGI does not say, but most servers show their socket."""

import contextlib
import select
import sys
from typing import Any

from switchback.node import unpatched


def has_hung_up(environ: dict[str, Any]) -> bool:
    """Ask only before the whole answer is sent, since a client that has it all may leave."""
    with contextlib.suppress(KeyError, ValueError, SystemError):  # uWSGI refuses another thread so.
        if "uwsgi.version" in environ:
            connection = sys.modules["uwsgi"].connection_fd()
        else:
            connection = environ.get("gunicorn.socket") or environ["werkzeug.socket"]
        (poll := unpatched.select.poll()).register(connection, select.POLLRDHUP)
        return bool(poll.poll(0))
    return False
