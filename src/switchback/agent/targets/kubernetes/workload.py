"""A Deployment or a StatefulSet: whether its pods are serving what was asked, and how to roll them.

Its own status will not do. That follows the whole template and the replica count, so every scaling and every
unrelated deploy would read as a change under way.
"""

import time
from collections.abc import Callable, Mapping
from typing import Any

from switchback.agent.targets.kubernetes.api import Api
from switchback.agent.targets.kubernetes.names import STATEFUL_SET, UNSET, Field, Ref, means
from switchback.agent.targets.kubernetes.paths import Json, Path, find
from switchback.agent.targets.kubernetes.pods import Pod, Pods
from switchback.agent.targets.target import Change

RESTART = Field(("metadata", "annotations", "switchback/restart"))
"""A new value replaces every pod, as `kubectl rollout restart` does."""
_LOOK_S = 0.05
Values = Mapping[Field, Any]
"""Of a pod, or of a template."""


def has(made_from: Json, values: Values) -> bool:
    return all(means(field.read(made_from), value) for field, value in values.items())


class Workload:
    def __init__(self, api: Api, ref: Ref) -> None:
        self.ref = ref
        self._api = api
        self._pods: Pods | None = None
        self._rolled_out: object = None

    def pods(self, whole: Json) -> list[Pod]:
        if not self._pods or self._pods.selector != whole["spec"]["selector"]:
            self._pods = Pods(self._api, self.ref, whole["spec"]["selector"])
        return self._pods.current()

    def take_deaths(self) -> list[str]:
        return self._pods.take_deaths() if self._pods else []

    def waits_for(self, whole: Json, asked: object, is_current: Callable[[Pod], bool]) -> str:
        """Empty if every pod has what is `asked`, and they have all been ready at once since.

        A pod that is unready after that is the arm's own behaviour, which must be measured and not excluded.
        """
        pods, restart = self.pods(whole), RESTART.read(whole["spec"]["template"])
        new = [pod for pod in pods if RESTART.read(pod.made_from) == restart and is_current(pod)]
        ready, replicas = sum(pod.ready for pod in new), whole["spec"]["replicas"]
        rollout = whole["metadata"]["uid"], restart, asked
        if len(new) == len(pods) and (ready >= replicas or self._rolled_out == rollout):
            self._rolled_out = rollout
            return ""
        self._rolled_out = None
        reasons = (f"{pod.name} has {pod.waits_for}" for pod in pods if pod.waits_for)
        why = why_not_rolling(whole) or next(reasons, "")
        counts = f"{self.ref} has {ready} of {replicas} new pods ready, and {len(pods) - len(new)} old"
        return f"{counts}; {why}" if why else counts

    def roll(self, change: Change, values_for: Callable[[Json], Values], *, dry_run: bool = False) -> None:
        """`values_for` is given the template."""

        def paths(whole: Json) -> dict[Path, Any]:
            values = dict(values_for(template := whole["spec"]["template"]))
            if change.restart:
                values[RESTART] = change.restart
            elif not has(template, values):  # Going back, so the pods that never left can stay.
                pods = self._pods.last_seen() if self._pods else []
                if stayed := next((pod for pod in pods if pod.ready and has(pod.made_from, values)), None):
                    values[RESTART] = RESTART.read(stayed.made_from)
            return {
                ("spec", "template", *field.path): None if value is UNSET else field.written(value)
                for field, value in values.items()
            }

        whole = self._api.apply(self.ref, paths, dry_run=dry_run)
        if change.is_control:
            self._api.release(self.ref, whole)
            if self.ref.kind == STATEFUL_SET:
                self._delete_broken_pods(whole, values_for(whole["spec"]["template"]))

    def _delete_broken_pods(self, whole: Json, control: Values) -> None:
        """A StatefulSet waits for ever for a pod that treatment broke, even with a template on control."""
        generation = whole["metadata"]["generation"]
        while self._api.get(self.ref)["status"].get("observedGeneration", 0) < generation:
            time.sleep(_LOOK_S)  # Until then, it would make the same pod again.
        for pod in self.pods(whole):
            if not (pod.ready or pod.ends or has(pod.made_from, control)):
                self._api.delete_pod(pod.name)


def why_not_rolling(whole: Json) -> str:
    spec = whole["spec"]
    if spec.get("paused"):
        return "it is paused"
    if find(spec, ("updateStrategy", "type")) == "OnDelete":
        return "its updateStrategy is OnDelete, which replaces no pod"
    if find(spec, ("updateStrategy", "rollingUpdate", "partition")):
        return "its updateStrategy has a partition, which keeps some pods as they are"
    return ""
