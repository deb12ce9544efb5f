"""The JSON of `credentials`, and the tokens that a client makes for itself."""

import secrets
from typing import Annotated, Literal

import msgspec

from switchback.clock import SECOND_US
from switchback.wire.caller_keys import token_hash as token_hash

ID_DIGITS = 12
DEFAULT_GRACE_US = 86_400 * SECOND_US

Role = Literal["node", "reader", "halt", "admin"]
State = Literal["active", "expiring", "expired", "revoked"]
TokenHash = Annotated[str, msgspec.Meta(pattern=r"\A[0-9a-f]{64}\Z")]


def new_token() -> str:
    return "swb_" + secrets.token_urlsafe(32)


class CredentialView(msgspec.Struct, frozen=True):
    """What the API shows of a credential."""

    id: str
    role: Role
    state: State
    clusters: tuple[str, ...]
    label: str
    created_us: int
    expires_us: int | None


class Initialization(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    new_tokens: dict[Role, TokenHash] = {}
    """In place of the first ones of these roles."""


class Initialized(msgspec.Struct, frozen=True):
    has_new_tokens: bool
