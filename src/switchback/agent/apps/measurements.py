"""The body of a record call, and its way to rows. No I/O.

A client shares the agent's wall clock, so it says when a request finished by that, and a retry says the
same. Its signed stamps say when the request began. If the two are too far apart to be one request, the client
has kept its stamps for too long, and what it ran is no longer known to be what was due.
"""

import math
import re
from array import array
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from functools import lru_cache
from operator import itemgetter
from typing import Annotated, Any
from zlib import crc32

import msgspec
from msgspec import Meta

from switchback.agent.apps.signed_stamps import SignedStamps, Signer
from switchback.clock import SECOND_US
from switchback.errors import InputError
from switchback.timing import IN_FLIGHT_US, LONGEST_REQUEST_US
from switchback.wire import _columns
from switchback.wire.batch import LongRequests, Rows
from switchback.wire.labels import Columns, LabelLimit, with_labels
from switchback.wire.limits import MAX_EXPERIMENTS, MAX_METRICS, Label
from switchback.wire.stamp import Stamp, mixed_unless

MAX_MEASUREMENTS = 10_000
MAX_AGE_US = 3600 * SECOND_US
"""Shorter than receipts are kept, so that a call whose receipt has gone is refused."""
CLOCK_SLACK_US = SECOND_US
_ROWS_A_TURN = 100
_ESCAPE = re.compile(
    rb"\\(?:\\|ud[89ab][0-9a-f]{2}\\ud[c-f][0-9a-f]{2}|(ud[89a-f][0-9a-f]{2}))", re.IGNORECASE
)

_Shape = tuple[tuple[Stamp, ...], tuple[str, ...], Columns]
Table = dict[_Shape, list[tuple[float, ...]]]
"""By stamps, metric names and labels: rows of a time, then the values."""


class Measurement(msgspec.Struct, forbid_unknown_fields=True, gc=False):
    time_ms: Annotated[float, Meta(ge=0, le=1e19)]
    metrics: Annotated[dict[Label, float | bool | None], Meta(max_length=MAX_METRICS)]
    stamp: str | Annotated[list[str | None], Meta(max_length=MAX_EXPERIMENTS)] | None = None
    labels: dict[str, Any] | None = None


class RecordCall(msgspec.Struct, forbid_unknown_fields=True):
    id: Label
    measurements: Annotated[list[Measurement], Meta(max_length=MAX_MEASUREMENTS)]
    client: Label | None = None
    """The name of the process that calls, if its death is to be counted."""
    closing: bool = False
    """This is that client's last call."""


class Sorted(msgspec.Struct):
    table: Table = msgspec.field(default_factory=lambda: defaultdict(list))
    long_requests: dict[_Shape, LongRequests] = {}
    unstamped: int = 0
    """Had no stamps, or none that was signed with this agent's key."""
    stale: int = 0
    contents: int = 0
    """A checksum of the measurements, which neither their order nor the way they were written changes."""
    is_watched: bool = False
    """Its client's death would be seen."""
    asked: set[str] = set()
    """The experiments that its stamps say were asked for."""
    client_asked: tuple[str, ...] | None = None
    """All that its named client has asked for, if others have asked for more."""


_decoder = msgspec.json.Decoder(RecordCall)
_encode_sorted = msgspec.json.Encoder(order="deterministic").encode


def well_formed(body: bytes) -> bytes:
    """JavaScript and Java can cut a string in the middle of an emoji. The half becomes U+FFFD."""
    return _ESCAPE.sub(lambda found: rb"\ufffd" if found[1] else found[0], body)


def parse(body: bytes) -> RecordCall:
    try:
        return _decoder.decode(well_formed(body))
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InputError(
            f'{str(error)[:300]}. Send {{"id": "<unique>", "measurements": [{{"stamp": "<from the flag\'s '
            'metadata>", "time_ms": <when it finished>, "metrics": {"latency_ms": 1.5}}]}.'
        ) from error


def last_stamp(call: RecordCall, signer: Signer) -> SignedStamps | None:
    stamp = next((each.stamp for each in reversed(call.measurements) if each.stamp), ())
    return _merge([stamp] if isinstance(stamp, str) else stamp, signer)


def sort_out(call: RecordCall, signer: Signer, now_us: int, wall_us: int, into: Sorted) -> Iterator[None]:
    """Pauses now and then, since evaluations wait on the same thread, and they are on requests' paths."""
    for index, each in enumerate(call.measurements):
        if index % _ROWS_A_TURN == 0:
            yield
        age_us = wall_us - int(each.time_ms * 1000)
        if not -CLOCK_SLACK_US <= age_us <= MAX_AGE_US:
            raise InputError(
                f"measurements[{index}].time_ms is {each.time_ms:.0f}, but the agent's clock says "
                f"{wall_us // 1000}. Give milliseconds since 1970, from within the last hour."
            )
        into.contents = (into.contents + crc32(_encode_sorted(each))) % (1 << 32)
        time_us = now_us - age_us
        stamps: tuple[Stamp, ...] = ()
        signed = signer.check(each.stamp) if type(each.stamp) is str else _merge(each.stamp or (), signer)
        if signed is None:
            into.unstamped += 1
        elif -CLOCK_SLACK_US <= time_us - signed.issued_us <= LONGEST_REQUEST_US:
            stamps, time_us = signed.stamps, max(time_us, signed.issued_us)
            into.asked |= signed.asked
        else:
            stamps = mixed_unless((), signed.stamps)
            into.stale += 1
        values = [math.nan if value is None else value for value in each.metrics.values()]
        labels = _limit_under(stamps).columns(each.labels) if each.labels else ()
        shape, time_us = (stamps, tuple(each.metrics), labels), min(time_us, now_us)
        into.table[shape].append((time_us, *values))
        if signed and (took_us := time_us - signed.issued_us) > IN_FLIGHT_US:
            known = into.long_requests.get(shape) or LongRequests(signed.issued_us, 0)
            into.long_requests[shape] = LongRequests(
                min(known.began_us, signed.issued_us), max(known.longest_us, took_us)
            )


@lru_cache(maxsize=16)
def _limit_under(stamps: tuple[Stamp, ...]) -> LabelLimit:
    return LabelLimit()


def to_rows(table: Table, long_requests: Mapping[_Shape, LongRequests] = {}) -> list[Rows]:
    groups = []
    for (stamps, metrics, labels), rows in table.items():
        times_us, *columns = zip(*sorted(rows, key=itemgetter(0)), strict=True)
        arrays: list[Any] = [array(*_columns.values(bytearray(array("d", c)), 1, 0, False)) for c in columns]
        named = with_labels(dict(zip(metrics, arrays, strict=True)), labels, len(times_us))
        groups.append(Rows(stamps, times_us, named, long_requests.get((stamps, metrics, labels))))
    return groups


def _merge(texts: Iterable[str | None], signer: Signer) -> SignedStamps | None:
    """A request that evaluated several times is confirmed only where every answer agrees."""
    all_signed = [signer.check(text or "") for text in texts]
    if (first := min(filter(None, all_signed), key=itemgetter(1), default=None)) is None:
        return None
    stamps = first.stamps
    for signed in all_signed:
        stamps = mixed_unless(signed.stamps if signed else (), stamps)
    asked = {name for signed in all_signed if signed for name in signed.asked}
    return first._replace(stamps=stamps, asked=asked)
