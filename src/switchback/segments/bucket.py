"""Where an install keeps its segments, if not on its servers' disks. No I/O but for one certificate file."""

import re
from collections.abc import Mapping
from pathlib import Path
from urllib.parse import urlsplit

import msgspec

from switchback.errors import InputError

_URL = re.compile(
    r"(?P<endpoint>(?P<scheme>https?)://(?P<host>[A-Za-z0-9.-]{1,253}|\[[0-9a-fA-F:.]{2,45}\])(?::[0-9]{1,5})?)"
    r"/(?P<name>[a-z0-9][a-z0-9.-]{1,61}[a-z0-9])(?P<prefix>(?:/[A-Za-z0-9_][A-Za-z0-9_.-]{0,63}){0,8})/?"
)
_AMAZON = re.compile(
    r"(?:.+\.)?s3(?:-fips)?(?:\.dualstack)?[.-](?P<region>[a-z]{2}(?:-[a-z]+)+-[0-9]+)"
    r"(?:\.vpce)?\.amazonaws\.com(?:\.cn)?\.?"
)
_LOOPBACK = ("127.0.0.1", "[::1]", "localhost")
_KEYS = ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY")


class Bucket(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    endpoint: str
    name: str
    prefix: str
    """Empty, or folders with a slash before each."""
    region: str
    access_key_id: str
    secret_access_key: str
    authority: str = ""
    """Certificates in PEM, to trust beside the system's."""

    @property
    def url(self) -> str:
        return f"{self.endpoint}/{self.name}{self.prefix}"

    @property
    def is_known_to_sync(self) -> bool:
        """Amazon documents that it acknowledges only what is stored durably."""
        return bool(_AMAZON.fullmatch(urlsplit(self.endpoint).hostname or ""))

    def __repr__(self) -> str:
        return f"Bucket({self.url})"


def parse_bucket(url: str, environment: Mapping[str, str]) -> Bucket:
    match = _URL.fullmatch(url)
    if not match:  # The URL is not repeated, since it may hold a key.
        raise InputError(
            "--s3 takes https://HOST[:PORT]/BUCKET[/PREFIX], such as "
            "https://s3.eu-west-1.amazonaws.com/fares/switchback. Keys go in " + " and ".join(_KEYS) + "."
        )
    if match["scheme"] == "http" and match["host"] not in _LOOPBACK:
        raise InputError(f"{url} would send measurements unencrypted. Use https, or a store on loopback.")
    key_id, secret = (environment.get(name, "").strip() for name in _KEYS)
    amazon = _AMAZON.fullmatch(match["host"].lower())
    region = environment.get("AWS_REGION") or (amazon["region"] if amazon else "us-east-1")
    if not all(re.fullmatch(r"[!-~]+", text) for text in (key_id, secret, region)):
        raise InputError(f"--s3 needs {' and '.join(_KEYS)}. They and AWS_REGION are ASCII, with no spaces.")
    if environment.get("AWS_SESSION_TOKEN"):
        raise InputError("AWS_SESSION_TOKEN is set, so these keys expire. Give the servers keys that do not.")
    try:
        file = environment.get("AWS_CA_BUNDLE")
        authority = Path(file).read_text("utf-8-sig") if file else ""
    except (OSError, ValueError) as error:
        raise InputError(f"Cannot read the certificates that AWS_CA_BUNDLE names: {error}") from error
    return Bucket(
        endpoint=match["endpoint"],
        name=match["name"],
        prefix=match["prefix"],
        region=region,
        access_key_id=key_id,
        secret_access_key=secret,
        authority=authority,
    )
