"""Live nodes that the servers turn away for their token. Marking those would lose data."""

from collections import Counter
from collections.abc import Iterator, Sequence
from itertools import groupby
from operator import attrgetter

from switchback.api.status import Concern
from switchback.server.catalog.catalog import Catalog
from switchback.server.catalog.credentials import Denial
from switchback.wording.format import listed

_WHY = {"expired": "was rotated, and its grace has run out", "revoked": "was revoked"}


def lasting(denials: Sequence[Denial]) -> list[Denial]:
    """A node that finds a new token in its file is denied only once."""
    times = Counter[str]()
    for each in denials:
        times[each.stream] += each.times
    return list({each.stream: each for each in denials if times[each.stream] > 1}.values())


def of_denials(denials: Sequence[Denial], catalog: Catalog) -> Iterator[Concern]:
    by_credential, now = attrgetter("credential"), catalog.now()
    for key, group in groupby(sorted(denials, key=by_credential), by_credential):
        alike, credential = list(group), catalog.access.credentials.get(key)
        if not (credential and now):
            continue
        clusters = {each.cluster for each in alike}
        why = _WHY.get(credential.view(now).state, "is no node credential for that cluster")
        text = (
            f"The token of {listed({each.node for each in alike})} in {listed(clusters)} is denied: "
            f"{credential.name} {why}. Put a good token in the client.toml there. A node reads that file "
            "again when it is denied. Do not mark these nodes: "
            "their measurements are spooled, and would then be late."
        )
        held_up = [
            record.name
            for record in catalog.records.values()
            if record.state(now.middle_us) == "running" and not clusters.isdisjoint(record.clusters())
        ]
        yield Concern("denied", text, "switchback credentials list", True, held_up)
