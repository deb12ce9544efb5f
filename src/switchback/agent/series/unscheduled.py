"""The times for which a source had no schedule, and so no rules to count by. No I/O, and no clock."""

from collections.abc import Iterator, Sequence

from switchback.node.stamper import FOREVER_US
from switchback.wire.messages import ExperimentGrant
from switchback.wire.series import Uncertain


def scheduled_until_us(grants: Sequence[ExperimentGrant]) -> int:
    """After this, an experiment that reads series may have blocks that these grants do not reach."""
    return min((_reach_us(grant) for grant in grants if _metrics(grant)), default=FOREVER_US)


def unscheduled(
    old: Sequence[ExperimentGrant], old_us: int, new: Sequence[ExperimentGrant], now_us: int
) -> Iterator[Uncertain]:
    """What had begun before the new grants told of it. The old ones came at `old_us`."""
    reaches_us = {grant.name: _reach_us(grant) for grant in old}
    for grant in *old, *new:
        from_us = reaches_us.get(grant.name, max(old_us, _start_us(grant, now_us)))
        yield from (Uncertain(metric, from_us, now_us) for metric in _metrics(grant) if from_us < now_us)


def _metrics(grant: ExperimentGrant) -> list[str]:
    return sorted({rule.metric for run in grant.runs for rule in run.rules})


def _start_us(grant: ExperimentGrant, now_us: int) -> int:
    """A grant leaves out past blocks. If all of its blocks are to come, the cluster is yet to join."""
    first_us = grant.start_us + grant.runs[0].first_block * grant.block_us if grant.runs else FOREVER_US
    return first_us if first_us > now_us else grant.start_us


def _reach_us(grant: ExperimentGrant) -> int:
    if not grant.runs:
        return max(grant.expires_us, grant.start_us)
    end_us = grant.start_us + (grant.runs[-1].first_block + len(grant.runs[-1].arms)) * grant.block_us
    return FOREVER_US if grant.halted or grant.expires_us > end_us else end_us
