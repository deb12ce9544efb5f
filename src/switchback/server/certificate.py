"""When the certificate that a server shows expires. After that no node can call it, but it goes on serving.

To stop would let a clock that is ahead keep everybody from halting. So it only says that it takes no nodes,
and while no server does, no node's silence counts.
"""

from pathlib import Path

from switchback.schedule.durations import instant_us
from switchback.server.settings import ServerSettings


def certificate_ends_us(settings: ServerSettings) -> int | None:
    """None for the install's own, which never expires. A server restarts when its certificate is renewed."""
    if settings.identity_file in ("", settings.certificate_file):
        return None
    from cryptography.x509 import load_pem_x509_certificates  # slow to import

    chain = load_pem_x509_certificates(Path(settings.certificate_file).read_bytes())
    return min(instant_us(each.not_valid_after_utc) for each in chain)
