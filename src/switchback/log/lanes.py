"""Which raw packs a shard writes to, so that what expires together is stored together. No I/O.

A step's lane follows from the blocks that are unsealed in it, so a block's lane lasts until its seal. A
checkpoint is taken where the lane changes, so each stretch of the log can be replayed without the one before.
A chapter goes to a lane that outlasts all of the cluster's others, so a reader can walk over an expired
stretch to an older one.
"""

from collections.abc import Iterable, Mapping, Sequence

from switchback.clock import SECOND_US
from switchback.schedule.experiment import Experiment
from switchback.schedule.plan import BlockPlan
from switchback.schedule.versions import History
from switchback.segments.store import Lane
from switchback.timing import seal_delay_us


def keep_s_of(experiment: Experiment) -> int:
    """0 if it has no retention of its own."""
    return -(-(experiment.keep_raw_us or 0) // SECOND_US)


def is_overdue(plan: BlockPlan, now_us: int) -> bool:
    return now_us > plan.end_us + 2 * seal_delay_us(plan.end_us - plan.start_us)


def step_lane(unsealed: Sequence[BlockPlan], histories: Mapping[str, History], now_us: int) -> Lane:
    """The longest retention wins."""
    keeps_s = [
        keep_s_of(histories[name].versions[version - 1].experiment) if name in histories else 0
        for name, version in {(plan.experiment, plan.version) for plan in unsealed}
    ] or [0]
    return Lane(max(keeps_s), 0 in keeps_s, any(is_overdue(plan, now_us) for plan in unsealed))


def chapter_lane(cluster: str, histories: Iterable[History], apart: bool = False) -> Lane:
    experiments = (version.experiment for history in histories for version in history.versions)
    return Lane(
        max((keep_s_of(each) for each in experiments if cluster in each.weights), default=0), True, apart
    )
