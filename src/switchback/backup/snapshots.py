"""Reading the parts of a snapshot of the metadata."""

from contextlib import suppress

from switchback.api.backup import Snapshot
from switchback.errors import FormatError
from switchback.log.chain import HEADS, Head, decode_head
from switchback.log.policy import Policy
from switchback.log.retention import policy_in
from switchback.metadata.store import Entry, Outcome
from switchback.schedule.versions import ExperimentRecord, decode_record
from switchback.segments.expiry import Expiry
from switchback.server.catalog.catalog import EXPERIMENTS


def under(snapshot: Snapshot, prefix: str | tuple[str, ...]) -> dict[str, bytes]:
    return {key: value for key, value in snapshot.entries.items() if key.startswith(prefix)}


def heads_of(snapshot: Snapshot) -> dict[str, Head]:
    return {key.removeprefix(HEADS): decode_head(value) for key, value in under(snapshot, HEADS).items()}


def damaged_experiments(snapshot: Snapshot) -> set[str]:
    names = set()
    for key, value in under(snapshot, EXPERIMENTS).items():
        try:
            decode_record(value)
        except FormatError:
            names.add(key.removeprefix(EXPERIMENTS))
    return names


def histories_of(snapshot: Snapshot) -> list[ExperimentRecord]:
    """Those that can be read. `switchback list` reports the others, and they are copied as they are."""
    records = []
    for value in under(snapshot, EXPERIMENTS).values():
        with suppress(FormatError):
            records.append(decode_record(value))
    return records


def policy_of(snapshot: Snapshot) -> Policy:
    return policy_in(Outcome(True, 0, {key: Entry(value, 0) for key, value in snapshot.entries.items()}))


def expiry_of(snapshot: Snapshot) -> Expiry:
    return policy_of(snapshot).expiry
