"""Another placement: one owner has every shard, for as long as it has room. journal/what-a-server-costs.md
says why it is not used. Any benchmark of a local install runs it so:

    PYTHONPATH=$PWD/benchmarks/one_owner python -m benchmarks.scale --row farepath
"""

import sys
from collections.abc import Iterable


def _first(shard: str, names: Iterable[str]) -> str:
    return min(names)


if sys.orig_argv[1:3] == ["-m", "switchback.server"]:
    import os

    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    from switchback.server.placement import assigner, assignment, load

    assigner.PACKED_US = load.FULL_US  # type: ignore[attr-defined]
    assignment._highest = _first  # type: ignore[assignment]
