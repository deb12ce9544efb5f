"""What one server process needs to know. `deploy` writes it, and `python -m switchback.server` reads it."""

import ssl
from pathlib import Path

import msgspec

from switchback import formats
from switchback.config import TLS_CURVE, trusting
from switchback.segments.bucket import Bucket

AWAIT_RESTORE = "await-restore"
"""A file in a server's data folder. A new install that starts with it admits no node until it is restored."""
HALTS_FILE = "halts.json"
"""In `data_dir`."""


class ServerSettings(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    format: int = formats.SERVER_SETTINGS
    name: str
    data_dir: str
    """All that the server stores. It may be emptied, and the server then refills it from the others."""
    bind: str = "127.0.0.1"
    host: str = "127.0.0.1"
    """The address that nodes and other servers use."""
    ingest_port: int
    api_port: int
    worker_ports: tuple[int, ...] = ()
    """For doors, one for each owner that it may start."""
    etcd: tuple[str, ...] = ()
    """Client URLs, the nearest first. With none, this is the only server, and it uses SQLite."""
    etcd_servers: tuple[str, ...] = ()
    """The name of the server that runs each of those members."""
    etcd_zones: tuple[str, ...] = ()
    """And its zone, if the bundles give zones."""
    zone: str = ""
    authority_file: str
    certificate_file: str
    """Serves both ports."""
    key_file: str
    identity_file: str = ""
    """The client certificate for etcd, with its key."""
    server_token: str
    """Shared by the servers, for their calls to each other."""
    first_tokens: dict[str, str] = {}
    """SHA-256 in hex, by role, of the tokens that a new install starts with. Ignored once it has any."""
    install: str = ""
    s3: Bucket | msgspec.UnsetType = msgspec.UNSET
    """Segments go there, in a folder named by `install`, and not to the servers' disks."""
    revision_file: str = ""
    """Where the only server notes its metadata's revision, outside `data_dir`."""
    await_restore: bool = False
    """If the install is new, it admits no node and takes no change until a backup is restored into it."""

    @property
    def data(self) -> Path:
        return Path(self.data_dir)

    @property
    def copies_needed(self) -> int:
        return 2 if self.etcd else 1

    @property
    def metadata_file(self) -> Path:
        """Of a one-server install."""
        return self.data / "metadata.sqlite"

    @property
    def segments_dir(self) -> Path:
        return self.data / "segments"

    def serving_tls(self) -> ssl.SSLContext:
        context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        context.load_cert_chain(self.certificate_file, self.key_file)
        return context

    def calling_tls(self) -> ssl.SSLContext:
        context = trusting(cafile=self.authority_file)
        context.set_ecdh_curve(TLS_CURVE)
        if self.identity_file:
            context.load_cert_chain(self.identity_file)
        return context
