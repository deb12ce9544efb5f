"""Servers cannot tell a new install from one whose disks are missing, so an empty one waits for `init`.

1. That takes the servers' token, which is in the install's folder. `up` opens the install that it has made.
2. A note in the folder says that the install has never been opened. Only then do people's first tokens work
   on. Otherwise they may have been revoked on the lost disks, so `init` replaces them.
3. New tokens are saved before the servers hear of them, so a lost answer locks nobody out.
"""

from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import msgspec

from switchback.api.credentials import Initialization, Initialized, Role, new_token, token_hash
from switchback.config import ClientConfig, load_config
from switchback.deploy.bundle import read_toml
from switchback.deploy.remote import fetch
from switchback.durable import write_secret
from switchback.errors import UnavailableError

UNINITIALIZED = "uninitialized"
NEVER_OPENED = b"Nobody has opened this install yet.\n"
"""What that note holds. An empty one is from an earlier release, which may have left it behind."""
INIT_PATH = "/peer/init"
_NEW_TOKENS = "new-tokens.toml"


class _Secrets(msgspec.Struct):
    """What this needs of the manifest."""

    server_token: str


def initialize_if_new(folder: Path, config: ClientConfig, timeout_s: float) -> None:
    """Every server is told, so that each admits nodes at once."""
    if not (folder / UNINITIALIZED).exists():
        return
    server_token = read_toml(folder / "install.toml", _Secrets).server_token

    def ask(url: str) -> bool:
        with suppress(UnavailableError):
            fetch(config.tls(), url + INIT_PATH, {}, token=server_token, timeout_s=timeout_s)
            return True
        return False

    with ThreadPoolExecutor() as pool:
        if not any(pool.map(ask, config.api)):
            raise UnavailableError("The servers could not be initialized. Run this again.")
    (folder / UNINITIALIZED).unlink(missing_ok=True)


def initialize(folder: Path, configs: Iterable[Path], ask: Callable[[Initialization], Initialized]) -> bool:
    """Return whether there are new tokens. They are then in those of `configs` that exist."""
    note, saved = folder / UNINITIALIZED, folder / _NEW_TOKENS
    if note.exists() and note.read_bytes() == NEVER_OPENED:
        ask(Initialization())
        with suppress(OSError):  # It may be a copy that cannot be written.
            note.unlink()
        return False
    if not saved.exists():
        write_secret(saved, msgspec.toml.encode({"admin": new_token(), "reader": new_token()}))
    tokens = msgspec.toml.decode(saved.read_bytes(), type=dict[Role, str])
    answer = ask(Initialization({role: token_hash(token) for role, token in tokens.items()}))
    for path in filter(Path.exists, configs) if answer.has_new_tokens else ():
        config = msgspec.structs.replace(
            load_config(path), admin_token=tokens["admin"], reader_token=tokens["reader"]
        )
        write_secret(path, msgspec.toml.encode(config))
    saved.unlink()
    return answer.has_new_tokens
