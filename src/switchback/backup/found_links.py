"""The links of reports that the kept packs hold. They outlive the steps that made them.

1. A link was committed if another link or a receipt follows it. So if one of those lies past a log's end,
   the log went on, and its last steps are lost.
2. The packs also keep what was given up: another history, what a rollback lost, and chains that `give-up`
   has stored anew. So a seal counts only if its experiment has that block, and has not lost it.
3. A link with seals is stored after its step, and its receipt a moment after they are published. So if such a
   link is later than its log's end, and no step names it, that step is lost, and may have been committed.
"""

import sqlite3
from collections.abc import Mapping
from contextlib import suppress

import msgspec

from switchback.backup.all_packs import AllPacks
from switchback.errors import FormatError
from switchback.ledger.seal import Seal
from switchback.log.chain import read_reports, short_digest
from switchback.log.reach import LostLinkError
from switchback.log.reports import Link
from switchback.schedule.versions import ExperimentRecord
from switchback.segments.store import Ref

_IS_FOLLOWED = "EXISTS (SELECT 1 FROM links AS later WHERE later.previous = links.ref)"
_ANCESTORS = """
    WITH RECURSIVE chain (ref) AS (SELECT ? UNION SELECT previous FROM links JOIN chain USING (ref))
    SELECT 1 FROM chain WHERE ref = ?
"""


class FoundLinks:
    def __init__(self, database: sqlite3.Connection) -> None:
        self._database = database
        database.execute("CREATE TABLE links (ref, previous, cluster, at_us)")
        database.execute("CREATE TABLE named (digest PRIMARY KEY)")

    def add(self, ref: Ref, segment: bytes) -> Ref | None:
        """If it is a link or a receipt, return the link that it follows."""
        with suppress(FormatError):  # Summaries and archives are there too.
            link = Link(segment)
            cluster = next((each.cluster for each in link.encoded() if each.block is not None), None)
            row = _key(ref), _key(link.previous), cluster, link.at_us
            self._database.execute("INSERT INTO links VALUES (?, ?, ?, ?)", row)
            return link.previous
        return None

    def note_named(self, digest: bytes) -> None:
        """By a step that is left."""
        self._database.execute("INSERT OR IGNORE INTO named VALUES (?)", [digest])

    def index(self) -> None:
        """Once all have been added."""
        for number, columns in enumerate(["ref", "previous", "cluster, at_us"]):
            self._database.execute(f"CREATE INDEX links_{number} ON links ({columns})")

    def goes_on(self, end: Ref | None, since_us: int) -> bool:
        """Whether a link that follows that one was committed after that time."""
        query = f"SELECT 1 FROM links WHERE previous = ? AND at_us > ? AND {_IS_FOLLOWED}"
        return self._database.execute(query, [_key(end), since_us]).fetchone() is not None

    def lacks_a_step(self, cluster: str, since_us: int) -> bool:
        """Rule 3."""
        query = f"SELECT ref FROM links WHERE cluster = ? AND at_us > ? AND NOT {_IS_FOLLOWED}"
        for (key,) in self._database.execute(query, [cluster, since_us]):
            digest = short_digest(msgspec.msgpack.decode(key, type=Ref))
            if not self._database.execute("SELECT 1 FROM named WHERE digest = ?", [digest]).fetchone():
                return True
        return False

    async def seals_past(
        self, packs: AllPacks, cluster: str, end: Ref | None, records: Mapping[str, ExperimentRecord]
    ) -> Ref | None:
        """The cluster's last link with published seals, if it is later than the link `end`."""
        end_us: int | None = None
        with suppress(LostLinkError):
            end_us = (await read_reports(packs, end)).at_us if end else 0
        query = (
            f"SELECT ref FROM links WHERE cluster = ? AND at_us > ? AND {_IS_FOLLOWED} ORDER BY at_us DESC"
        )
        for (key,) in self._database.execute(query, [cluster, end_us or 0]):
            ref = msgspec.msgpack.decode(key, type=Ref)
            seals = (each for each in (await read_reports(packs, ref)).reports if isinstance(each, Seal))
            if all(_stands(seal, records) for seal in seals):
                if end_us is None:  # `give-up` joins that chain again, at the last link that stands.
                    return ref if self._leads_back(ref, end) else None
                return None if self._leads_back(end, ref) else ref
        return None

    def _leads_back(self, later: Ref | None, earlier: Ref | None) -> bool:
        """Dates do not say, since fleet time may have been set back."""
        return self._database.execute(_ANCESTORS, [_key(later), _key(earlier)]).fetchone() is not None


def _stands(seal: Seal, records: Mapping[str, ExperimentRecord]) -> bool:
    plan, record = seal.plan, records.get(seal.plan.experiment)
    if record is None or record.experiment.start_of(plan.block) != plan.start_us:
        return False
    return plan.block < record.blocks and not record.is_lost(seal.cluster, plan.block)


def _key(ref: Ref | None) -> bytes | None:
    return msgspec.msgpack.encode(ref) if ref else None
