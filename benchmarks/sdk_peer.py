"""The fastest alternative to the SDK: Statsig's Python core decides, and `ddsketch` records three values.

It has every advantage: one user object for all requests, no exposure logging, and nothing is ever shipped.
Its network is off, and its rules come from memory.
"""

import json
from collections.abc import Callable
from typing import Any

from ddsketch import DDSketch
from statsig_python_core import DataStore, DataStoreResponse, Statsig, StatsigOptions, StatsigUser

UNIT = "cache-01"


def _spec(kind: str, entity: str, default: object, value: object) -> dict[str, object]:
    rule: dict[str, object] = {
        "name": "r",
        "id": "r",
        "salt": "r",
        "idType": "userID",
        "conditions": ["everyone"],
    }
    rule |= {"passPercentage": 100, "returnValue": value, "groupName": "treatment"}
    spec = {"type": kind, "entity": entity, "salt": "s", "idType": "userID", "enabled": True}
    return {"bench": spec | {"defaultValue": default, "rules": [rule]}}


RULES = {
    "feature_gates": _spec("feature_gate", "feature_gate", False, True),
    "dynamic_configs": _spec("dynamic_config", "experiment", {}, {"policy": "lfu"}),
    "layer_configs": {},
    "experiment_to_layer": {},
    "condition_map": {"everyone": {"type": "public", "idType": "userID"}},
    "has_updates": True,
    "time": 1,
}


class _Rules(DataStore):  # type: ignore[misc]
    def get(self, key: str) -> DataStoreResponse:
        return DataStoreResponse(json.dumps(RULES), 1)


def start(call: str) -> Callable[[object, list[Any]], None]:
    """A function that serves requests. `call` is `get_experiment`, or the cheaper `check_gate`."""
    options = StatsigOptions(
        data_store=_Rules(),
        disable_network=True,
        disable_all_logging=True,
        disable_country_lookup=True,
        disable_disk_access=True,
        output_log_level="none",
    )
    statsig, user = Statsig("secret-offline", options), StatsigUser(UNIT)
    statsig.initialize().wait()
    assert statsig.check_gate(user, "bench")
    assert statsig.get_experiment(user, "bench").group_name == "treatment"
    sketches = {arm: (DDSketch(), DDSketch(), DDSketch()) for arm in (True, False, "treatment", "control")}

    def by_experiment(_: object, requests: list[Any]) -> None:
        for latency, hit, error in requests:
            latencies, hits, errors = sketches[statsig.get_experiment(user, "bench").group_name]
            latencies.add(latency)
            hits.add(hit)
            errors.add(error)

    def by_gate(_: object, requests: list[Any]) -> None:
        for latency, hit, error in requests:
            latencies, hits, errors = sketches[statsig.check_gate(user, "bench")]
            latencies.add(latency)
            hits.add(hit)
            errors.add(error)

    return {"get_experiment": by_experiment, "check_gate": by_gate}[call]
