"""Routes that show and set the clusters' home regions."""

from itertools import chain

import msgspec
from aiohttp import web

from switchback.api.homes import Home, HomesView
from switchback.errors import InputError
from switchback.ledger.shards import cluster_of
from switchback.metadata import audit_trail
from switchback.metadata.store import MetaStore
from switchback.server.catalog.catalog import Catalog
from switchback.server.catalog.scope import check_patterns
from switchback.server.http.base import caller
from switchback.server.http.routes import get, post
from switchback.server.placement.assignment import Assignment
from switchback.server.placement.formats import FORMAT_OF_0_8, holding_back
from switchback.server.placement.heartbeat import SERVERS, decode_heartbeat
from switchback.server.placement.homes import HOMES, Homes, homes_in
from switchback.server.placement.membership import Membership
from switchback.wording.format import listed

MAX_PATTERNS = 1000


class HomesSetting(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    homes: Homes


def routes(catalog: Catalog, meta: MetaStore, membership: Membership, in_bucket: bool) -> list[web.RouteDef]:
    async def show(_: web.Request) -> HomesView:
        """Which clusters keep their owners and raw measurements in one region."""
        return view_of(homes_in(await meta.transact(read=[HOMES])), membership.assignment)

    async def change(request: web.Request, body: HomesSetting) -> HomesView:
        """Replace all homes. Each region has patterns of clusters' names, and the first match holds."""
        if body.homes and in_bucket:
            raise InputError("This install keeps all its segments in one bucket, so it cannot have homes.")
        check_homes(body.homes, membership.assignment)
        catalog.check_restored()
        beats = [
            decode_heartbeat(each.value) for each in (await meta.transact(read=[SERVERS])).entries.values()
        ]
        if body.homes and (earlier := holding_back(beats, FORMAT_OF_0_8)):
            raise InputError(f"An earlier release knows no homes. Finish upgrading {listed(earlier)} first.")
        detail = " ".join(f"{region}={','.join(its)}" for region, its in body.homes.items()) or "off"
        act = audit_trail.Act(catalog.known_now().high_us, caller(request).id, "homes", "", detail[:1000])
        await meta.transact(
            put={HOMES: msgspec.msgpack.encode(body.homes)} | audit_trail.puts("install", [act])
        )
        return view_of(body.homes, membership.assignment)

    return [get("/v1/homes", show), post("/v1/homes", change)]


def check_homes(homes: Homes, assignment: Assignment) -> None:
    for region, patterns in homes.items():
        if region not in (possible := assignment.possible_homes):
            raise InputError(
                f"{region[:80]!r} cannot be a home. That takes servers in three of its zones, and others in "
                f"another region. {f'These can: {listed(possible)}' if possible else 'No region can'}."
            )
        if not patterns:
            raise InputError(f"Name the clusters that are at home in {region}, or leave it out.")
    if sum(map(len, homes.values())) > MAX_PATTERNS:
        raise InputError(f"Homes take up to {MAX_PATTERNS:,} patterns in all. Use * for any text.")
    check_patterns(chain(*homes.values()))


def view_of(homes: Homes, present: Assignment) -> HomesView:
    assignment = Assignment(members=present.members, homes=homes)
    clusters: dict[str, list[str]] = {region: [] for region in ("", *homes)}
    for cluster in sorted(set(map(cluster_of, present.owners))):
        clusters[assignment.home_of(cluster)].append(cluster)
    in_force = assignment.homes_in_force
    return HomesView([Home(r, its, r in in_force, clusters[r]) for r, its in homes.items()], clusters[""])
