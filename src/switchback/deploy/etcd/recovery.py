"""The operator's word that etcd may start without a member's disk."""

import ssl
import time
from collections.abc import Iterable
from contextlib import suppress

import msgspec

from switchback.deploy.bundle import Bundle, Server
from switchback.deploy.etcd.start_order import Report, failing_freshest, is_new, mixed_histories
from switchback.deploy.remote import fetch, launcher_state, votes
from switchback.errors import InputError, UnavailableError

RECOVERY_TIMEOUT_S = 50.0


def recover(bundle: Bundle) -> list[str] | None:
    """Form a quorum of the members that answer. Return those left out, or None if a quorum was running."""
    members, tls = bundle.machine().members, bundle.tls()
    if not members:
        raise InputError("A one-server install has no etcd to recover. Start its server.")
    reports = _reports(tls, members)
    present = [member for member in members if member.name in reports]
    if any(report.led for report in reports.values()) and committing(tls, present):
        return None
    absent = [member.name for member in members if member.name not in reports]
    if len(reports) <= len(members) // 2:
        raise InputError(
            f"Recovery needs a majority of etcd's {len(members)} members, and there is no answer from "
            f"{', '.join(absent)}. Start more of them. A new machine with an empty disk counts, if it has "
            "the old one's bundle and address."
        )
    if mixed := mixed_histories(reports):
        raise InputError(f"Recovery cannot choose: {mixed}.")
    if absent and is_new(reports):
        raise InputError(f"None of the servers that answer has etcd's data. Start {', '.join(absent)}.")
    if failing := failing_freshest(reports, len(members)):
        raise InputError(f"Recovery could lose writes: {failing}.")
    _excuse(tls, present, absent)
    deadline_s = time.monotonic() + RECOVERY_TIMEOUT_S
    while not committing(tls, present):
        if time.monotonic() > deadline_s:
            waiting = {member.name: launcher_state(tls, member).etcd_waiting for member in present}
            lines = [f"{name}: {reason or 'it runs, and has no leader'}" for name, reason in waiting.items()]
            if absent:
                lines.append(f"Start the bundle of {', '.join(absent)} at its address, on an empty disk.")
            raise UnavailableError("\n".join(["etcd formed no quorum.", *lines]))
        # While seats move, etcd has members that this bundle does not name.
        named = {other.name: other for report in _reports(tls, present).values() for other in report.members}
        if others := [other for name, other in named.items() if name not in reports and name not in absent]:
            reports |= _reports(tls, others)
            present += [other for other in others if other.name in reports]
            absent += [other.name for other in others if other.name not in reports]
            _excuse(tls, present, absent)
        time.sleep(0.2)
    return absent


def _reports(tls: ssl.SSLContext, members: Iterable[Server]) -> dict[str, Report]:
    """Of those that answer."""
    reports = {}
    for member in members:
        with suppress(UnavailableError):
            answer = fetch(tls, f"{member.launcher_url}/member", timeout_s=10)
            reports[member.name] = msgspec.json.decode(answer, type=Report)
    return reports


def _excuse(tls: ssl.SSLContext, present: Iterable[Server], absent: list[str]) -> None:
    for member in present:
        fetch(tls, f"{member.launcher_url}/excuse", absent)


def committing(tls: ssl.SSLContext, members: Iterable[Server]) -> Server | None:
    """The first that commits a write. A member may run, and even name a leader, without a quorum."""
    return next((member for member in members if votes(tls, member)), None)
