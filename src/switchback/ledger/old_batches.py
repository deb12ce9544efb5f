"""A batch as the server that wrote an older log read it.

A log holds a batch's own bytes, and a newer node may have sent fields that its server knew nothing of. A
replay that heeded them would reach another seal. So whoever appends a field to a batch clears it here.
"""

from typing import TypeVar

from msgspec import Struct, structs
from msgspec.structs import replace

from switchback.ledger.seal import Format
from switchback.wire.batch import Batch, Death, Dropped, Group
from switchback.wire.series import SourceReport, SourceState
from switchback.wire.vouch import CacheAnswer, CacheReport, CacheState

_FIRST_READ_IN: dict[type[Struct], dict[str, Format]] = {
    Batch: {"suspensions": 7, "clients": 7, "unrecorded_each": 8},
    Death: {"is_inherited": 7},
    Dropped: {"node": 7},
    Group: {"long_requests": 4},
    CacheAnswer: {"converges_us": 7, "warning": 7},
    CacheReport: {"serving": 7},
    CacheState: {"returned_as": 6, "overwritten": 7, "rollback_us": 7, "turnover": 8},
    SourceReport: {"vanished": 7},
    SourceState: {"lacks": 6, "central": 7, "names": 8, "due_us": 8, "lag_us": 8, "is_empty_list": 8},
}
_DEFAULTS = {kind: {field.name: field.default for field in structs.fields(kind)} for kind in _FIRST_READ_IN}

S = TypeVar("S", bound=Struct)


def as_read_in(format: Format, batch: Batch) -> Batch:
    def known(part: S) -> S:
        later = (name for name, first in _FIRST_READ_IN[type(part)].items() if format < first)
        return replace(part, **{name: _DEFAULTS[type(part)][name] for name in later})

    if report := batch.cache and known(batch.cache):
        if state := report.state:
            report = replace(report, state=replace(known(state), answer=state.answer and known(state.answer)))
        if source := report.source:
            report = replace(
                report, source=replace(known(source), state=source.state and known(source.state))
            )
    deaths = batch.deaths and tuple(map(known, batch.deaths))
    dropped, groups = tuple(map(known, batch.dropped)), tuple(map(known, batch.groups))
    return replace(known(batch), dropped=dropped, groups=groups, deaths=deaths, cache=report)
