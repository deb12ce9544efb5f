"""A pause that was answered is stored, and nothing runs treatment between its receipts and its end."""

import math
from collections.abc import Iterator
from fnmatch import fnmatchcase

from switchback.wire.stamp import Status
from verification.simulation.evidence import Evidence
from verification.simulation.rawlog import Stored
from verification.simulation.story import seconds


def check(evidence: Evidence, stored: Stored) -> Iterator[str]:
    for name, id in evidence.pauses:
        if all(each.id != id for each in stored.final[name].pauses):
            yield f"the pause {id} of {name} was answered, and is not stored"
    confirmed_us = {(name, id): at_us for at_us, name, id in evidence.confirmed_pauses}
    for name, values in stored.records.items():
        lease_us = max(each.experiment.lease_us for each in stored.final[name].versions)
        for pause in stored.final[name].pauses:
            states = [(us, one) for us, record in values for one in record.pauses if one.id == pause.id]
            ended_us = next((at_us for at_us, one in states if one.until_us), math.inf)
            if any(at_us > ended_us and not one.until_us for at_us, one in states):
                yield f"the pause {pause.id} of {name} came back after its end"
            if pause.until_us and not pause.lifted_by and pause.until_us < (pause.ends_us or math.inf):
                yield f"the pause {pause.id} of {name} ended, though nobody lifted it"
            leases_end_us = evidence.fleet_time(states[0][0]).high_us + lease_us
            for n, served in enumerate(evidence.requests):
                client, began_us = served.client, served.began_us
                stamps = (each for each in served.first_stamps if each.experiment == name)
                if began_us >= ended_us or all(each.status is not Status.CONFIRMED for each in stamps):
                    continue
                if not any(fnmatchcase(client.cluster, each) for each in pause.clusters or "*"):
                    continue
                who = f"request {n} of {client.name} at {seconds(began_us)} has an arm of {name}"
                if served.clock_was_true and evidence.fleet_time(began_us).low_us > leases_end_us:
                    yield f"{who}, more than a lease after the pause {pause.id}"
                # Nothing can speak for a clone that is not known, a stopped clock, or an operator's mark.
                is_excused = client.lineage or client.marked or not served.clock_was_true
                if began_us > confirmed_us.get((name, pause.id), math.inf) and not is_excused:
                    yield f"{who}, though the pause {pause.id} was confirmed"
