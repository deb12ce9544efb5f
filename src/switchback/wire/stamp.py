"""What a node applied to a request. A stamp is made once and never changed."""

from collections.abc import Container, Iterable, Mapping
from enum import IntEnum
from functools import cached_property, lru_cache

import msgspec

from switchback.wire.limits import MAX_CANDIDATES, Count, Label


class Arm(IntEnum):
    """A number from 0 to `MAX_CANDIDATES`. Only the two that every experiment has are listed.

    A version with candidates gives each number its name."""

    CONTROL = 0
    TREATMENT = 1

    @classmethod
    def _missing_(cls, value: object) -> "Arm | None":
        return _FURTHER_ARMS.get(value)

    @property
    def label(self) -> str:
        return self.name.lower()


def _further_arm(number: int) -> Arm:
    arm = int.__new__(Arm, number)
    arm._name_, arm._value_ = f"CANDIDATE_{number}", number
    return arm


_FURTHER_ARMS: dict[object, Arm] = {n: _further_arm(n) for n in range(len(Arm), MAX_CANDIDATES + 1)}


class Status(IntEnum):
    """Anything but CONFIRMED excludes the measurement, and is the reason given in the seal."""

    CONFIRMED = 0
    EXPIRED = 1
    """The grant's lease ran out."""
    CLOCK = 2
    """The clock error spans two arms."""
    HALTED = 3
    APPLYING = 4
    """The flip callback has not returned yet."""
    APPLY_FAILED = 5
    MIXED = 6
    """A cache node served the request under another stamp. The only exclusion that may say treatment."""
    SUSPENDED = 7

    @property
    def label(self) -> str:
        return self.name.lower()

    @property
    def is_stopped(self) -> bool:
        """Whether the node may not run treatment at all for now."""
        return self in (Status.EXPIRED, Status.HALTED, Status.SUSPENDED)


class Stamp(msgspec.Struct, frozen=True, array_like=True, gc=False):
    experiment: Label
    version: Count
    block: Count
    """The block in which the request began."""
    arm: Arm
    status: Status


class SharedStamps(tuple[Stamp, ...]):
    """The stamps of many groups, as one object. What follows from them is worked out once."""

    @cached_property
    def by_experiment(self) -> dict[str, Stamp]:
        return {stamp.experiment: stamp for stamp in self}

    @cached_property
    def _hash(self) -> int:
        return super().__hash__()

    def __hash__(self) -> int:
        return self._hash


def by_experiment(stamps: tuple[Stamp, ...]) -> Mapping[str, Stamp]:
    return (stamps if isinstance(stamps, SharedStamps) else SharedStamps(stamps)).by_experiment


class _TokenStamp(Stamp, frozen=True):
    """A node that knows only two arms reads any other as mixed, and skips these fields."""

    real_arm: Arm | None = None
    real_status: Status = Status.MIXED


_token_decoder = msgspec.msgpack.Decoder(tuple[_TokenStamp, ...])


def encode_token(stamps: Iterable[Stamp]) -> bytes:
    """Stamps as they go from node to node."""
    return msgspec.msgpack.encode(
        [
            _TokenStamp(s.experiment, s.version, s.block, Arm.CONTROL, Status.MIXED, s.arm, s.status)
            if s.arm > Arm.TREATMENT
            else s
            for s in stamps
        ]
    )


@lru_cache(maxsize=64)
def decode_token(token: bytes) -> tuple[Stamp, ...]:
    """Raises what msgspec does."""
    return tuple(
        Stamp(
            s.experiment, s.version, s.block, s.real_arm or s.arm, s.real_status if s.real_arm else s.status
        )
        for s in _token_decoder.decode(token)
    )


def stamp_for(experiment: str, stamps: Iterable[Stamp]) -> Stamp | None:
    return next((stamp for stamp in stamps if stamp.experiment == experiment), None)


def mixed_unless(agreed: Container[Stamp], stamps: Iterable[Stamp]) -> tuple[Stamp, ...]:
    """A confirmed stamp stays so only if the other side of the request had it too."""
    return tuple(
        stamp
        if stamp.status is not Status.CONFIRMED or stamp in agreed
        else msgspec.structs.replace(stamp, status=Status.MIXED)
        for stamp in stamps
    )
