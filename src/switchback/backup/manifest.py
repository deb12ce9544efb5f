"""The bytes of `backup.json`. Its packs come last, a page on each line, so that none need be held whole."""

from collections.abc import Iterable, Iterator, Mapping
from itertools import islice
from pathlib import Path

import msgspec
from blake3 import blake3
from msgspec.structs import asdict, replace

from switchback import formats
from switchback.api.backup import Snapshot
from switchback.backup.by_pack import ByPack
from switchback.errors import FormatError, InputError
from switchback.segments.replicated.transport import PackName
from switchback.segments.store import Ref

FORMAT = formats.BACKUP
PACKS_PER_LINE = 1000
_END = b"}}}"
"""Of the packs, the contents and the whole."""


class Contents(msgspec.Struct, frozen=True):
    snapshot: Snapshot
    packs: Mapping[PackName, int]
    """Each with its least size."""
    lost: list[Ref] = []
    """Segments that the install itself could not read."""
    is_cut_short: bool = False
    """Some of those lead to others, which are not here either."""


class _Manifest(msgspec.Struct, frozen=True):
    format: int
    digest: str = ""
    contents: msgspec.Raw = msgspec.Raw()


def digest_of(contents: Contents) -> str:
    hashed = blake3()
    for line in _lines(contents):
        hashed.update(line)
    return hashed.hexdigest()


def encoded(contents: Contents, digest: str) -> Iterator[bytes]:
    yield f'{{"format":{FORMAT},"digest":"{digest}","contents":'.encode()
    yield from _lines(contents)
    yield b"}"


def read(file: Path) -> tuple[str, Contents]:
    """With its digest."""
    try:
        with open(file, "rb") as lines:
            first = lines.readline()
            is_paged = first.endswith(b'"packs":{\n')
            whole = msgspec.json.decode(first + (_END if is_paged else lines.read()), type=_Manifest)
            if whole.format > FORMAT:
                raise InputError(f"{file} has format {whole.format}, which needs a newer release.")
            raw, packs = bytes(whole.contents), ByPack[int]()
            hashed = _take_pages(lines, packs, blake3(raw[:-2])) if is_paged else blake3(raw)
        if whole.format != FORMAT or hashed.hexdigest() != whole.digest:
            raise ValueError("its digest is wrong")
        contents = msgspec.json.decode(raw, type=Contents)
    except (msgspec.DecodeError, ValueError) as error:
        raise FormatError(f"{file} is damaged ({error}). Use another folder.") from error
    packs.update(contents.packs.items())
    return whole.digest, replace(contents, packs=packs)


def _take_pages(lines: Iterable[bytes], packs: ByPack[int], hashed: blake3) -> blake3:
    for line in lines:
        if line.rstrip() == _END:
            return hashed.update(_END[:2])
        hashed.update(line)
        packs.update(msgspec.json.decode(b"{%s}" % line.removeprefix(b","), type=dict[PackName, int]).items())
    raise ValueError("it is cut short")


def _lines(contents: Contents) -> Iterator[bytes]:
    others = {name: value for name, value in asdict(contents).items() if name != "packs"}
    yield msgspec.json.encode(others | {"packs": {}})[:-2] + b"\n"
    left, comma = iter(contents.packs.items()), b""
    while page := dict(islice(left, PACKS_PER_LINE)):
        yield comma + msgspec.json.encode(page)[1:-1] + b"\n"
        comma = b","
    yield _END[:2]
