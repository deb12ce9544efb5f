"""One link of a chain of reports. It may hold many experiments' seals, so each is decoded when asked for."""

import asyncio

import msgspec

from switchback.ledger.seal import Report, Seal
from switchback.log.chain import Reports
from switchback.log.parts import get_whole
from switchback.segments.store import Ref, SegmentStore
from switchback.wire.frames import decode


class _Undecoded(Reports, frozen=True):
    reports: list[msgspec.Raw]  # type: ignore[assignment]


class _Place(msgspec.Struct, frozen=True, array_like=True):
    """The first fields of a `BlockPlan`."""

    experiment: str
    block: int


class _Start(msgspec.Struct, frozen=True, array_like=True):
    """The first fields of any report."""

    tag: int
    cluster: msgspec.Raw
    third: msgspec.Raw


_links = msgspec.msgpack.Decoder(_Undecoded)
_reports = msgspec.msgpack.Decoder(Report)
_seals = msgspec.msgpack.Decoder(Seal)
_starts = msgspec.msgpack.Decoder(_Start)
_places = msgspec.msgpack.Decoder(_Place)


class Link:
    def __init__(self, data: bytes) -> None:
        link = decode(_links, data, "reports")
        self.previous = link.previous
        self.totals, self.at_us = link.totals, link.at_us
        self.size_bytes = len(data)
        self._reports = link.reports
        self._seals: dict[_Place, msgspec.Raw] = {}

    def reports(self) -> list[Report]:
        return [decode(_reports, bytes(report), "report") for report in self._reports]

    def seal(self, experiment: str, block: int) -> Seal:
        if not self._seals:
            for report in self._reports:
                if (start := _starts.decode(report)).tag == Seal.__struct_config__.tag:
                    self._seals[_places.decode(start.third)] = report
        return decode(_seals, bytes(self._seals[_Place(experiment, block)]), "seal")


async def read_link(store: SegmentStore, ref: Ref) -> Link:
    data = await get_whole(store, ref)
    await asyncio.sleep(0)  # A store may answer without ever yielding.
    return Link(data)
