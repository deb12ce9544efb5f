"""`client.toml`: how commands and the SDK find the servers and prove who they are."""

import hashlib
import os
import re
import ssl
from collections.abc import Callable, Mapping
from functools import lru_cache
from pathlib import Path

import msgspec

from switchback import formats
from switchback.errors import InputError

CONFIG_VARIABLE = "SWITCHBACK_CONFIG"
TLS_NAME = "switchback"
"""Every server's certificate carries this name, so the private authority is trusted at any address."""
TLS_CURVE = "prime256v1"
"""For the key exchange, as in the certificates. A system's first choice may cost ten times the CPU, and a
failover waits for a thousand handshakes."""


class ClientConfig(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    format: int = formats.CLIENT_CONFIG
    ingest: tuple[str, ...]
    """`host:port` of each server's port for nodes."""
    api: tuple[str, ...]
    """`https://host:port` of each server's HTTP API."""
    authority: str
    """The certificate, as PEM, that signed the servers' certificates. Also see `with_notes`."""
    node_token: str = ""
    reader_token: str = ""
    admin_token: str = ""
    halt_token: str | msgspec.UnsetType = msgspec.UNSET
    """Left out unless it is set, since older releases refuse a file that has it."""

    @property
    def regions_by_address(self) -> dict[str, str]:
        """Empty unless there are several regions."""
        return dict(re.findall(r"^\s*Server: (\S+) in (\S+)", self.authority, re.MULTILINE))

    def tls(self) -> ssl.SSLContext:
        """Connect with this context and `server_hostname=TLS_NAME`."""
        context = trusting(cadata=self.authority)
        context.set_ecdh_curve(TLS_CURVE)
        return context


def trusting(
    purpose: ssl.Purpose = ssl.Purpose.SERVER_AUTH,
    *,
    cafile: str | Path | None = None,
    cadata: str | None = None,
) -> ssl.SSLContext:
    """A context that trusts just those certificates, by the same rules on every Python.

    From 3.13 the default also demands extensions that a plain `openssl req -x509` leaves out, so that one
    machine would refuse the authority that another had accepted.
    """
    context = ssl.create_default_context(purpose, cafile=cafile, cadata=cadata)
    context.verify_flags = ssl.VERIFY_X509_TRUSTED_FIRST | ssl.VERIFY_X509_PARTIAL_CHAIN
    return context


def install_key(authority: str) -> str:
    """Names an install's folders on a client, for the install's whole life.

    It is a hash of the authority until that first changes. From then on a line before the certificates says
    what it was. Readers of PEM skip that line, so it goes wherever the authority is copied.
    """
    named = re.search(r"^\s*Install: ([0-9a-f]{16})\b", authority, re.MULTILINE)
    return named[1] if named else hashlib.sha256("".join(authority.split()).encode()).hexdigest()[:16]


def with_notes(authority: str, key: str, regions: Mapping[str, str]) -> str:
    """Each address's region goes before the certificates too, since 0.7.0 refuses a file with a new key."""
    key = key or install_key(authority)
    if len(set(regions.values())) > 1:
        authority = "".join(f"Server: {address} in {its}\n" for address, its in regions.items()) + authority
    return authority if key == install_key(authority) else f"Install: {key}\n{authority}"


@lru_cache(maxsize=8)
def _parse(text: str) -> ClientConfig:
    """Cached, since this is half the cost of `connect` in a process with many nodes."""
    config = msgspec.toml.decode(text, type=ClientConfig)
    config.tls()
    return config


def token_reader(path: str | os.PathLike[str] | None = None) -> Callable[[], str]:
    """Gives the node token that the file has when it is called, or "" if the file cannot be used."""
    path = os.path.abspath(path or os.environ.get(CONFIG_VARIABLE, ""))

    def read() -> str:
        try:
            return load_config(path).node_token
        except InputError:
            return ""

    return read


def load_config(path: str | os.PathLike[str] | None = None) -> ClientConfig:
    """Read `path`, or else the file that `SWITCHBACK_CONFIG` names."""
    path = path or os.environ.get(CONFIG_VARIABLE)
    if not path:
        raise InputError(f"{CONFIG_VARIABLE} is not set. Point it at the client.toml that `up` wrote.")
    try:
        config = _parse(Path(path).read_text("utf-8-sig"))
    except (OSError, ValueError, msgspec.DecodeError) as error:
        cause = error.strerror if isinstance(error, OSError) else error
        raise InputError(
            f"Cannot use {path} as the client configuration: {cause}. Name the client.toml that `up` or "
            "`bundle` wrote, or a file from `credentials issue`."
        ) from error
    if config.format != 1:
        raise InputError(f"{path} has format {config.format}, which needs a newer release of Switchback.")
    return config
