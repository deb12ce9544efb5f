"""The tokens of people who have signed in through OpenID Connect.

1. Rights belong to groups. A group's credential is stored like any other, but no token works for it.
2. A person's token names them and their groups' credentials, and is signed with a key that only servers have.
   So it is stored nowhere, and works on every server, with no quorum and no provider.
3. It ends after LASTS_S, and loses a group's rights as soon as that credential is revoked.
4. Each role keeps to its own clusters. To read, any role will do, and to stop, `halt` or `admin`.
"""

import base64
import hmac

import msgspec

from switchback.api.credentials import Role
from switchback.server.catalog.credentials import Access, Credential

LASTS_S = 12 * 3600
MAX_GROUPS = 200
"""In one token, which must fit a header."""
PERSON_PREFIX = "sws_"
_ENOUGH: dict[Role, tuple[Role, ...]] = {
    "reader": ("reader", "halt", "admin"),
    "halt": ("halt", "admin"),
    "admin": ("admin",),
}


class _Claims(msgspec.Struct, frozen=True):
    name: str
    credentials: list[str]
    ends_s: int


class _Acting(Credential, frozen=True, kw_only=True):
    """The history keeps an `id`, and shows one that it does not know as it is."""

    @property
    def id(self) -> str:
        return f"{self.label} (signed in)"

    @property
    def name(self) -> str:
        return self.id


class Person(msgspec.Struct, frozen=True):
    name: str
    groups: list[Credential]

    def acting_as(self, role: Role) -> Credential | None:
        """On all the clusters where a group gives them that much."""
        enough = (each for each in self.groups if each.role in _ENOUGH[role])
        patterns = tuple(sorted({pattern for each in enough for pattern in each.scope.patterns}))
        return _Acting(sha256="", role=role, clusters=patterns, label=self.name) if patterns else None


class People:
    def __init__(self, access: Access, server_token: str) -> None:
        self._access = access
        self._key = hmac.digest(server_token.encode(), b"people who have signed in", "sha256")

    def token_for(self, name: str, groups: set[str], now_s: float) -> str | None:
        """None if no group of theirs has a credential."""
        lasting = (each for each in self._access.credentials.values() if each.group and each.lasting)
        if not (ids := [each.id for each in lasting if each.group in groups][:MAX_GROUPS]):
            return None
        claims = msgspec.json.encode(_Claims(name, ids, int(now_s) + LASTS_S))
        signed = PERSON_PREFIX + base64.urlsafe_b64encode(claims).decode()
        return f"{signed}.{self._signature(signed)}"

    def identify(self, token: str, now_s: float) -> Person | None:
        signed, _, signature = token.rpartition(".")
        if not (token.isascii() and signed and hmac.compare_digest(signature, self._signature(signed))):
            return None
        claims = msgspec.json.decode(
            base64.urlsafe_b64decode(signed.removeprefix(PERSON_PREFIX)), type=_Claims
        )
        groups = [
            one for id in claims.credentials if (one := self._access.credentials.get(id)) and one.lasting
        ]
        return Person(claims.name, groups) if groups and now_s < claims.ends_s else None

    def _signature(self, signed: str) -> str:
        return hmac.digest(self._key, signed.encode(), "sha256").hex()
