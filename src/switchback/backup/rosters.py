"""Who may still follow a shard's grants, once the end of its log is given up.

1. A stream stays on the roster unless a step that is left shows that it ended. Blocks wait for it, and a stop
   needs its receipt, as after any restart.
2. A lost step may have held the only record of a stream. One entry stands for all such, until their leases
   end. As with a clone, seals name it without waiting, and no stop is confirmed.
"""

from contextlib import suppress

from switchback.ledger.records import RESTORE, CloneCutOff, Join, Leave, Mark, Record, Upgrade
from switchback.ledger.seal import LATEST_FORMAT
from switchback.ledger.state import State
from switchback.log.chain import Checkpoint, read_chapter, read_ledger, read_segment
from switchback.log.reach import LostLinkError
from switchback.segments.store import Ref, SegmentStore

FORGOTTEN = "(any that give-up forgot)"


async def last_known(store: SegmentStore, cluster: str, checkpoint: Checkpoint) -> dict[str, Join]:
    """The live streams, by the steps that are left before that checkpoint, back to a state that is left."""
    live: dict[str, Join] = {}
    steps: list[Ref] = []
    at: Checkpoint | None = checkpoint
    with suppress(LostLinkError):
        while at:
            chapter = await read_chapter(store, at)
            steps, at = [*chapter.segments, *steps], chapter.previous
            with suppress(LostLinkError):
                roster = (await read_ledger(store, cluster, at)).state.roster
                live = {
                    key: Join(key, each.node, each.role, each.born_us)
                    for key, each in roster.streams.items()
                    if each.ended_us is None
                }
                break
    for ref in steps:
        with suppress(LostLinkError):
            for record in (await read_segment(store, ref)).step.records:
                match record:
                    case Join(is_forwarder=False):
                        live[record.stream] = Join(record.stream, record.node, record.role, record.born_us)
                    case Leave() | Mark(gone=True):
                        live.pop(record.stream, None)
    return live


def records_for(state: State, live: dict[str, Join], now_us: int, leases_end_us: int) -> list[Record]:
    """They bring the roster of an earlier state up to date."""
    roster, stand_in = state.roster, state.start.ljust(32, "0")
    ended = (stream for stream in roster.streams if roster.active(stream) and stream not in live)
    records: list[Record] = [Upgrade(LATEST_FORMAT), *(Mark(each, gone=True, by=RESTORE) for each in ended)]
    records += (join for join in live.values() if state.holds(join.stream, join.role))
    if now_us < leases_end_us:
        records.append(Join(stand_in, FORGOTTEN, "app", min(state.at_us, now_us), is_forwarder=True))
        records.append(CloneCutOff(stand_in, FORGOTTEN, now_us, leases_end_us))
    return records
