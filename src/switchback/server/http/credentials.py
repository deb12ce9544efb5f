"""Routes that issue, list, rotate and revoke credentials. None carries a new token.

All need an admin of the whole install. A team's could otherwise issue itself more shares of the shards.
"""

from typing import Annotated

import msgspec
from aiohttp import web

from switchback.api.credentials import DEFAULT_GRACE_US, ID_DIGITS, CredentialView, Role, TokenHash
from switchback.errors import InputError
from switchback.schedule.durations import format_duration
from switchback.schedule.rules import MAX_CLUSTERS
from switchback.server.catalog.catalog import Catalog
from switchback.server.catalog.credentials import FORMAT, MAX_GRACE_US, TEAM_FORMAT, Credential
from switchback.server.catalog.scope import check_patterns
from switchback.server.http.base import caller, require_admin
from switchback.server.http.routes import get, post


class Issue(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    sha256: TokenHash
    role: Role
    clusters: Annotated[tuple[str, ...], msgspec.Meta(max_length=MAX_CLUSTERS)] = ()
    label: Annotated[str, msgspec.Meta(max_length=128)] = ""


class Rotation(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    sha256: TokenHash
    grace_us: Annotated[int, msgspec.Meta(ge=0)] = DEFAULT_GRACE_US


class Rotated(msgspec.Struct, frozen=True):
    new: CredentialView
    old: CredentialView


def routes(catalog: Catalog) -> list[web.RouteDef]:
    access = catalog.access

    def view(credential_id: str) -> CredentialView:
        return access.find(credential_id).view(catalog.now())

    async def listing(request: web.Request) -> list[CredentialView]:
        """Every credential. Needs an admin."""
        require_admin(request)
        views = map(view, access.credentials)
        return sorted(views, key=lambda credential: (credential.created_us, credential.role))

    async def issue(request: web.Request, body: Issue) -> CredentialView:
        """Accept the token that has this SHA-256."""
        _check_clusters(body)
        fields = msgspec.structs.asdict(body)
        fields["format"] = TEAM_FORMAT if body.clusters and body.role != "node" else FORMAT
        await catalog.change_credentials(
            lambda now_us: access.issue(Credential(**fields, created_us=now_us)), caller(request).id
        )
        return view(body.sha256[:ID_DIGITS])

    async def rotate(request: web.Request, body: Rotation) -> Rotated:
        """Replace a token. The old one works until the grace ends."""
        old = request.match_info["id"]
        if body.grace_us > MAX_GRACE_US:
            raise InputError(f"The grace is too long. Use at most {format_duration(MAX_GRACE_US)}.")
        await catalog.change_credentials(
            lambda now_us: access.rotate(old, body.sha256, now_us, body.grace_us), caller(request).id
        )
        return Rotated(view(body.sha256[:ID_DIGITS]), view(old))

    async def revoke(request: web.Request) -> CredentialView:
        """End a token at once."""
        await catalog.change_credentials(
            lambda _: access.revoke(request.match_info["id"]), caller(request).id
        )
        return view(request.match_info["id"])

    return [
        get("/v1/credentials", listing),
        post("/v1/credentials", issue),
        post("/v1/credentials/{id}/rotate", rotate),
        post("/v1/credentials/{id}/revoke", revoke),
    ]


def _check_clusters(body: Issue) -> None:
    if body.role == "node" and not body.clusters:
        raise InputError("A node's credential works only for its clusters. Name them, or use '*' for all.")
    check_patterns(body.clusters)
