"""The index: a note of which bytes were good, so that a restart need not read them all again.

It is only a hint. It never runs ahead of the packs, since it lists what was already synced, and whatever it
lacks is found by reading. Saves alternate between two files, so a torn one costs only the latest save.
A file is a row of frames, each with a page of the packs. Pages are read up to the first that is torn.
"""

import asyncio
import contextlib
import sys
from collections.abc import Iterator, Mapping
from itertools import chain

import msgspec
from msgspec.structs import replace

from switchback import formats
from switchback.segments import pack
from switchback.segments.replicated.folder import Disk
from switchback.segments.replicated.transport import Copy, PackName

FORMAT = formats.PACK_INDEX
PAGE_PACKS = 20_000
FILES = ("index-0", "index-1")


class Index(msgspec.Struct, frozen=True):
    format: int = FORMAT
    sequence: int = 0
    scrubbed: str = ""
    """The last pack, in the order of names, that an unfinished scrub has checked."""
    copies: dict[PackName, Copy] = {}
    more: bool = False
    """Another page follows."""


async def load(disk: Disk, sizes: Mapping[str, int]) -> Index:
    """The newer file. If that is torn, the older gives the packs that it lacks."""
    files = []
    for name in FILES:
        with contextlib.suppress(OSError):
            pages = _pages(name, await disk.read(name, 0, min(sizes.get(name, 0), pack.MAX_PACK_BYTES)))
            files += [(first, pages)] if (first := next(pages, None)) else []
    files.sort(key=lambda file: -file[0].sequence)
    found = replace(files[0][0] if files else Index(), copies={}, more=False)
    for first, rest in files:
        for page in chain([first], rest):
            if page.sequence != first.sequence:
                break
            for name, copy in page.copies.items():
                found.copies.setdefault(sys.intern(name), copy)
            if not page.more:
                return found
            await asyncio.sleep(0)
    return found


async def save(disk: Disk, index: Index) -> None:
    """Its `copies` may change meanwhile."""
    file, names, offset = FILES[index.sequence % len(FILES)], list(index.copies), 0
    for first in range(0, len(names) or 1, PAGE_PACKS):
        some = {
            name: index.copies[name] for name in names[first : first + PAGE_PACKS] if name in index.copies
        }
        page = replace(index, copies=some, more=first + PAGE_PACKS < len(names))
        frame, _ = pack.encode(file, offset, [msgspec.msgpack.encode(page)])
        await disk.write(file, offset, frame)
        offset += len(frame)


def _pages(file: str, data: bytes) -> Iterator[Index]:
    at = 0
    with contextlib.suppress(msgspec.DecodeError):
        while ref := pack.read_header(file, 0, data, at):
            at = ref.offset + ref.size
            if not pack.matches(ref, body := data[ref.offset : at]):
                return
            if (page := msgspec.msgpack.decode(body, type=Index)).format != FORMAT:
                return
            yield page
