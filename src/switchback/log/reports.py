"""One link of a chain of reports. It may hold many experiments' seals, so each is decoded when asked for."""

import asyncio
from collections.abc import Iterator
from typing import NamedTuple

import msgspec
import zstandard

from switchback.ledger.seal import Report, Seal
from switchback.log.chain import Reports
from switchback.log.parts import get_whole
from switchback.segments.store import Ref, SegmentStore
from switchback.wire.frames import decode


class _Undecoded(Reports, frozen=True):
    reports: list[msgspec.Raw]  # type: ignore[assignment]


class _Link(msgspec.Struct, frozen=True, array_like=True):
    """The first fields of `Reports`."""

    format: int
    previous: Ref | None


class _Place(msgspec.Struct, frozen=True, array_like=True):
    """The first fields of a `BlockPlan`."""

    experiment: str
    block: int


class _Start(msgspec.Struct, frozen=True, array_like=True):
    """The first fields of any report."""

    tag: int
    cluster: str
    third: msgspec.Raw


_links = msgspec.msgpack.Decoder(_Undecoded)
_link_starts = msgspec.msgpack.Decoder(_Link)
_lists = msgspec.msgpack.Decoder(list[msgspec.Raw])
_reports = msgspec.msgpack.Decoder(Report)
_seals = msgspec.msgpack.Decoder(Seal)
_starts = msgspec.msgpack.Decoder(_Start)
_places = msgspec.msgpack.Decoder(_Place)
_names = msgspec.msgpack.Decoder(str)


class Encoded(NamedTuple):
    """One report of a link."""

    experiment: str
    cluster: str
    block: int | None
    """None unless it is a seal."""
    data: bytes

    def decoded(self) -> Report:
        return decode(_reports, self.data, "report")


class Link:
    def __init__(self, data: bytes) -> None:
        link = decode(_links, data, "reports")
        self.previous = link.previous
        self.totals, self.at_us = link.totals, link.at_us
        self.size_bytes, self._reports = len(data), link.reports
        if link.format > 2:
            unpacked = zstandard.decompress(link.packed)
            self.size_bytes, self._reports = len(unpacked), decode(_lists, unpacked, "reports")
        self._seals: dict[tuple[str, int | None], Encoded] = {}

    def reports(self) -> list[Report]:
        return [decode(_reports, bytes(report), "report") for report in self._reports]

    def encoded(self) -> Iterator[Encoded]:
        """Whose each report is can be read at a fraction of the cost of decoding it."""
        for report in self._reports:
            start = decode(_starts, report, "report")
            if start.tag == Seal.__struct_config__.tag:
                place = decode(_places, start.third, "seal")
                yield Encoded(place.experiment, start.cluster, place.block, bytes(report))
            else:
                yield Encoded(decode(_names, start.third, "note"), start.cluster, None, bytes(report))

    def by_experiment(self) -> dict[str, bytes]:
        """For each, a link with only its reports and no totals. The one under "" has none."""
        reports: dict[str, list[msgspec.Raw]] = {"": []}
        for each in self.encoded():
            reports.setdefault(each.experiment, []).append(msgspec.Raw(each.data))
        return {
            name: msgspec.msgpack.encode(_Undecoded(1, self.previous, its)) for name, its in reports.items()
        }

    def encoded_seal(self, experiment: str, block: int) -> Encoded:
        self._seals = self._seals or {(each.experiment, each.block): each for each in self.encoded()}
        return self._seals[experiment, block]

    def seal(self, experiment: str, block: int) -> Seal:
        return decode(_seals, self.encoded_seal(experiment, block).data, "seal")


async def read_link(store: SegmentStore, ref: Ref) -> Link:
    data = await get_whole(store, ref)
    await asyncio.sleep(0)  # A store may answer without ever yielding.
    return Link(data)


async def link_before(store: SegmentStore, ref: Ref) -> Ref | None:
    return decode(_link_starts, await get_whole(store, ref), "reports").previous
