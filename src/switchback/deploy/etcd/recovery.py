"""The operator's word that etcd may start without a member's disk."""

import time
from contextlib import suppress

import msgspec

from switchback.deploy.bundle import Bundle
from switchback.deploy.etcd.start_order import Report, is_new
from switchback.deploy.remote import fetch, launcher_state
from switchback.errors import InputError, UnavailableError

RECOVERY_TIMEOUT_S = 50.0


def recover(bundle: Bundle) -> list[str] | None:
    """Form a quorum of the members that answer. Return those left out, or None if a quorum was running."""
    members, tls = bundle.machine().members, bundle.tls()
    if not members:
        raise InputError("A one-server install has no etcd to recover. Start its server.")
    reports = {}
    for member in members:
        with suppress(UnavailableError):
            answer = fetch(tls, f"{member.launcher_url}/member", timeout_s=10)
            reports[member.name] = msgspec.json.decode(answer, type=Report)
    if any(report.led for report in reports.values()):
        return None
    absent = [member.name for member in members if member.name not in reports]
    if len(reports) <= len(members) // 2:
        raise InputError(
            f"Recovery needs a majority of etcd's {len(members)} members, and there is no answer from "
            f"{', '.join(absent)}. Start more of them. A new machine with an empty disk counts, if it has "
            "the old one's bundle and address."
        )
    if absent and is_new(reports):
        raise InputError(f"None of the servers that answer has etcd's data. Start {', '.join(absent)}.")
    present = [member for member in members if member.name in reports]
    for member in present:
        fetch(tls, f"{member.launcher_url}/excuse", absent)
    deadline_s = time.monotonic() + RECOVERY_TIMEOUT_S
    while all(waiting := [launcher_state(tls, member).etcd_waiting for member in present]):
        if time.monotonic() > deadline_s:
            reasons = (f"{member.name}: {reason}" for member, reason in zip(present, waiting, strict=True))
            raise UnavailableError("etcd formed no quorum.\n" + "\n".join(reasons))
        time.sleep(0.2)
    return absent
