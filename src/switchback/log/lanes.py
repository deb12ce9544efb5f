"""Which raw packs a shard writes to, so that what expires together is stored together. No I/O.

A step's lane follows from the blocks that are unsealed in it, so a block's lane lasts until its seal. A
checkpoint is taken where the lane changes, so each stretch of the log can be replayed without the one before.
A chapter goes to a lane that outlasts all of the cluster's others, so a reader can walk over an expired
stretch to an older one.

Late rows are kept as their experiment's other rows are. While an experiment's record cannot be read, any row
may be one of its own, so all go to a lane that outlasts every `keep_raw`.
"""

from collections.abc import Iterable, Mapping, Sequence

from switchback.clock import SECOND_US
from switchback.schedule.experiment import Experiment
from switchback.schedule.plan import BlockPlan
from switchback.schedule.rules import KEEP_RAW_RANGE_US
from switchback.schedule.versions import ExperimentRecord
from switchback.segments.store import Lane
from switchback.timing import LATEST_SEAL_US, seal_delay_us

UNKNOWN_KEEPS_S = frozenset({0, KEEP_RAW_RANGE_US[1] // SECOND_US})
ALWAYS_OVERDUE_US = 2 * LATEST_SEAL_US + 1
"""After its end, however long a block is."""
_LATE_LANE_US = 10 * SECOND_US
"""Late batches come in runs, and each change of lane costs a checkpoint."""


def keep_s_of(experiment: Experiment) -> int:
    """0 if it has no retention of its own."""
    return -(-(experiment.keep_raw_us or 0) // SECOND_US)


def is_overdue(plan: BlockPlan, now_us: int) -> bool:
    return now_us > plan.end_us + 2 * seal_delay_us(plan.end_us - plan.start_us)


def step_lane(
    unsealed: Sequence[BlockPlan],
    records: Mapping[str, ExperimentRecord],
    now_us: int,
    also_s: Iterable[int] = (),
) -> Lane:
    """The longest retention wins. `also_s` are more of them, as `keep_s_of` gives them."""
    keeps_s = [
        keep_s_of(records[name].versions[version - 1].experiment) if name in records else 0
        for name, version in {(plan.experiment, plan.version) for plan in unsealed}
    ] or [0]
    keeps_s += also_s
    is_apart = any(is_overdue(plan, now_us) for plan in unsealed if plan.end_us < now_us)
    return Lane(max(keeps_s), 0 in keeps_s, is_apart)


def chapter_lane(
    cluster: str, records: Iterable[ExperimentRecord], apart: bool = False, also_s: Iterable[int] = ()
) -> Lane:
    experiments = (version.experiment for record in records for version in record.versions)
    keeps_s = (keep_s_of(each) for each in experiments if cluster in each.weights)
    return Lane(max([0, *also_s, *keeps_s]), True, apart)


class LateLanes:
    """A step's lane is chosen before it takes a batch. So a late batch asks for a lane, and waits for it."""

    def __init__(self) -> None:
        self._asked_us: dict[int, int] = {}

    def keeps_s(self, worked_us: int) -> list[int]:
        return [keep_s for keep_s, asked_us in self._asked_us.items() if worked_us - asked_us < _LATE_LANE_US]

    def admit(self, lane: Lane, late_for: Iterable[ExperimentRecord], from_us: int, worked_us: int) -> bool:
        """Whether that lane is kept for long enough, for rows of these experiments from that time on."""
        keeps_s = {
            keep_s_of(version.experiment)
            for record in late_for
            for version, _ in record.spans(record.experiment.block_at(from_us))
        }
        self._asked_us |= dict.fromkeys(keeps_s, worked_us)
        return all(keep_s <= lane.keep_s if keep_s else lane.or_install for keep_s in keeps_s)
