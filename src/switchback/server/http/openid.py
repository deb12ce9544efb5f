"""The two halves of OpenID Connect's code flow, by Authlib. They block, so run them in a thread.

The nonce is a hash of the PKCE verifier. So whoever finishes must hold the secret of the tab that began, even
with a provider that ignores PKCE.
"""

import contextlib
import hashlib
import secrets
from collections.abc import Iterator
from typing import Any, NamedTuple

import requests
from authlib.common.errors import AuthlibBaseError
from authlib.integrations.base_client import BaseApp, FrameworkIntegration, OAuth2Mixin, OpenIDMixin
from authlib.integrations.requests_client import OAuth2Session
from joserfc.errors import JoseError

from switchback.api.sign_in import Finish, Provider, Started
from switchback.errors import InputError, UnavailableError

TIMEOUT_S = 5
_NAME_CHARACTERS = 128


class Identity(NamedTuple):
    name: str
    groups: set[str]


class _Client(OAuth2Mixin[Any], OpenIDMixin, BaseApp[Any]):
    client_cls = OAuth2Session


def start(provider: Provider, redirect_uri: str) -> Started:
    with _calling(provider) as client:
        offered = client.load_server_metadata().get("scopes_supported") or ("email", "profile")
        scopes = ["openid", *(each for each in ("email", "profile", "groups") if each in offered)]
        verifier = secrets.token_urlsafe(48)
        made = client.create_authorization_url(
            redirect_uri, scope=" ".join(scopes), code_verifier=verifier, nonce=_nonce(verifier)
        )
        return Started(made["url"], made["state"], verifier)


def finish(provider: Provider, asked: Finish) -> Identity:
    with _calling(provider) as client:
        token = client.fetch_access_token(asked.redirect_uri, code=asked.code, code_verifier=asked.verifier)
        if (claims := client.parse_id_token(token, _nonce(asked.verifier))) is None:
            raise InputError("The sign-in failed: the provider gave no ID token.")
        found = dict(claims)
        if not {provider.groups_claim, "email"} <= found.keys() and client.server_metadata.get(
            "userinfo_endpoint"
        ):
            token["userinfo"] = claims  # Authlib then checks that both are about one person.
            found = dict(client.userinfo(token=token)) | found
    groups = found.get(provider.groups_claim) or []
    email = found.get("email") if found.get("email_verified") not in (False, "false") else None
    name = str(email or found.get("preferred_username") or found["sub"])[:_NAME_CHARACTERS]
    return Identity(name, set(map(str, groups if isinstance(groups, list) else [groups])))


def _nonce(verifier: str) -> str:
    return hashlib.sha256(f"nonce {verifier}".encode()).hexdigest()


@contextlib.contextmanager
def _calling(provider: Provider) -> Iterator[_Client]:
    """Nothing is kept between calls, so a provider that is down is found before a browser is sent there."""
    try:
        yield _Client(
            FrameworkIntegration("switchback"),
            client_id=provider.client_id,
            client_secret=provider.client_secret or None,
            server_metadata_url=f"{provider.issuer.rstrip('/')}/.well-known/openid-configuration",
            client_kwargs={"code_challenge_method": "S256", "default_timeout": TIMEOUT_S},
        )
    except (AuthlibBaseError, JoseError) as error:
        raise InputError(f"The sign-in failed: {str(error)[:300]}") from error
    except (requests.RequestException, RuntimeError) as error:
        raise UnavailableError(
            f"The sign-in provider does not answer ({type(error).__name__}). A token still works."
        ) from error
