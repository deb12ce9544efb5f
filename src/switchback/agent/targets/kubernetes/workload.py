"""A Deployment or a StatefulSet: whether its pods are serving what was asked, and how to roll them.

Its own status will not do. That follows the whole template and the replica count, so every scaling and every
unrelated deploy would read as a change under way.
"""

import time
from collections.abc import Callable, Mapping, Sequence
from typing import Any, NamedTuple

from switchback.agent.targets.kubernetes.api import Api, selector_of
from switchback.agent.targets.kubernetes.names import STATEFUL_SET, UNSET, Field, Ref, means
from switchback.agent.targets.kubernetes.paths import Json, Path, find
from switchback.agent.targets.kubernetes.pods import PRIMARY, Pod, Pods
from switchback.agent.targets.target import Change, TargetError
from switchback.node.stamper import Settings

RESTART = Field(("metadata", "annotations", "switchback/restart"))
"""A new value replaces every pod, as `kubectl rollout restart` does."""
_LOOK_S = 0.05
_MAX_LABEL_CHARACTERS = 63
Values = Mapping[Field, Any]
"""Of a pod, or of a template."""


def has(made_from: Json, values: Values) -> bool:
    return all(means(field.read(made_from), value) for field, value in values.items())


class Seen(NamedTuple):
    """A workload at one reading."""

    ref: Ref
    whole: Json
    pods: list[Pod]
    copies: list[Pod]
    orphans: Sequence[Pod] = ()
    """Those that only an earlier selector of its has. No write reaches them."""

    @property
    def replicas(self) -> int:
        return int(self.whole["spec"].get("replicas", 0))


def why_unserved(workloads: Sequence[Seen]) -> str:
    """Why no pod of theirs could vouch for a setting, whatever it is on. Empty if some can."""
    if copied := next((each for each in workloads if each.copies), None):
        return (
            f"{copied.copies[0].name} serves in place of {copied.ref}, as under Flagger or Argo Rollouts, "
            "and the agent cannot drive that copy"
        )
    if left := next((each for each in workloads if each.orphans), None):
        return (
            f"{left.orphans[0].name} is left from an earlier selector of {left.ref}, and the agent cannot "
            "drive it, so delete it and its ReplicaSet"
        )
    if not any(each.replicas for each in workloads):
        return f"{workloads[0].ref} has no replicas, so no pod shows what is serving"
    return ""


class Followed:
    """Anything that has pods."""

    def __init__(self, api: Api, ref: Ref) -> None:
        self.ref = ref
        self._api = api
        self._pods: Pods | None = None

    def take_deaths(self, serving: Settings | None) -> list[str]:
        return self._pods.take_deaths(serving) if self._pods else []

    def _see(self, whole: Json, selector: str, owner: Ref | None) -> Seen:
        if not self._pods or self._pods.selector != selector:
            self._pods = Pods(self._api, owner, selector)
        return Seen(self.ref, whole, self._pods.current(), self._pods.copies())


class Scaled(Followed):
    """An autoscaler's target of another kind. Its pods are those that the autoscaler itself goes by."""

    def look(self, target: Json) -> Seen:
        scale = self._api.get_scale(target)
        if not (selector := scale["status"].get("selector")):
            raise TargetError(f"the scale of {self.ref} has no selector, so its pods cannot be found")
        return self._see(scale, selector, None)


class Workload(Followed):
    _rolled_out: object = None
    _earlier: Sequence[Pods] = ()

    def look(self, whole: Json | None = None) -> Seen:
        whole = whole or self._api.get(self.ref)
        selector = whole["spec"]["selector"]
        labels = {
            key: [value, *[value + PRIMARY] * (0 < len(value) <= _MAX_LABEL_CHARACTERS - len(PRIMARY))]
            for key, value in selector.get("matchLabels", {}).items()
        }
        text = selector_of(labels, selector.get("matchExpressions", ()))
        if self._pods and self._pods.selector != text:
            self._earlier = *self._earlier, self._pods
        seen = self._see(whole, text, self.ref)
        own = {pod.uid for pod in seen.pods}
        left = {each: [pod for pod in each.current() if pod.uid not in own] for each in self._earlier}
        self._earlier = [each for each, pods in left.items() if pods]
        return seen._replace(orphans=[pod for pods in left.values() for pod in pods])

    def waits_for(self, seen: Seen, asked: object, is_current: Callable[[Pod], bool]) -> str:
        """Empty if every pod has what is `asked`, and they have all been ready at once since.

        A pod that is unready after that is the arm's own behaviour, which must be measured and not excluded.
        """
        whole, pods, replicas = seen.whole, seen.pods, seen.replicas
        restart = RESTART.read(whole["spec"]["template"])
        new = [pod for pod in pods if RESTART.read(pod.made_from) == restart and is_current(pod)]
        ready = sum(pod.ready for pod in new)
        rollout = whole["metadata"]["uid"], restart, asked
        if len(new) == len(pods) and (ready >= replicas or self._rolled_out == rollout):
            self._rolled_out = rollout if ready else self._rolled_out
            return ""
        self._rolled_out = None
        reasons = (f"{pod.name} has {pod.waits_for}" for pod in pods if pod.waits_for)
        why = why_not_rolling(whole) or next(reasons, "")
        counts = f"{self.ref} has {ready} of {replicas} new pods ready, and {len(pods) - len(new)} old"
        return f"{counts}; {why}" if why else counts

    def roll(
        self,
        change: Change,
        values_for: Callable[[Json], Values],
        more: Mapping[Path, Any],
        had_treatment: Callable[[Pod], bool],
        check: Callable[[Json], None] = lambda tried: None,
        *,
        dry_run: bool,
    ) -> None:
        """`values_for` is given the object, and says what its template gets. The object gets `more`."""

        def paths(whole: Json) -> dict[Path, Any]:
            values, template = dict(values_for(whole)), whole["spec"]["template"]
            if change.restart:
                values[RESTART] = change.restart
            elif not has(template, values):  # Going back, so the pods that never left can stay.
                pods = self._pods.last_seen() if self._pods else []
                if stayed := next((pod for pod in pods if pod.ready and has(pod.made_from, values)), None):
                    values[RESTART] = RESTART.read(stayed.made_from)
            return dict(more) | {
                ("spec", "template", *field.path): None if value is UNSET else field.written(value)
                for field, value in values.items()
            }

        whole = self._api.write(self.ref, paths, check, dry_run=dry_run)
        if change.is_control and self.ref.kind == STATEFUL_SET:
            self._delete_broken_pods(whole, had_treatment)

    def _delete_broken_pods(self, whole: Json, had_treatment: Callable[[Pod], bool]) -> None:
        """A StatefulSet waits for ever for a pod that treatment broke, even with a template on control.

        It would wait for any other unready pod without an agent too, so that stays.
        """
        generation = whole["metadata"]["generation"]
        while self._api.get(self.ref)["status"].get("observedGeneration", 0) < generation:
            time.sleep(_LOOK_S)  # Until then, it would make the same pod again.
        for pod in self.look(whole).pods:
            if not (pod.ready or pod.ends) and had_treatment(pod):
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
