"""Credentials: who may send measurements, read results, halt, or change things.

A token is 256 random bits, made by whoever asks for it. Servers store only its SHA-256, which needs no salt
or stretching at that strength. A revoked credential stays on record, so that neither a retried request nor
a server's first tokens can bring it back.
"""

import secrets
from collections.abc import Callable, Iterable, Mapping, Sequence
from functools import cached_property

import msgspec

from switchback import formats
from switchback.api.credentials import (
    DEFAULT_GRACE_US,
    ID_DIGITS,
    CredentialView,
    Role,
    State,
    TokenHash,
    token_hash,
)
from switchback.clock import SECOND_US, Interval
from switchback.errors import FormatError, InputError, NotFoundError
from switchback.server.catalog.endings import sketch_of
from switchback.server.catalog.scope import WHOLE, Scope
from switchback.wire.caller_keys import caller_key
from switchback.wire.messages import Hello

FORMAT = formats.CREDENTIAL
TEAM_FORMAT = formats.TEAM_CREDENTIAL
"""Of a person's credential that has clusters. An earlier release refuses it, so cannot ignore them."""
MAX_CREDENTIALS = 1000
"""That work at one time."""
MAX_GRACE_US = 90 * DEFAULT_GRACE_US
DENIAL_KEPT_US = 30 * SECOND_US
"""A node that is denied calls again within seconds."""
_MAX_DENIALS = 4096


class Credential(msgspec.Struct, frozen=True, kw_only=True, dict=True):
    format: int = FORMAT
    sha256: TokenHash
    role: Role
    clusters: tuple[str, ...] = ()
    """Patterns. A node's has at least one, and any other covers the whole install if it has none."""
    label: str = ""
    created_us: int = 0
    expires_us: int | None = None
    """Set when it is rotated."""
    revoked: bool = False

    @property
    def id(self) -> str:
        return self.sha256[:ID_DIGITS]

    @cached_property
    def scope(self) -> Scope:
        return Scope(self.clusters) if self.clusters else WHOLE

    @property
    def runs_install(self) -> bool:
        return self.role == "admin" and self.scope.is_whole

    @property
    def lasting(self) -> bool:
        return not self.revoked and self.expires_us is None

    @property
    def name(self) -> str:
        """For people. Labels need not differ, so it has the id too."""
        return " ".join(filter(None, (self.label, f"({self.role} {self.id})")))

    def works(self, now: Interval | None) -> bool:
        if self.revoked or self.expires_us is None:
            return not self.revoked
        return now is not None and now.high_us < self.expires_us

    def is_for_nodes_of(self, cluster: str) -> bool:
        return self.role == "node" and self.scope.covers(cluster)

    def view(self, now: Interval | None) -> CredentialView:
        state: State = "active" if self.lasting else "expiring"
        if not self.works(now):
            state = "revoked" if self.revoked else "expired"
        return CredentialView(
            self.id, self.role, state, self.clusters, self.label, self.created_us, self.expires_us
        )


class Denial(msgspec.Struct, frozen=True):
    """A stream that was lately refused, though its token is or was a credential of this install."""

    cluster: str
    stream: str
    node: str
    credential: str
    """Its id."""
    at_us: int
    times: int


def describe(changed: Sequence[Credential]) -> str:
    """What was done, given what `issue`, `rotate` or `revoke` returned."""
    match changed:
        case [new, old]:
            return f"replaced {old.name} with {new.id}"
        case _:
            return ", ".join(f"{'revoked' if one.revoked else 'issued'} {one.name}" for one in changed)


def decode_credential(data: bytes) -> Credential:
    try:
        credential = msgspec.json.decode(data, type=Credential)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise FormatError(f"it cannot be read: {error}") from error
    if credential.format not in (FORMAT, TEAM_FORMAT):
        raise FormatError(f"it has format {credential.format}, which needs a newer release")
    return credential


def first_credentials(first_tokens: Mapping[str, str], now_us: int) -> list[Credential]:
    """From `ServerSettings.first_tokens`. The first node credential works for every cluster."""
    try:
        return [
            msgspec.convert(
                {
                    "sha256": sha256,
                    "role": role,
                    "clusters": ["*"] if role == "node" else [],
                    "label": "first",
                    "created_us": now_us,
                },
                Credential,
            )
            for role, sha256 in first_tokens.items()
        ]
    except msgspec.ValidationError as error:
        raise InputError(
            f"`first_tokens` must map node, reader and admin to SHA-256 in hex: {error}"
        ) from error


def issued_by_init(tokens: Mapping[Role, str], now_us: int) -> list[Credential]:
    return [
        Credential(
            sha256=sha256, role=role, clusters=("*",) * (role == "node"), label="init", created_us=now_us
        )
        for role, sha256 in tokens.items()
    ]


class Access:
    """The credentials as of the catalog's last read. A change only returns what to store."""

    def __init__(self, now: Callable[[], Interval | None]) -> None:
        self._now = now
        self.credentials: dict[str, Credential] = {}
        """By id."""
        self.sketch = 0
        """Of those that have ended: see `endings`."""
        self.admits_nodes = True
        self._denials: dict[str, Denial] = {}
        """By stream, oldest first."""
        self._callers: dict[str, list[tuple[Credential, bytes]]] = {}
        """By cluster."""

    def load(self, credentials: Iterable[Credential]) -> None:
        if (loaded := {credential.id: credential for credential in credentials}) != self.credentials:
            self._callers, self.sketch = {}, sketch_of(loaded.values())
        self.credentials = loaded

    def caller_keys(self, cluster: str) -> tuple[bytes, ...]:
        """For a grant. A node has that of its own credential already."""
        if cluster not in self._callers:
            its = (each for each in self.credentials.values() if each.is_for_nodes_of(cluster))
            self._callers[cluster] = [
                (each, caller_key(cluster, each.sha256)) for each in its if not each.revoked
            ]
        if len(callers := self._callers[cluster]) < 2:
            return ()
        now = self._now()
        return tuple(key for each, key in callers if each.works(now))

    def identify(self, token: str) -> Credential | None:
        """The credential of a token that works now."""
        sha256 = token_hash(token)
        credential = self.credentials.get(sha256[:ID_DIGITS])
        if credential and secrets.compare_digest(credential.sha256, sha256) and credential.works(self._now()):
            return credential
        return None

    def admit(self, token: str, cluster: str) -> bool:
        """Whether a node may use this cluster. Ask again while it is connected: credentials end."""
        credential = self.identify(token)
        return self.admits_nodes and credential is not None and credential.is_for_nodes_of(cluster)

    def note_denied(self, hello: Hello) -> None:
        """A stranger's token leaves no trace, or anyone could write in `status`."""
        sha256, now = token_hash(hello.token), self._now()
        credential = self.credentials.get(sha256[:ID_DIGITS])
        if now and self.admits_nodes and credential and secrets.compare_digest(credential.sha256, sha256):
            last = self._denials.pop(hello.stream, None)
            times = last.times + 1 if last and now.low_us - last.at_us < DENIAL_KEPT_US else 1
            self._denials[hello.stream] = Denial(
                hello.cluster, hello.stream, hello.node, credential.id, now.low_us, times
            )
            if len(self._denials) > _MAX_DENIALS:
                del self._denials[next(iter(self._denials))]

    def denials(self) -> list[Denial]:
        now = self._now()
        return [each for each in self._denials.values() if now and now.low_us - each.at_us < DENIAL_KEPT_US]

    def find(self, credential_id: str) -> Credential:
        if credential_id not in self.credentials:
            raise NotFoundError(
                f"No credential has the id {credential_id[:40]!r}. `switchback credentials list` shows them."
            )
        return self.credentials[credential_id]

    def issue(self, new: Credential) -> list[Credential]:
        if old := self.credentials.get(new.id):
            if not old.lasting or msgspec.structs.replace(new, created_us=old.created_us) != old:
                raise InputError("That token already belongs to a credential. Make a new one.")
            return []
        now = self._now()
        if sum(credential.works(now) for credential in self.credentials.values()) >= MAX_CREDENTIALS:
            raise InputError(
                f"There are {MAX_CREDENTIALS} credentials, which is the limit. Revoke one first."
            )
        return [new]

    def rotate(self, credential_id: str, sha256: str, now_us: int, grace_us: int) -> list[Credential]:
        """A new token with the same rights. The old one works for `grace_us` more."""
        old = self.find(credential_id)
        new = msgspec.structs.replace(old, sha256=sha256, created_us=now_us, expires_us=None, revoked=False)
        if not self.issue(new):
            if old.lasting:
                raise InputError("That token already belongs to a credential. Make a new one.")
            return []
        if not old.lasting:
            raise InputError(f"{old.id} was already rotated or revoked. Issue a new credential instead.")
        return [new, msgspec.structs.replace(old, expires_us=now_us + grace_us, revoked=grace_us == 0)]

    def replace_first(self, tokens: Mapping[Role, str], now_us: int) -> list[Credential]:
        """Of an empty install, which has only those."""
        first = (each for each in self.credentials.values() if each.role in tokens)
        return [
            *(msgspec.structs.replace(each, revoked=True) for each in first),
            *issued_by_init(tokens, now_us),
        ]

    @property
    def lacks_admin(self) -> bool:
        """A rollback can end the last one, whose successor only the lost history had."""
        return not any(each.runs_install and each.lasting for each in self.credentials.values())

    def revoke(self, credential_id: str) -> list[Credential]:
        old = self.find(credential_id)
        if old.revoked:
            return []
        others = (other for other in self.credentials.values() if other is not old)
        if old.runs_install and not any(other.runs_install and other.lasting for other in others):
            raise InputError(
                f"{old.id} is the last admin credential for every cluster, and without one no credential "
                "could be issued again. Rotate it, or issue another first."
            )
        return [msgspec.structs.replace(old, revoked=True)]
