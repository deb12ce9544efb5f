"""Entries of a grant that an older node cannot read, or would misread.

One such entry would cost that node all its experiments. So the grant lists a stand-in that has expired, under
which the node runs control, excluded, in that experiment alone. The real entry follows as a byte string.

The experiments past that node's limit, the latest to start, have no stand-in. It runs control in those too,
and its requests are excluded for want of a stamp.
"""

import contextlib

import msgspec
from msgspec.structs import replace

from switchback.wire.limits import MAX_EXPERIMENTS_BEFORE
from switchback.wire.messages import ExperimentGrant, Grant

_decoder = msgspec.msgpack.Decoder(ExperimentGrant)


def as_sent(grant: Grant) -> Grant:
    newer = {each.name: each for each in grant.experiments for run in each.runs if run.names}
    listed = grant.experiments
    if len(listed) > MAX_EXPERIMENTS_BEFORE:
        by_age = sorted(listed, key=lambda each: (each.start_us, each.name))
        beyond = {each.name: each for each in by_age[MAX_EXPERIMENTS_BEFORE:]}
        listed, newer = tuple(each for each in listed if each.name not in beyond), newer | beyond
    if not newer:
        return grant
    return replace(
        grant,
        experiments=tuple(_stand_in(each) if each.name in newer else each for each in listed),
        replacements=tuple(map(msgspec.msgpack.encode, newer.values())),
    )


class _Encoded:
    """The parts of the last grant that were its cluster's, and not its node's. They are nearly all of it."""

    last: tuple[Grant, dict[str, msgspec.Raw]] | None = None


def encodable(grant: Grant) -> Grant:
    """It encodes as `as_sent(grant)` does. A halt or a new owner sends one to each node of a cluster."""
    like, parts = _Encoded.last or (None, {})
    if not (
        like
        and like.experiments is grant.experiments
        and like.rounding is grant.rounding
        and like.replacements is grant.replacements
    ):
        sent, shared = as_sent(grant), ("experiments", "rounding", "replacements")
        parts = {name: msgspec.Raw(msgspec.msgpack.encode(getattr(sent, name))) for name in shared}
        _Encoded.last = grant, parts
    return replace(grant, **parts)


def as_meant(grant: Grant) -> Grant:
    """With each replacement that this release can read."""
    if not grant.replacements:
        return grant
    real = {each.name: each for each in grant.experiments}
    for data in grant.replacements:
        with contextlib.suppress(msgspec.DecodeError, ValueError):
            entry = _decoder.decode(data)
            real[entry.name] = entry
    experiments = tuple(real[name] for name in sorted(real))
    return replace(grant, experiments=experiments, replacements=())


def _stand_in(entry: ExperimentGrant) -> ExperimentGrant:
    runs = (
        replace(run, arms=bytes(len(run.arms)), settings=run.settings[:1] * 2, names=(), withdrawn=())
        for run in entry.runs
    )
    return replace(entry, expires_us=0, runs=tuple(runs), thresholds=())
