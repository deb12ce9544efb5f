"""Servers cannot tell a new install from one whose disks are missing, so an empty one waits for `init`.

1. That takes the servers' token, which is in the install's folder. `up` opens the install that it has made.
2. A note in the folder says that the install has never been opened. Only then do people's first tokens work
   on. Otherwise they may have been revoked on the lost disks, so `init` replaces them.
3. New tokens are saved before the servers hear of them, so a lost answer locks nobody out.
4. Running nodes come back with the first node token. So that is replaced only if the folder shows that it was
   rotated or revoked: by a note of the command, or by another token in a client's configuration.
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
_NODE_TOKEN_ENDED = "first-node-token-ended"


class _Secrets(msgspec.Struct):
    """What this needs of the manifest."""

    server_token: str
    first_tokens: dict[str, str]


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


def note_ended(folder: Path, credential_id: str) -> None:
    """Given the folder of the client's configuration, which may be no install's."""
    if (folder / "install.toml").exists() and token_hash(_first_node_token(folder)).startswith(credential_id):
        write_secret(
            folder / _NODE_TOKEN_ENDED, b"If the install starts empty, `init` replaces that token.\n"
        )


def _first_node_token(folder: Path) -> str:
    return read_toml(folder / "install.toml", _Secrets).first_tokens["node"]


def initialize(
    folder: Path, configs: Iterable[Path], ask: Callable[[Initialization], Initialized]
) -> list[Role]:
    """Return the roles that have new tokens. Those are then in each of `configs` that exists."""
    note, saved = folder / UNINITIALIZED, folder / _NEW_TOKENS
    if note.exists() and note.read_bytes() == NEVER_OPENED:
        ask(Initialization())
        with suppress(OSError):  # It may be a copy that cannot be written.
            note.unlink()
        return []
    paths = list(filter(Path.exists, configs))
    if not saved.exists():
        others = {load_config(path).node_token for path in paths} - {"", _first_node_token(folder)}
        roles = ["admin", "reader", *["node"] * bool(others or (folder / _NODE_TOKEN_ENDED).exists())]
        write_secret(saved, msgspec.toml.encode({role: new_token() for role in roles}))
    tokens = msgspec.toml.decode(saved.read_bytes(), type=dict[Role, str])
    answer = ask(Initialization({role: token_hash(token) for role, token in tokens.items()}))
    for path in paths if answer.has_new_tokens else ():
        config = msgspec.structs.replace(
            load_config(path), **{f"{role}_token": tokens[role] for role in tokens}
        )
        write_secret(path, msgspec.toml.encode(config))
    saved.unlink()
    return list(tokens) if answer.has_new_tokens else []
