"""One checker for each promise. Each yields what is wrong, and calls none of the logic that it judges."""

from verification.simulation.checkers import (
    confirmation,
    counting,
    labels,
    marks,
    one_shard,
    pauses,
    schedule,
    sealing,
    unconfirmed,
)
from verification.simulation.evidence import Evidence
from verification.simulation.rawlog import Stored

PROMISES = {
    "promise 1": labels.check,
    "promise 2": confirmation.check,
    "promise 3": counting.check,
    "promise 4": schedule.check,
    "promise 5": sealing.check,
    "one shard": one_shard.check,
    "marks": marks.check,
    "pauses": pauses.check,
    "unconfirmed": unconfirmed.check,
}


def broken_promises(evidence: Evidence, stored: Stored) -> dict[str, list[str]]:
    return {name: found for name, check in PROMISES.items() if (found := list(check(evidence, stored)))}
