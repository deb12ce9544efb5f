"""A step on its way to the log, and when its shard may take the next before it gets there.

1. The next step names this one's segments, so it is taken only once they are stored.
2. It is stored only once this one is committed, and answered after it. So whatever a pack holds follows a
   commit, which a rebuild relies on, and a fenced owner has stored at most one step too many.
3. If this one fails, the ledger that took both is thrown away, and neither is answered.
4. Some steps must be answered first. A sender that is turned away would be served again, an operator's mark
   would be taken twice, and a split's lines belong to a shard that has no head yet.
5. Both are taken under the same plans. Otherwise the next could open a new experiment's block, and so hide
   that this one has measurements in it.
"""

from dataclasses import dataclass

from switchback.log.chain import Move
from switchback.metadata.store import Expected
from switchback.server.ingest.owned_shard import OwnedShard
from switchback.server.ingest.shard import Ready, Shard
from switchback.wire.messages import Closed


@dataclass(eq=False)
class TakenStep:
    owned: OwnedShard
    shard: Shard
    ready: Ready
    guard: Expected
    """Of the plans under which it was taken."""
    move: Move | None = None
    """While it is stored."""
    is_built_on: bool = False
    """The log's next step follows its segments, so they cannot be stored elsewhere any more."""

    @property
    def held(self) -> bool:
        """If not, the shard was given up meanwhile, and the step must be dropped."""
        return self.owned.held is self.shard

    def drop(self) -> None:
        """The step will never be in the log, so the ledger that took it is of no use."""
        if self.held:
            self.owned.drop_ledger()

    def let_next_follow(self, guard: Expected) -> bool:
        """Return whether the shard may take its next step now, under those plans."""
        ready, draft = self.ready, self.ready.draft
        turns_away = any(each.last and not isinstance(each.last, Closed) for _, each in ready.answers)
        if guard != self.guard or turns_away or ready.marks or (draft and (draft.new_shard or not self.move)):
            return False
        self._advance()
        return True

    def committed(self, revision: int) -> None:
        self._advance()
        self.shard.log.revision = revision

    def _advance(self) -> None:
        if self.move and not self.is_built_on:
            self.shard.log.advance(self.move.head, self.ready.at_us)
            self.is_built_on = True
