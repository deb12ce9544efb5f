"""What a launch's version says: the verdict that allowed it, and which clusters run treatment from when.

A launch opens with one block on control, from which the harm watch learns what is usual. Then each stage adds
the next quietest clusters or groups, and none ever goes back by the schedule. A stage has no first block
until the one before has earned it. `schedule.launching` makes these.
"""

from collections.abc import Mapping

import msgspec

from switchback.schedule.groups import Groups, quietest_first
from switchback.wire.stamp import Arm

_NEVER = 2**62


class Reach(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    clusters: int
    """How many run treatment, counted from the quietest."""
    share: float
    """Theirs, of the stated traffic."""

    def from_block(self, first_block: int) -> "Stage":
        return Stage(self.clusters, self.share, first_block)


class Stage(Reach, frozen=True):
    first_block: int


class Served(msgspec.Struct, frozen=True, omit_defaults=True):
    """What the check on deaths has read of the latest stage. It is in the history, and in no version."""

    blocks: int = 0
    """The time that the stage has really had on treatment, up to what it needs."""
    trouble: str = ""
    """Why the seals cannot be read."""
    doubt: str = ""
    """The deaths that are too many for a handover, though too few to take the launch back."""


class Launch(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    headline: str
    """Of the verdict, when it was launched."""
    judged_blocks: int
    """The verdict rests on the blocks before this one, for good."""
    tested_blocks: int
    """The experiment's own schedule ends before this one. No block runs from there to `first_block`."""
    first_block: int
    stages: tuple[Stage, ...]
    later: tuple[Reach, ...] = ()
    """The stages that have not been earned."""
    stage_blocks: int
    """What a stage must serve to earn the next."""
    guard_blocks: int
    """What the last must serve to earn the handover."""
    created_us: int
    handed_over_us: int | None = None
    """When the user said that treatment is their default."""

    @property
    def needed_blocks(self) -> int:
        """Of the latest stage."""
        return self.stage_blocks if self.later else self.guard_blocks

    def stage_at(self, block: int) -> Stage | None:
        return next((stage for stage in reversed(self.stages) if stage.first_block <= block), None)

    def treated_from(self, weights: Mapping[str, float], groups: Groups) -> dict[str, int]:
        """By cluster, its first block on treatment. It is past any end if its stage has not been earned."""
        order = (cluster for _, clusters in quietest_first(groups, weights) for cluster in clusters)
        return {
            cluster: next((stage.first_block for stage in self.stages if place < stage.clusters), _NEVER)
            for place, cluster in enumerate(order)
        }


def launched_arms(treated_from: Mapping[str, int], cluster: str, first_block: int, count: int) -> bytes:
    on_control = min(max(treated_from[cluster] - first_block, 0), count)
    return bytes([Arm.CONTROL]) * on_control + bytes([Arm.TREATMENT]) * (count - on_control)
