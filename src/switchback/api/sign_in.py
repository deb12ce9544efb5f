"""The JSON of signing in through OpenID Connect."""

from typing import Annotated

import msgspec

_Text = Annotated[str, msgspec.Meta(min_length=1, max_length=2000)]
_Verifier = Annotated[str, msgspec.Meta(pattern=r"\A[A-Za-z0-9_-]{43,128}\Z")]


class Provider(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    issuer: _Text
    client_id: _Text
    client_secret: Annotated[str, msgspec.Meta(max_length=2000)] = ""
    """Empty for a public client. No answer has it."""
    groups_claim: _Text = "groups"


class ProviderSetting(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    provider: Provider | None


class Offer(msgspec.Struct, frozen=True):
    has_provider: bool


class Start(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    redirect_uri: _Text
    """The page's address, as the browser has it. The provider takes only those that are registered."""


class Started(msgspec.Struct, frozen=True):
    url: str
    state: str
    verifier: str
    """The tab keeps it and `state`, so no server need remember anything."""


class Finish(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    redirect_uri: _Text
    code: Annotated[str, msgspec.Meta(min_length=1, max_length=8000)]
    verifier: _Verifier


class SignedIn(msgspec.Struct, frozen=True):
    token: str
