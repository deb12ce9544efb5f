"""A bundle: the folder of settings and certificates that one server starts from. It stores no data."""

import hashlib
import os
import ssl
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

import msgspec

from switchback import formats
from switchback.config import trusting
from switchback.durable import write_secret
from switchback.errors import InputError
from switchback.segments.bucket import Bucket
from switchback.segments.layout import region_of
from switchback.server.settings import AWAIT_RESTORE, ServerSettings
from switchback.wire.addresses import address_of

HAD_DATA = "had-data"
"""A file in a bundle whose server has held the install's metadata. It holds the only server's data folder, or
an etcd member's `commit_note`."""
OWN_AUTHORITY = "The operator's own:\n"
"""A line in a bundle's `authority.pem`, after the install's authorities. Readers of PEM skip it."""
FIXED_PORTS = 5
PORTS_PER_SERVER = 20
"""Those after the fixed ones are for workers."""
Stored = TypeVar("Stored", bound=msgspec.Struct)


class Server(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    name: str
    host: str
    port: int
    """The first of twenty in a row: ingest, API, launcher, etcd's clients, etcd's peers, then workers."""
    etcd: bool = False
    """Whether it runs an etcd member."""
    zone: str | msgspec.UnsetType = msgspec.UNSET
    """ZONE or REGION/ZONE."""

    @property
    def api_url(self) -> str:
        return f"https://{address_of(self.host, self.port + 1)}"

    @property
    def launcher_url(self) -> str:
        return f"https://{address_of(self.host, self.port + 2)}"

    @property
    def etcd_url(self) -> str:
        return f"https://{address_of(self.host, self.port + 3)}"

    @property
    def etcd_peer_url(self) -> str:
        return f"https://{address_of(self.host, self.port + 4)}"


class Machine(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """`machine.toml`."""

    format: int = formats.BUNDLE
    install: str
    server_token: str
    first_tokens: dict[str, str]
    server: Server
    members: tuple[Server, ...]
    """The servers that run etcd. None do in a one-server install."""
    s3: Bucket | msgspec.UnsetType = msgspec.UNSET


@dataclass(frozen=True)
class Bundle:
    folder: Path

    @property
    def machine_file(self) -> Path:
        return self.folder / "machine.toml"

    @property
    def authority_file(self) -> Path:
        return self.folder / "authority.pem"

    @property
    def admitted_file(self) -> Path:
        """Whom etcd and the launcher let in: only the install's own. The operator's may sign for anybody."""
        return (
            self.folder / "admitted.pem"
            if OWN_AUTHORITY in self.authority_file.read_text()
            else self.authority_file
        )

    def write_admitted(self) -> None:
        private, _, own = self.authority_file.read_text().partition(OWN_AUTHORITY)
        if own:
            write_secret(self.admitted_file, private.encode())

    @property
    def identity_file(self) -> Path:
        """The server's key and certificate, in one file so that they change together."""
        return self.folder / "identity.pem"

    @property
    def own_files(self) -> tuple[Path, Path]:
        """The operator's own certificate and key, which `work_dir` may link here."""
        return self.folder / "own-certificate.pem", self.folder / "own-key.pem"

    @property
    def shown_files(self) -> tuple[Path, Path]:
        """The certificate that the server shows to nodes and users, and its key."""
        return self.own_files if self.own_files[0].is_symlink() else (self.identity_file, self.identity_file)

    @property
    def settings_file(self) -> Path:
        return self.folder / "settings.toml"

    @property
    def had_data_file(self) -> Path:
        """A folder of links may not outlast a reboot. So it is in the bundle itself, if it can be."""
        source = self.machine_file.readlink().parent if self.machine_file.is_symlink() else self.folder
        return (source if os.access(source, os.W_OK) else self.folder) / HAD_DATA

    @property
    def revision_file(self) -> Path:
        """Notes how far the only server's metadata has come."""
        return self.had_data_file.with_name("had-revision")

    @property
    def log_file(self) -> Path:
        return self.folder / "log"

    def machine(self) -> Machine:
        return read_toml(self.machine_file, Machine)

    def fingerprint(self) -> str:
        """Changes when the server must restart to follow its bundle."""
        files = (self.machine_file, self.authority_file, self.identity_file)
        return hashlib.sha256(b"".join(file.read_bytes() for file in files)).hexdigest()

    def tls(self, purpose: ssl.Purpose = ssl.Purpose.SERVER_AUTH) -> ssl.SSLContext:
        """Each side must show a server's certificate."""
        is_calling = purpose is ssl.Purpose.SERVER_AUTH
        try:
            context = trusting(purpose, cafile=self.authority_file if is_calling else self.admitted_file)
            context.load_cert_chain(self.identity_file)
        except OSError as error:
            raise InputError(f"Cannot use the certificates in {self.folder}: {error}") from error
        context.verify_mode = ssl.CERT_REQUIRED
        return context

    def settings(self, data: Path, bind: str, zone: str = "") -> ServerSettings:
        """`zone` is what the machine says of itself, which goes before the bundle. A pod's label names no
        region, so such a zone is in the bundle's."""
        machine = self.machine()
        me = machine.server
        zone = zone or me.zone or ""
        if (region := region_of(zone) or region_of(me.zone or "")) != region_of(zone):
            zone = f"{region}/{zone}"
        members = sorted(
            machine.members, key=lambda member: (member != me, region_of(member.zone or "") != region)
        )
        return ServerSettings(
            name=me.name,
            data_dir=str(data),
            bind=bind,
            host=me.host,
            ingest_port=me.port,
            api_port=me.port + 1,
            worker_ports=tuple(range(me.port + FIXED_PORTS, me.port + PORTS_PER_SERVER)),
            etcd=tuple(member.etcd_url for member in members),
            etcd_servers=tuple(member.name for member in members),
            etcd_zones=tuple(member.zone for member in members if member.zone),
            zone=zone,
            authority_file=str(self.authority_file),
            certificate_file=str(self.shown_files[0]),
            key_file=str(self.shown_files[1]),
            identity_file=str(self.identity_file),
            server_token=machine.server_token,
            first_tokens=machine.first_tokens,
            install=machine.install,
            s3=machine.s3,
            revision_file=str(self.revision_file),
            await_restore=(data.parent / AWAIT_RESTORE).exists(),
        )


def read_toml(path: Path, shape: type[Stored]) -> Stored:
    try:
        fields = msgspec.toml.decode(path.read_text("utf-8-sig"))
        if fields.get("format") != 1:
            raise ValueError("its format is not 1, the only one that this release knows")
        return msgspec.convert(fields, shape)
    except (OSError, ValueError, msgspec.DecodeError) as error:
        raise InputError(f"Cannot use {path}: {error}") from error
