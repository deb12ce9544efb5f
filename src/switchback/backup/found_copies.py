"""The copies of the metadata that the packs hold, merged for each history."""

from bisect import bisect_left
from collections.abc import Iterable, Mapping

from switchback.backup.all_packs import PACKS_AT_ONCE, AllPacks
from switchback.backup.histories import History
from switchback.backup.segments import each
from switchback.metadata.store import Entry, Outcome
from switchback.segments.pack import kind_of
from switchback.server.catalog.catalog import CREDENTIALS, EXPERIMENTS
from switchback.server.catalog.copies import HAD_WEBHOOK, MetadataCopy, copy_in
from switchback.server.catalog.restore_state import ROLLBACK, restoration_in, rollback_in


class MergedCopy:
    """Of one history."""

    def __init__(self, id: int) -> None:
        self.id = id
        self.at_us = 0
        self.period = 0
        """No log has gained a segment in an older one since its head was copied."""
        self.last_revision = id
        self.known_damage: dict[str, int] = {}
        """As in `MetadataCopy`."""
        self.rollbacks: set[int] = set()
        """Where the ranks of each begin."""
        self._whole_at = 0
        """The revision of the last whole copy."""
        self._entries: dict[str, tuple[int, bytes, int]] = {}
        """Each with its revision, and the date of its copy."""

    def add(self, copy: MetadataCopy) -> None:
        self.at_us, self.period = max(self.at_us, copy.at_us), max(self.period, copy.period or 0)
        revisions = [revision for revision, _ in copy.entries.values()]
        self.last_revision = max([self.last_revision, *revisions])
        if copy.is_whole:
            self._whole_at = max(self._whole_at, min(revisions))
        for key, (revision, value) in copy.entries.items():
            self._entries[key] = max(new := (revision, value, copy.at_us), self._entries.get(key, new))
        for pack, end in copy.known_damage.items():
            self.known_damage[pack] = max(end, self.known_damage.get(pack, 0))
        if rollback := copy.entries.get(ROLLBACK):
            self.rollbacks.add(rollback_in(_outcome_of({ROLLBACK: rollback[1]})).ranks_from)

    def entries(self) -> dict[str, bytes]:
        """What the last whole copy lacks is gone."""
        return {
            key: value
            for key, (revision, value, _) in self._entries.items()
            if revision >= self._whole_at or not key.startswith((EXPERIMENTS, CREDENTIALS, HAD_WEBHOOK))
        }

    def outcome(self) -> Outcome:
        return _outcome_of(self.entries())

    def copied_us(self, key: str) -> int:
        """0 if it never was."""
        return self._entries[key][2] if key in self._entries else 0

    def history(self) -> History:
        names = (key.removeprefix(EXPERIMENTS) for key in self.entries() if key.startswith(EXPERIMENTS))
        return History(self.id, restoration_in(self.outcome()), self.at_us, tuple(sorted(names)))


class FoundCopies:
    def __init__(self) -> None:
        self.by_history: dict[int, MergedCopy] = {}

    def add(self, copy: MetadataCopy) -> None:
        self.by_history.setdefault(copy.revisions_before, MergedCopy(copy.revisions_before)).add(copy)

    def histories(self) -> list[History]:
        return [merged.history() for merged in self.by_history.values()]


class Claims:
    """Whose a step is. A history counts its claims on from its opening, and then from each rollback."""

    def __init__(self, histories: Iterable[MergedCopy]) -> None:
        self._starts = sorted(
            (max(start, one.id), one.id) for one in histories for start in (0, *one.rollbacks)
        )

    def history_of(self, claim: int) -> int | None:
        at = bisect_left(self._starts, (claim,))
        return self._starts[at - 1][1] if at else None


async def histories_in(packs: AllPacks) -> list[History]:
    async def read(pack: str) -> None:
        async for _, segment in packs.wholes(pack):
            if copy := copy_in(segment):
                found.add(copy)

    found = FoundCopies()
    await packs.relist()
    await each(read, [pack for pack in packs.held if kind_of(pack) == "kept"], PACKS_AT_ONCE)
    return found.histories()


def _outcome_of(entries: Mapping[str, bytes]) -> Outcome:
    return Outcome(True, 0, {key: Entry(value, 0) for key, value in entries.items()})
