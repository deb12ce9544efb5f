"""How a cluster's streams are divided among its shards, and what the shards are called.

A shard holds the streams whose ids lie in one range. A range is bounded by two hex digits, which compare with
ids as text. The first shard has the cluster's own name, and also holds every agent's and source's stream,
because doubts and owners are worked out in one place. Any other is named for its start: `cache-01/80`.
"""

from collections.abc import Iterable

FIRST = ""
"""The start of the first range."""
END = "g"
"""The end of the last range."""


def shard_name(cluster: str, start: str) -> str:
    return cluster if start == FIRST else f"{cluster}/{start}"


def cluster_of(shard: str) -> str:
    return shard.partition("/")[0]


def start_of(shard: str) -> str:
    return shard.partition("/")[2]


def middle_of(start: str, end: str) -> str:
    """It is `start` if the range cannot be halved. So a cluster has 256 shards at most."""
    low, high = int(start or "0", 16), 256 if end == END else int(end, 16)
    return f"{(low + high) // 2:02x}" if high - low > 1 else start


def place_of(stream: str, role: str) -> str:
    """The stream belongs to the range that holds this."""
    return FIRST if role in ("agent", "source") else stream


def shard_for(cluster: str, shards: Iterable[str], stream: str, role: str) -> str:
    """`shards` are the cluster's. If they are out of date, the shard that this names refuses the stream."""
    place = place_of(stream, role)
    return max((shard for shard in shards if start_of(shard) <= place), default=cluster)
