"""A relay vouches for an arm only while all its clients have it, by the rule of `node.serving`.

A client has the arm if its table is trusted, and its callback, if any, has applied that arm. Once one client
has asked for an arm, any other that serves must ask too.
"""

from switchback.node.serving import ServingReports, measured_in
from switchback.node.stamper import FOREVER_US, Choice, GrantState
from switchback.relay.clients import Clients
from switchback.relay.tables import TRUSTED_US
from switchback.relay.unasked import due_us, is_open
from switchback.wire.stamp import Status


def review(reports: ServingReports, clients: Clients, grant_state: GrantState, now_us: int) -> None:
    """Tables run out while a relay stands still, so call this more often than that."""
    if grant_state.granted_us and not (measured_in(grant_state) or reports.is_needed):
        return
    dues_us = {each: due_us(each) for each in clients.live if is_open(each)}
    counted = [each for each, at_us in dues_us.items() if at_us <= now_us]
    is_unsure = clients.has_unserved or any(
        each.is_untrusted(now_us) or (each.hello.applies and not each.flipper) for each in counted
    )
    if reports.reviewed_us and (is_unsure or (counted and now_us - reports.reviewed_us > TRUSTED_US // 2)):
        reports.note_unsure()
    if is_unsure:
        return reports.review(grant_state._replace(applied={}), now_us, 0)
    if applied := [each.flipper.applied for each in counted if each.flipper]:
        grant_state = grant_state._replace(applied=_shared(applied))
    reports.review(grant_state, now_us, min(dues_us.values(), default=FOREVER_US))


def _shared(applied: list[dict[str, Choice | Status]]) -> dict[str, Choice | Status]:
    first, *others = applied
    return {name: own for name, own in first.items() if all(each.get(name) == own for each in others)}
