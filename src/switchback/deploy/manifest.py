"""`install.toml`: an install's servers and secrets. Bundles and `client.toml` are derived from it."""

import secrets
from collections.abc import Collection, Sequence
from pathlib import Path
from typing import Self

import msgspec
from msgspec.structs import replace

from switchback.api.credentials import new_token, token_hash
from switchback.config import ClientConfig, install_key, load_config, with_notes
from switchback.deploy.bundle import OWN_AUTHORITY, Bundle, Machine, Server
from switchback.deploy.certificates import Identity, issue, new_authority
from switchback.deploy.initializing import NEVER_OPENED, UNINITIALIZED
from switchback.deploy.zones import check_zones, seated
from switchback.durable import make_folder, write_secret
from switchback.errors import InputError
from switchback.segments.bucket import Bucket
from switchback.segments.layout import region_of
from switchback.wire.addresses import address_of

MAX_SERVERS = 64


class Manifest(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    format: int
    id: str
    local: bool
    """Whether `up` runs the servers on this machine. Otherwise their bundles are copied to others."""
    server_token: str
    first_tokens: dict[str, str]
    authority: Identity
    next_authority: Identity | None = None
    old_authority: str | None = None
    """These two are trusted as well, before and after the middle step of a rotation."""
    unfinished_step: int = 0
    """Of a rotation, from when it is saved until the servers here have followed it."""
    own_authority: str = ""
    """The operator's, which signs the certificates that they give to servers."""
    install_key: str = ""
    """What clients call the install, once its trusted authorities have changed."""
    removed: tuple[str, ...] = ()
    """Names that may not be used again."""
    servers: tuple[Server, ...] = ()
    identities: dict[str, Identity] = {}
    s3: Bucket | None = None

    @classmethod
    def new(cls, *, local: bool) -> Self:
        return cls(
            format=1,
            id=secrets.token_hex(8),
            local=local,
            server_token=secrets.token_hex(32),
            first_tokens={role: new_token() for role in ("node", "reader", "admin")},
            authority=new_authority(),
        )

    @property
    def members(self) -> tuple[Server, ...]:
        return tuple(server for server in self.servers if server.etcd)

    @property
    def private_authority(self) -> str:
        upcoming = self.next_authority.certificate if self.next_authority else ""
        return self.authority.certificate + upcoming + (self.old_authority or "")

    @property
    def trusted(self) -> str:
        return self.private_authority + self.own_authority

    def with_key_fixed(self) -> Self:
        """Call it before any change to what is trusted, so that clients still find their spools."""
        return replace(self, install_key=self.install_key or install_key(self.trusted))

    def server(self, name: str) -> Server:
        for server in self.servers:
            if server.name == name:
                return server
        raise InputError(f"No server is named {name!r}. There are {', '.join(self.identities)}.")

    def with_bucket(self, bucket: Bucket | None) -> Self:
        """Try the bucket first. Once there are servers, its keys may change, but not its URL."""
        if bucket is None:
            return self
        if self.servers and (self.s3 is None or self.s3.url != bucket.url):
            raise InputError(
                f"This install keeps its segments {f'in {self.s3.url}' if self.s3 else 'on its disks'}, "
                "and that cannot change. Leave out --s3, or make a new install."
            )
        from switchback.segments.s3 import check_bucket  # needs the `s3` extra

        check_bucket(bucket, self.id)
        return replace(self, s3=bucket)

    def with_servers(self, servers: Sequence[Server], down: Collection[str] = ()) -> Self:
        """It deals etcd's seats, and gives no new one to a server that is `down`."""
        check_count(len(servers))
        check_zones(servers)
        if len(self.servers) == 1 and len(servers) > 1:
            raise InputError("A one-server install uses SQLite and cannot grow. Make a new install instead.")
        if reused := [server.name for server in servers if server.name in self.removed]:
            raise InputError(f"A server named {reused[0]} was removed. Give the new one another name.")
        etcd_members = seated(servers, down)
        return replace(
            self,
            servers=tuple(replace(server, etcd=server in etcd_members) for server in servers),
            identities={
                server.name: self.identities.get(server.name) or issue(self.authority, server.host)
                for server in servers
            },
        )

    def save(self, folder: Path) -> None:
        """Write the manifest, then all that follows from it. Saving again repairs a lost bundle."""
        if not (folder / "install.toml").exists():
            write_secret(folder / UNINITIALIZED, NEVER_OPENED)
        write_secret(folder / "install.toml", msgspec.toml.encode(self))
        for server in self.servers:
            self._save_bundle(Bundle(folder / "servers" / server.name), server)
        self._save_client(folder / "client.toml")

    def _save_bundle(self, bundle: Bundle, server: Server) -> None:
        machine = Machine(
            install=self.id,
            server_token=self.server_token,
            first_tokens={role: token_hash(token) for role, token in self.first_tokens.items()},
            server=server,
            members=self.members,
            s3=self.s3 or msgspec.UNSET,
        )
        identity = self.identities[server.name]
        make_folder(bundle.folder)
        own = self.own_authority and OWN_AUTHORITY + self.own_authority
        write_secret(bundle.authority_file, (self.private_authority + own).encode())
        write_secret(bundle.identity_file, (identity.certificate + identity.key).encode())
        write_secret(bundle.machine_file, msgspec.toml.encode(machine))

    def _save_client(self, path: Path) -> None:
        """Tokens that are already in the file stay, since the user may have rotated them."""
        regions = {address_of(each.host, each.port): region_of(each.zone or "") for each in self.servers}
        config = ClientConfig(
            ingest=tuple(regions),
            api=tuple(server.api_url for server in self.servers),
            authority=with_notes(self.trusted, self.install_key, regions),
            **{f"{role}_token": token for role, token in self.first_tokens.items()},  # type: ignore[arg-type]
        )
        if path.exists():
            config = replace(
                load_config(path), ingest=config.ingest, api=config.api, authority=config.authority
            )
        write_secret(path, msgspec.toml.encode(config))


def check_count(servers: int) -> None:
    if servers != 1 and not 3 <= servers <= MAX_SERVERS:
        raise InputError(
            f"An install has 1 server, or from 3 to {MAX_SERVERS}, not {servers}. "
            "It takes three to outlast the loss of one."
        )
