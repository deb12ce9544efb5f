"""What a verdict rests on, from the seals."""

from switchback.analysis.results import sealed_everywhere
from switchback.schedule.versions import History
from switchback.server.results.briefs import Basis
from switchback.server.results.reader import Reader


async def basis_of(history: History, reader: Reader) -> Basis:
    recent = (await reader.follower.snapshot(history.name, history.clusters())).recent
    end = sealed_everywhere(history, lambda cluster, _: recent.sealed_until.get(cluster, 0))
    key = f"{len(history.versions)} {history.halted_us} {end} {recent.late}" + " aside" * len(
        history.set_asides
    )
    key += " suspected" * bool(history.suspicion())
    key += "".join(f" suspended {one.from_us}" for one in history.suspensions if one.until_us is None)
    return Basis(key, bool(recent.sealed_until), end == history.blocks)
