"""Promise 1: a stored measurement has the arm and version that its node applied, and is never relabeled."""

from collections.abc import Iterator

from switchback.wire.stamp import Status
from verification.simulation.evidence import Evidence
from verification.simulation.rawlog import Stored


def check(evidence: Evidence, stored: Stored) -> Iterator[str]:
    for cluster, log in stored.logs.items():
        for row in log.rows:
            served = evidence.requests[row.n]
            who = f"measurement {row.n} of {served.client.name}"
            if (cluster, row.value) != (served.client.cluster, served.value) or not served.client.owns(
                row.stream
            ):
                yield f"{who} is stored with another cluster, stream or value"
            if row.stamps != served.stamps:
                yield f"{who} was recorded as {served.stamps}, and is stored as {row.stamps}"
            labels = [(stamp.experiment, stamp.version, stamp.block, stamp.arm) for stamp in row.stamps]
            if labels != [(s.experiment, s.version, s.block, s.arm) for s in served.first_stamps]:
                yield f"{who} began as {served.first_stamps}, and is stored as {row.stamps}"
            for stamp in row.stamps:
                name = stamp.experiment
                experiment = stored.final[name].versions[stamp.version - 1].experiment
                settings = (experiment.control, experiment.treatment)[stamp.arm]
                if (served.arms[name], served.settings.get(name)) != (stamp.arm.label, settings):
                    yield f"{who} was handed {served.arms[name]} {served.settings}, but says {stamp}"
                had = served.in_force
                if (
                    had is not None
                    and stamp.status is Status.CONFIRMED
                    and not settings.items() <= had.items()
                ):
                    yield f"{who} says {stamp}, but its cache had {had}"
