"""Whom etcd and the launcher let in: only the holders of the install's own certificates.

The operator's authority may sign for anybody. But up to 0.6.0, members showed each other its certificates. A
server that starts beside such a member must let it in, or a rolling upgrade would lose the quorum.
"""

import logging
import socket
from concurrent.futures import ThreadPoolExecutor

from switchback.config import TLS_NAME, trusting
from switchback.deploy.bundle import OWN_AUTHORITY, Bundle, Server
from switchback.durable import write_secret

_TIMEOUT_S = 5
log = logging.getLogger(__name__)


def write_admitted(bundle: Bundle) -> None:
    private, _, own = bundle.authority_file.read_text().partition(OWN_AUTHORITY)
    if not own:
        return
    tls, machine = trusting(cadata=own), bundle.machine()
    tls.load_cert_chain(bundle.identity_file)

    def shows_the_operators(member: Server) -> bool:
        try:
            with socket.create_connection((member.host, member.port + 2), _TIMEOUT_S) as connection:
                tls.wrap_socket(connection, server_hostname=TLS_NAME).close()
        except OSError:
            return False
        return True

    with ThreadPoolExecutor() as pool:
        is_upgrading = any(pool.map(shows_the_operators, machine.members))
    if is_upgrading:
        log.warning(
            "a member runs an earlier release, so any certificate of the --trust authority opens etcd here: "
            "restart this server once all are upgraded"
        )
    write_secret(bundle.admitted_file, (private + own if is_upgrading else private).encode())
