"""Waiting until an install is whole."""

import asyncio
import time
from collections.abc import Sequence

from switchback.api.status import EMPTY, Tolerance
from switchback.deploy.copies import SURVEY_S, Progress, await_copies, lacking_bytes
from switchback.deploy.faults import faults, read_metadata, unlike_members
from switchback.deploy.install import Install
from switchback.deploy.manifest import Manifest
from switchback.deploy.remote import ELECTION_S, launcher_state, running_peers
from switchback.deploy.removal import check_unfinished
from switchback.errors import UnavailableError
from switchback.ledger.shards import cluster_of
from switchback.log.chain import HEADS, decode_head
from switchback.metadata.store import Outcome
from switchback.server.catalog.restore_state import CATALOG, RESTORE, restoration_in
from switchback.server.placement.assignment import ASSIGNMENT, Assignment, decode_assignment
from switchback.server.placement.formats import FORMAT_OF_0_8, holding_back
from switchback.server.placement.heartbeat import SERVERS, decode_heartbeat
from switchback.server.placement.homes import HOMES, homes_in
from switchback.server.placement.leavers import leavers_in
from switchback.wording.format import listed, size
from switchback.wording.tolerance import Copies, Part, tolerance_of

_LEAST_SURVEY_S = 10.0


def wait_whole(install: Install, timeout_s: float, progress: Progress, quick: bool = False) -> Tolerance:
    """Until the servers have no fault, and all that the logs name has all its copies.

    If `quick`, the servers' inventories are believed, and a bucket is not looked at.
    """
    servers, deadline_s, said = install.manifest().servers, time.monotonic() + timeout_s, ""
    bundle = install.bundle(servers[0].name)
    tls, in_bucket = bundle.tls(), bool(bundle.machine().s3)

    def say(text: str) -> None:
        nonlocal said
        if text != said:
            progress(said := text)

    def await_servers(until_s: float, compare: bool = False) -> None:
        while reasons := faults(bundle, servers) or (unlike_members(bundle, servers) if compare else {}):
            lines = [f"{name}: {reason}" for name, reason in reasons.items()]
            if time.monotonic() > until_s:
                raise UnavailableError("\n".join(["The install is not whole.", *lines]))
            say(f"Waiting for {lines[0]}")
            time.sleep(SURVEY_S)

    await_servers(deadline_s)
    if in_bucket and not quick:
        say("Looking in the bucket for all that the logs name.")
        looking = lacking_bytes(bundle, servers)
    else:
        looking = await_copies(bundle, running_peers(tls, servers), [], say, scrub=not quick, gives_up=False)
    try:
        left_s = max(deadline_s - time.monotonic(), _LEAST_SURVEY_S)
        lost_bytes = asyncio.run(asyncio.wait_for(looking, left_s))
    except TimeoutError:
        raise UnavailableError(f"The install is not whole yet. {said}") from None
    if lost_bytes:
        raise UnavailableError(
            f"Data is lost: {'the bucket lacks' if in_bucket else 'no server has'} {size(lost_bytes)} that "
            "the logs name. Every server works, and all else has its copies. `switchback audit NAME` names "
            "the blocks. If it is gone for good, `switchback give-up` goes on without it."
        )
    # Repair may have taken hours.
    until_s = max(deadline_s, time.monotonic() + _LEAST_SURVEY_S)
    while (leavers := _leavers(install)) and not _has_old_owners(install):
        say(f"Waiting for the logs of {listed(leavers)} to leave their former homes.")
        if time.monotonic() > until_s:
            raise UnavailableError(f"The install is not whole yet. {said}")
        time.sleep(SURVEY_S)
    await_servers(max(deadline_s, time.monotonic() + _LEAST_SURVEY_S), compare=not quick)
    check_unfinished(install)
    states = {server.name: launcher_state(tls, server) for server in servers}
    outdated = [name for name in states if states[name].fingerprint != install.bundle(name).fingerprint()]
    parts = [Part(name, state.zone, True, state.has_etcd, state.has_etcd) for name, state in states.items()]
    homes = homes_in(_read(install, [HOMES]))
    can_bear = tolerance_of(parts, Copies(in_bucket=in_bucket, homes=homes))
    if leavers:
        until = f"Until the upgrade is over, {listed(leavers)} would still stop with a former home."
        can_bear = Tolerance(can_bear.loss, f"{can_bear.text} {until}")
    if not outdated:
        return can_bear
    if can_bear.loss in ("zone", "region"):
        can_bear = Tolerance("server", "The install can bear the loss of any one server.")
    return Tolerance(
        can_bear.loss,
        f"{can_bear.text} But an older bundle is still in use on {listed(outdated)}, and may count on "
        "servers that are gone. Restart each in turn from its new bundle.",
    )


def _leavers(install: Install) -> set[str]:
    """By the homes that are set, which the assignment may not have yet."""
    if not (homes := homes_in(_read(install, [HOMES]))):
        return set()
    entries = _read(install, [ASSIGNMENT, HEADS]).entries
    assignment = decode_assignment(entries[ASSIGNMENT].value)
    heads = {k.removeprefix(HEADS): decode_head(each.value) for k, each in entries.items() if k != ASSIGNMENT}
    return set(map(cluster_of, leavers_in(heads, Assignment(members=assignment.members, homes=homes))))


def _has_old_owners(install: Install) -> bool:
    """Those of 0.8.0 take no checkpoint when a cluster leaves its home."""
    heartbeats = [decode_heartbeat(each.value) for each in _read(install, [SERVERS]).entries.values()]
    return bool(holding_back(heartbeats, FORMAT_OF_0_8 + 1))


def why_closed(install: Install) -> str:
    """Empty if it is open. Asked with the servers' token, since an emptied install knows no later admin's."""
    outcome = _read(install, [CATALOG, RESTORE])
    return restoration_in(outcome).why_closed if CATALOG in outcome.entries else EMPTY


def _read(install: Install, keys: Sequence[str]) -> Outcome:
    """etcd may be choosing a leader."""
    server, deadline_s = install.manifest().servers[0], time.monotonic() + ELECTION_S
    while True:
        is_late = time.monotonic() > deadline_s
        try:
            return read_metadata(install.bundle(server.name), server, keys)
        except UnavailableError:
            if is_late:
                raise
        time.sleep(SURVEY_S)


def planned_tolerance(manifest: Manifest) -> Tolerance:
    """Of the install as its bundles describe it, once it is whole."""
    parts = [
        Part(server.name, server.zone or "", True, server.etcd, server.etcd) for server in manifest.servers
    ]
    return tolerance_of(parts, Copies(in_bucket=bool(manifest.s3)))
