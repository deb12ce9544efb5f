"""An experiment's history: its versions, its frozen horizon and its halt. All of it is stored in one key.

Blocks before the horizon are frozen. Grants cover only those, and a new version begins at the horizon.
The horizon only grows. Since moving it and adding a version are both a compare-and-swap on the one key,
a granted block can never get another version, whatever any clock says. Each version holds the digest of
the one before, so the latest digest vouches for the whole past.
"""

from collections.abc import Iterator
from typing import Literal

import msgspec
import zstandard
from blake3 import blake3

from switchback import formats
from switchback.clock import SECOND_US
from switchback.errors import FormatError
from switchback.schedule.durations import format_instant
from switchback.schedule.experiment import Experiment
from switchback.schedule.pauses import Pause
from switchback.schedule.suspensions import GraveLevels
from switchback.schedule.suspensions import Suspension as Suspension
from switchback.schedule.suspensions import Trip as Trip
from switchback.spans import Span, Spans, union
from switchback.wire.stamp import Arm
from switchback.wire.stops import RESTORED

FORMAT = formats.EXPERIMENT_RECORD
GUARDED_FORMAT = formats.GUARDED_EXPERIMENT_RECORD
"""Of a history that has had a pause, or was halted on its verdict. An earlier release could drop those in its
next write, so it must not read one. Neither is stored until the servers have moved on from that release."""
PLAIN_BYTES = 1_000_000
"""A larger history is stored compressed, since one transaction must hold it. An edit may fill this, and
suspensions and a restore then add to it, mostly with names that it has already."""
HALT_COMMIT_US = SECOND_US
"""A halt is dated before it commits. Leases may still begin for this long after its date."""

State = Literal["waiting", "running", "finished", "halted"]


class Version(msgspec.Struct, frozen=True, kw_only=True):
    number: int
    """From 1."""
    experiment: Experiment
    first_block: int
    """Even. The version holds until a later one's first block, which may be this same block."""
    created_us: int
    author: str
    """The id of the credential that wrote it."""
    request: str = ""
    """Chosen by the client, so that a retry can be told from a new request."""
    previous: str = ""
    """The digest of the version before."""
    digest: str = ""

    def with_digest(self) -> "Version":
        content = msgspec.json.encode(msgspec.structs.replace(self, digest=""), order="sorted")
        return msgspec.structs.replace(self, digest=blake3(content).hexdigest())


class Loss(msgspec.Struct, frozen=True, kw_only=True):
    """What a restore made of an experiment that its backup had not sealed to the end."""

    restored_us: int
    leases_end_us: int
    first_blocks: dict[str, int]
    """By cluster, the first block that is lost. So are all after it: none of them will ever be sealed."""
    halted_us: int | None = None
    """Of a halt that the backup already had."""
    ended_us: int | None = None
    """Of a halt since the restore."""

    @property
    def can_resume(self) -> bool:
        return self.halted_us is None and self.ended_us is None

    @property
    def pause(self) -> Pause:
        """As nodes are told of it, while it can be lifted."""
        return Pause(id=f"{RESTORED}{self.restored_us}", from_us=self.restored_us, stored_us=self.restored_us)


GapCause = Literal["restore", "lost_segment", "rollback"]


class Gap(msgspec.Struct, frozen=True, kw_only=True):
    """Blocks that will never be sealed, though the experiment goes on after them."""

    cause: GapCause
    first_blocks: dict[str, int]
    """By cluster."""
    end_block: int
    """Even."""
    created_us: int
    author: str


class HaltingVerdict(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """The verdict on which an experiment halted itself. Nothing that comes afterwards changes it."""

    verdict: Literal["worse", "harmful"]
    finding: str
    """Its headline, without the advice."""
    end_block: int
    """The results end before this block, as they did then."""
    withheld: bool = False
    """The numbers gave `verdict`, but a check doubted them."""

    @property
    def given(self) -> Literal["worse", "harmful", "withheld"]:
        return "withheld" if self.withheld else self.verdict

    def __str__(self) -> str:
        if self.withheld:
            return "treatment measured clearly worse, though its verdict was `withheld`"
        return f"its verdict was `{self.verdict}`"


class SetAside(msgspec.Struct, frozen=True, kw_only=True):
    """The time of an unrelated incident. The analysis also answers without the pairs that touch it."""

    from_us: int
    to_us: int
    reason: str
    created_us: int
    author: str

    def pairs(self, grid: Experiment) -> range:
        return range(max(grid.block_at(self.from_us), 0) // 2, (grid.blocks_before(self.to_us) + 1) // 2)

    def is_blind(self, grid: Experiment) -> bool:
        """Whether it was made before its first pair began."""
        return self.created_us <= grid.start_of(2 * self.pairs(grid).start)

    def described(self, grid: Experiment) -> str:
        pairs = self.pairs(grid)
        blocks = f"blocks {2 * pairs.start:,} to {2 * pairs.stop - 1:,}" if pairs else "no block"
        return f"{blocks}, for {format_instant(self.from_us)} to {format_instant(self.to_us)}: {self.reason}"


class ExperimentRecord(msgspec.Struct, frozen=True, kw_only=True):
    format: int = FORMAT
    versions: tuple[Version, ...]
    horizon: int = 0
    """The first block that is not frozen. Even."""
    halted_us: int | None = None
    halted_by: str = ""
    halt_reason: str = ""
    """As whoever halted it gave it."""
    stopped_us: int | None = None
    """If the halt had to wait for a quorum: when it was asked for, and nodes began to run control."""
    loss: Loss | None = None
    """With this, the halt is dated no later than the start of the first lost block."""
    trip: Trip | None = None
    """Set if the harm watch halted it."""
    halting_verdict: HaltingVerdict | None = None
    """Set if its verdict did."""
    webhook: str = ""
    """Often a secret, so it is in no version, and the API leaves it out."""
    set_asides: tuple[SetAside, ...] = ()
    """In the order in which they were made. None is ever removed."""
    suspensions: tuple[Suspension, ...] = ()
    """In the order in which they began."""
    repeated_from_us: int | None = None
    """Set if fleet time went back to then, after blocks had run that end later."""
    webhook_requests: dict[str, int] = {}
    """The latest edits of only the webhook, which make no version, each with the number of the one it met."""
    jump_leases_end_us: int = 0
    """If fleet time jumped ahead before it was over: when the last lease from before the jump runs out."""
    gaps: tuple[Gap, ...] = ()
    grave_levels: tuple[GraveLevels, ...] = ()
    """They come from unsealed blocks, so the API leaves them out."""
    pauses: tuple[Pause, ...] = ()
    """In the order in which they were stored. Each has only the patterns that match one of its clusters."""
    dormant_pauses: tuple[Pause, ...] = ()
    """Those with other patterns too, whole. An edit that adds such a cluster wakes them. They may be another
    team's, so the API leaves them out."""

    @classmethod
    def begin(
        cls, experiment: Experiment, now_us: int = 0, author: str = "", request: str = ""
    ) -> "ExperimentRecord":
        """A history of one version, with nothing frozen."""
        return cls(versions=()).extended(experiment, now_us, author, request)

    def extended(
        self, experiment: Experiment, now_us: int, author: str = "", request: str = ""
    ) -> "ExperimentRecord":
        """With a new version from the horizon on. `schedule.changes` decides whether that is allowed."""
        version = Version(
            number=len(self.versions) + 1,
            experiment=experiment,
            first_block=self.horizon,
            created_us=now_us,
            author=author,
            request=request,
            previous=self.versions[-1].digest if self.versions else "",
        )
        return msgspec.structs.replace(self, versions=(*self.versions, version.with_digest()))

    @property
    def experiment(self) -> Experiment:
        """As last edited. Its start and block length hold for every block."""
        return self.versions[-1].experiment

    @property
    def name(self) -> str:
        return self.experiment.name

    @property
    def halted_itself(self) -> Trip | HaltingVerdict | None:
        """Why, if it did."""
        return self.trip or self.halting_verdict

    @property
    def can_resume(self) -> bool:
        """Only a restore has stopped it. Nodes are told that it is paused."""
        return self.loss is not None and self.loss.can_resume

    @property
    def is_halted_for_good(self) -> bool:
        return self.halted_us is not None and not self.can_resume

    @property
    def leases_end_us(self) -> int | None:
        """When the last lease from before the halt runs out. None if there was no halt."""
        if self.halted_us is None:
            return None
        if self.loss:
            return self.loss.leases_end_us
        begun = self.version_at(self.experiment.block_at(self.halted_us + HALT_COMMIT_US)).number
        longest_us = max(version.experiment.lease_us for version in self.versions[:begun])
        return self.halted_us + HALT_COMMIT_US + longest_us

    @property
    def all_leases_end_us(self) -> int:
        """The same for the leases from before its halt and from before a jump. 0 if there was neither."""
        return max(self.leases_end_us or 0, self.jump_leases_end_us)

    @property
    def longest_lease_us(self) -> int:
        return max(version.experiment.lease_us for version in self.versions)

    def may_lag(self, now_us: int) -> bool:
        """A cut-off node has not heard of a jump ahead, so it may be in a block that is over for the rest."""
        return now_us < self.jump_leases_end_us and self.repeated_from_us is None

    @property
    def blocks(self) -> int:
        """How many blocks will be planned and sealed. After a halt, only those that a lease could reach."""
        if (leases_end_us := self.leases_end_us) is None:
            return self.experiment.blocks
        return min(self.horizon, self.experiment.blocks_before(leases_end_us))

    @property
    def end_us(self) -> int:
        return self.experiment.start_of(self.blocks)

    @property
    def stays_finished(self) -> bool:
        """Though fleet time has gone back to before its end. Nodes get no grant for it."""
        return self.repeated_from_us is not None and self.halted_us is None

    def state(self, now_us: int) -> State:
        if self.halted_us is not None:
            return "halted"
        if self.stays_finished:
            return "finished"
        if now_us < self.experiment.start_us:
            return "waiting"
        return "running" if now_us < self.end_us else "finished"

    def suspended(self, now_us: int) -> tuple[Suspension, ...]:
        """Those that are in force."""
        running = self.state(now_us) == "running"
        return tuple(each for each in self.bearing_suspensions if running and each.until_us is None)

    def paused(self, now_us: int) -> tuple[Pause, ...]:
        """Those that are in force, and still keep something from running."""
        return self.open_pauses if self.state(now_us) in ("waiting", "running") else ()

    @property
    def open_pauses(self) -> tuple[Pause, ...]:
        """Those that nodes are told of."""
        pauses = (*self.pauses, self.loss.pause) if self.loss else self.pauses
        return () if self.is_halted_for_good else tuple(each for each in pauses if each.until_us is None)

    def pause_leases_end_us(self, pause: Pause) -> int | None:
        """When the last lease from before it runs out. None until it is stored, since more may begin."""
        if pause.stored_us is None:
            return None
        as_wide = (each for each in self.open_pauses if each.clusters in ((), pause.clusters))
        since_us = min([pause.stored_us, *(each.stored_us for each in as_wide if each.stored_us)])
        return max(since_us + HALT_COMMIT_US + self.longest_lease_us, self.jump_leases_end_us)

    def has_pause(self, id: str) -> bool:
        return any(each.id == id for each in (*self.pauses, *self.dormant_pauses))

    @property
    def withdrawals(self) -> tuple[Suspension | Pause, ...]:
        """Every time that treatment was taken from some clusters, whoever did it."""
        return *self.suspensions, *self.pauses

    @property
    def bearing_suspensions(self) -> tuple[Suspension, ...]:
        """Without those of candidates that have been dropped."""
        names = {"", *self.experiment.arms}
        return tuple(each for each in self.suspensions if each.candidate in names)

    def withdrawn(self, cluster: str) -> set[str]:
        """The candidates that are suspended there, whether or not they have been dropped since."""
        own = (each for each in self.suspensions if each.candidate and each.until_us is None)
        return {each.candidate for each in own if each.covers(cluster)}

    @property
    def harmful_candidates(self) -> set[str]:
        return {each.candidate for each in self.suspensions if each.candidate and each.stage == "proven"}

    def arm_name(self, version: int, arm: int) -> str:
        """A stamp may name a version or an arm that this history lacks."""
        names = list(self.versions[version - 1].experiment.arms) if 0 < version <= len(self.versions) else []
        return names[arm] if arm < len(names) else Arm(arm).label

    def suspicion(self) -> Suspension | None:
        """The latest harm that treatment may have caused. Nothing may ship while there is one."""
        return next((each for each in reversed(self.bearing_suspensions) if each.suspect), None)

    def gaps_in(self, cluster: str) -> Spans:
        """As spans of blocks."""
        return union((gap.first_blocks.get(cluster, gap.end_block), gap.end_block) for gap in self.gaps)

    def lost_pairs(self) -> set[int]:
        """Those that a gap touches in any cluster."""
        spans = ((min(gap.first_blocks.values()), gap.end_block) for gap in self.gaps)
        return {block // 2 for span in spans for block in range(*span)}

    def lost_in(self, cluster: str) -> Spans:
        """The blocks that will never be sealed: its gaps, and all since a restore stopped the run."""
        if self.loss is None or cluster not in self.loss.first_blocks:
            return self.gaps_in(cluster)
        return union(self.gaps_in(cluster), [(self.loss.first_blocks[cluster], self.blocks)])

    def is_lost(self, cluster: str, block: int) -> bool:
        return any(first <= block < end for first, end in self.lost_in(cluster))

    def lost_spans_us(self, cluster: str) -> list[Span]:
        start_of = self.experiment.start_of
        return [(start_of(first), start_of(end)) for first, end in self.lost_in(cluster)]

    def version_at(self, block: int) -> Version:
        """The version that holds for a block. Before the start, that of block 0."""
        return next(version for version in reversed(self.versions) if version.first_block <= max(block, 0))

    def spans(self, first_block: int = 0, end_block: int | None = None) -> Iterator[tuple[Version, range]]:
        """The planned blocks in [first_block, end_block), in order, grouped by their version."""
        end_block = self.blocks if end_block is None else min(end_block, self.blocks)
        ends = [*(version.first_block for version in self.versions[1:]), end_block]
        for version, end in zip(self.versions, ends, strict=True):
            if blocks := range(max(version.first_block, first_block), min(end, end_block)):
                yield version, blocks

    def clusters(self) -> set[str]:
        """Every cluster that has a block."""
        return {cluster for version, _ in self.spans() for cluster in version.experiment.weights}

    def named_clusters(self) -> Iterator[str]:
        """Those of every version, whether or not it took effect."""
        return (cluster for version in self.versions for cluster in version.experiment.weights)

    def clusters_at(self, block: int) -> list[str]:
        return sorted(self.version_at(block).experiment.weights)

    def public(self) -> "ExperimentRecord":
        """Without its secret, and what comes from unsealed blocks."""
        suspensions = tuple(each.public() for each in self.suspensions)
        return msgspec.structs.replace(
            self, webhook="", suspensions=suspensions, grave_levels=(), dormant_pauses=()
        )

    def encode(self) -> bytes:
        return msgspec.json.encode(self)

    def stored(self) -> bytes:
        data = self.encode()
        return data if len(data) <= PLAIN_BYTES else zstandard.compress(data, 9)


def decode_record(data: bytes) -> ExperimentRecord:
    """Read a stored history, and check its chain."""
    try:
        plain = zstandard.decompress(data) if data.startswith(zstandard.FRAME_HEADER) else data
        record = msgspec.json.decode(plain, type=ExperimentRecord)
    except (msgspec.DecodeError, UnicodeDecodeError, zstandard.ZstdError) as error:
        raise FormatError(f"its history cannot be read: {error}") from error
    if record.format not in (FORMAT, GUARDED_FORMAT):
        raise FormatError(f"its history has format {record.format}, which needs a newer release")
    if not record.versions or record.versions[0].first_block != 0:
        raise FormatError("its history has no first version")
    previous = ""
    for number, version in enumerate(record.versions, 1):
        if (version.number, version.previous, version.digest) != (
            number,
            previous,
            version.with_digest().digest,
        ):
            raise FormatError(f"the hash chain of its history breaks at version {number}")
        previous = version.digest
    if (
        record.horizon % 2
        or not record.versions[-1].first_block <= record.horizon <= record.experiment.blocks
    ):
        raise FormatError(f"its horizon, {record.horizon}, is not a pair boundary in its last version")
    return record
