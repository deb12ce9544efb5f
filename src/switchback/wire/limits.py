"""The limits that a server enforces on nodes."""

import os
import re
from typing import Annotated

from msgspec import Meta

from switchback.errors import InputError

MAX_HELLO_BYTES = 4096
"""The largest frame before a connection has shown its credential."""
MAX_FRAME_BYTES = 4 << 20
MAX_GRANT_BYTES = 32 << 20
"""The largest frame to a node."""
MAX_PAYLOAD_BYTES = 2 << 20
"""A batch's columns, decompressed."""
MAX_GROUPS = 1024
"""In one batch."""
MAX_COLUMNS = 16_384
"""In one batch, over all its groups."""
MAX_METRICS = 256
"""In one measurement."""
MAX_EXPERIMENTS = 128
"""On one cluster at once."""
MAX_EXPERIMENTS_BEFORE = 64
"""Nodes and servers of 0.7.0 or earlier refuse a grant or a batch with more."""
MAX_CANDIDATES = 8
"""In one experiment, beside control."""
MAX_STREAMS = 20_000
"""On one shard's roster at once, with those that an unsealed block will name as missing."""

MAX_GUARD_US = 1_000_000

NAME_PATTERN = r"\A[A-Za-z0-9_][A-Za-z0-9_.:-]{0,127}\Z"
Name = Annotated[str, Meta(pattern=NAME_PATTERN)]
"""Of a cluster or an experiment. Safe in a key, a URL and a file name."""
MAX_LABEL_CHARACTERS = 128
Label = Annotated[str, Meta(min_length=1, max_length=MAX_LABEL_CHARACTERS)]
"""Of a node or a metric. Any text."""
StreamId = Annotated[str, Meta(pattern=r"\A[0-9a-f]{32}\Z")]
Count = Annotated[int, Meta(ge=0, lt=1 << 53)]
Instant = Annotated[int, Meta(ge=0, lt=1 << 53)]
"""Microseconds since 1970 UTC."""


def new_stream_id(*, first_shard: bool = False) -> str:
    """However a cluster is split, its first shard has the ids that begin with 00."""
    return "00" + os.urandom(15).hex() if first_shard else os.urandom(16).hex()


def guard_us_of(block_us: int) -> int:
    """The end of every block, where clock error may hide a flip. It is tallied as washout."""
    return min(MAX_GUARD_US, block_us // 20)


def check_cluster_name(cluster: object) -> None:
    if not (isinstance(cluster, str) and re.match(NAME_PATTERN, cluster)):
        raise InputError(f"{cluster!r} is not a cluster name. Use up to 128 letters, digits and _ . : -")


def check_label(what: str, text: object) -> None:
    if not (isinstance(text, str) and 0 < len(text) <= MAX_LABEL_CHARACTERS and text.isprintable()):
        raise InputError(f"{what} must be 1 to {MAX_LABEL_CHARACTERS} printable characters.")
