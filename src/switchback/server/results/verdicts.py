"""What a verdict rests on, from the seals."""

import logging
from collections.abc import Awaitable, Iterable
from importlib.metadata import version

import msgspec
from blake3 import blake3

from switchback.analysis.inputs.neighbours import overlapping
from switchback.analysis.report import Results
from switchback.analysis.results import sealed_everywhere
from switchback.analysis.verdicts.halting_verdict import halting_verdict
from switchback.errors import SwitchbackError
from switchback.schedule.versions import ExperimentRecord
from switchback.server.catalog.catalog import Catalog
from switchback.server.catalog.scope import Scope
from switchback.server.results.briefs import FAILED, Basis, Judged
from switchback.server.results.reader import Reader

RELEASE = version("switchback-fleet")
"""Part of every basis, since the next release may judge the same seals otherwise, or halt on them."""

log = logging.getLogger(__name__)


async def basis_of(record: ExperimentRecord, reader: Reader) -> Basis:
    recent = (await reader.follower.snapshot(record.name, record.clusters())).recent
    end = sealed_everywhere(record, lambda cluster, _: recent.sealed_until.get(cluster, 0))
    key = f"{len(record.versions)} {record.halted_us} {end} {recent.late}" + " aside" * len(record.set_asides)
    key += " gap" * len(record.gaps)
    if told := [
        (str(one), one.clusters, one.from_us, one.until_us, one.suspect) for one in record.suspensions
    ]:
        key += " suspended " + blake3(msgspec.json.encode(told)).hexdigest(8)
    if record.pauses:
        key += " paused " + blake3(msgspec.json.encode(record.pauses)).hexdigest(8)
    return Basis(f"{key} {RELEASE}", bool(recent.sealed_until), end == record.blocks)


def beside(
    record: ExperimentRecord, catalog: Catalog, scopes: Iterable[Scope]
) -> tuple[tuple[ExperimentRecord, ...], frozenset[str]]:
    """The experiments that its verdict allows for, whoever asks, and the names that a reader may not see."""
    others = overlapping(record, catalog.records.values())
    teams = {scope for scope in scopes if not scope.is_whole and scope.covers_all(record.named_clusters())}
    return others, frozenset(
        each.name for each in others if not all(team.covers_all(each.named_clusters()) for team in teams)
    )


def judged(found: Results) -> Judged:
    return Judged(found.verdict, found.headline, halting_verdict(found))


async def judged_or_failed(name: str, analysis: Awaitable[Results]) -> Judged:
    """Nobody may be asking for results, so a crash that only a log had would leave a loss running unsaid."""
    try:
        return judged(await analysis)
    except SwitchbackError:
        raise
    except Exception:
        log.exception("Failed to analyze %s", name)
        return FAILED
