"""A workload's pods, kept current by a watch, and the deaths of their containers.

A crash, an OOM kill and an eviction by the kubelet are deaths, whatever the exit code. A pod that is deleted,
or whose node shuts down, was told to stop. stops.py says when the end of such a pod is a death.

A watch that ends for any reason is replaced by a new list at the next reading. Deaths are the growth of
counts in each pod's status, so those of that gap are found late, and none twice.
"""

import threading
from collections.abc import Iterable, Sequence
from concurrent.futures import Future
from datetime import UTC, datetime
from typing import NamedTuple

from switchback.agent.targets.kubernetes.api import FAILURES, Api
from switchback.agent.targets.kubernetes.names import DEPLOYMENT, STATEFUL_SET, Ref
from switchback.agent.targets.kubernetes.paths import Json, find
from switchback.agent.targets.kubernetes.stops import Stops
from switchback.node.stamper import Settings

PRIMARY = "-primary"
"""Flagger serves from a copy of a Deployment, and adds this to its name and to one of its labels."""
_ROLLOUT_LABEL = "rollouts-pod-template-hash"
_KEPT = "name", "env", "envFrom", "image", "resources", "volumeMounts"


class Pod(NamedTuple):
    uid: str
    name: str
    workload: Ref | None
    is_of_rollout: bool
    """Argo Rollouts made it."""
    made_from: Json
    """Its annotations, containers and volumes, in the shape of a template."""
    created: str
    ends: datetime | None
    """When its grace period is over, if it is being deleted."""
    finished: bool
    ready: bool
    waits_for: str
    restarts: int
    deaths: int
    told_to_stop: bool
    exit_codes: dict[str, int]
    """Of the containers that have ended since it was told to, but for those that `deaths` has."""

    def may_serve(self, now: datetime) -> bool:
        """One that is being deleted may still drain its connections."""
        return not self.finished and (self.ends is None or now < self.ends)


def pod_of(whole: Json) -> Pod:
    metadata, status = whole["metadata"], whole.get("status", {})
    containers = [*status.get("initContainerStatuses", ()), *status.get("containerStatuses", ())]
    conditions = {each["type"]: each for each in status.get("conditions", ())}
    reasons = [find(each, ("state", "waiting", "reason")) for each in containers]
    reasons.append(find(conditions, ("PodScheduled", "reason")))
    spec = {
        kind: [{key: each.get(key) for key in _KEPT} for each in whole["spec"].get(kind, ())]
        for kind in ("containers", "initContainers")
    }
    spec["volumes"] = whole["spec"].get("volumes", [])
    ends = metadata.get("deletionTimestamp")
    told_to_stop = bool(ends) or find(conditions, ("DisruptionTarget", "status")) == "True"
    is_evicted = status.get("reason") == "Evicted"
    dead = 1 if is_evicted else sum(_is_dead(each, told_to_stop) for each in containers)
    exit_codes = {
        each.get("name", ""): end["exitCode"]
        for each in containers
        if told_to_stop and not is_evicted and not _is_dead(each, told_to_stop)
        if (end := find(each, ("state", "terminated")))
    }
    return Pod(
        uid=metadata["uid"],
        name=metadata["name"],
        workload=_workload_of(metadata),
        is_of_rollout=_ROLLOUT_LABEL in metadata.get("labels", ()),
        made_from={"metadata": {"annotations": metadata.get("annotations")}, "spec": spec},
        created=metadata["creationTimestamp"],
        ends=datetime.fromisoformat(ends) if ends else None,
        finished=status.get("phase") in ("Succeeded", "Failed"),
        ready=not ends and find(conditions, ("Ready", "status")) == "True",
        waits_for=next(filter(None, reasons), ""),
        restarts=(restarts := sum(each.get("restartCount", 0) for each in containers)),
        deaths=restarts + dead,
        told_to_stop=told_to_stop,
        exit_codes=exit_codes,
    )


def _workload_of(metadata: Json) -> Ref | None:
    """Selectors may overlap, as with a canary's. A ReplicaSet is named for its Deployment and its hash."""
    owner: Json = next((each for each in metadata.get("ownerReferences", ()) if each.get("controller")), {})
    if owner.get("kind") == "ReplicaSet" and (suffix := find(metadata, ("labels", "pod-template-hash"))):
        return Ref(DEPLOYMENT, owner["name"].removesuffix(f"-{suffix}"))
    return Ref(STATEFUL_SET, owner["name"]) if owner.get("kind") == "StatefulSet" else None


def _is_dead(container: Json, told_to_stop: bool) -> bool:
    """It has died, and has not been restarted yet."""
    state = container.get("state", {})
    end = find(container, ("lastState", "terminated")) if "waiting" in state else state.get("terminated")
    return bool(end) and (end.get("reason") == "OOMKilled" or (end["exitCode"] != 0 and not told_to_stop))


class Pods:
    def __init__(self, api: Api, workload: Ref | None, selector: str) -> None:
        """With no `workload`, it has every pod that is selected."""
        self.selector = selector
        self._api, self._workload = api, workload
        self._lock = threading.Lock()
        self._pods: dict[str, Pod] = {}
        self._copies: dict[str, Pod] = {}
        self._listed: Future[None] | None = None
        """None while nothing follows them."""
        self._died: list[str] | None = None
        """None until the first list, whose deaths are from before the agent."""
        self._stops = Stops()

    def current(self) -> list[Pod]:
        """Those that may be serving."""
        if not (listed := self._listed):
            listed = self._listed = Future()
            threading.Thread(target=self._follow, args=[listed], daemon=True).start()
        listed.result(self._api.left_s())
        return self.last_seen()

    def last_seen(self) -> list[Pod]:
        now = datetime.now(UTC)
        with self._lock:
            return [pod for pod in self._pods.values() if pod.may_serve(now)]

    def copies(self) -> list[Pod]:
        """Those that a canary controller runs in the workload's place."""
        now = datetime.now(UTC)
        with self._lock:
            return [pod for pod in self._copies.values() if pod.may_serve(now)]

    def take_deaths(self, serving: Settings | None = None) -> list[str]:
        """`serving` is what all of them serve now, unless a change is under way."""
        with self._lock:
            died, self._died = self._died or [], self._died and []
            if serving is not None:
                running = (pod.uid for pod in self._pods.values() if not pod.told_to_stop)
                return died + self._stops.take(serving, running)
        return died

    def _follow(self, listed: "Future[None]") -> None:
        try:
            pods, version = self._api.list_pods(self.selector, pod_of)
            self._see(pods, gone={*self._pods, *self._copies} - {pod.uid for pod in pods})
            listed.set_result(None)
            for event, whole in self._api.watch_pods(self.selector, version):
                self._see([pod := pod_of(whole)], gone=[pod.uid] * (event == "DELETED"))
        except FAILURES as error:
            if not listed.done():
                listed.set_exception(error)
        finally:
            self._listed = None

    def _see(self, pods: Sequence[Pod], gone: Iterable[str]) -> None:
        with self._lock:
            died = []
            for pod in (each for each in pods if self._workload in (None, each.workload)):
                last = self._pods.get(pod.uid)
                counted = last.deaths if last and last.restarts <= pod.restarts else 0  # A reboot resets it.
                died += [pod.name] * (pod.deaths - counted)
                self._pods[pod.uid] = pod._replace(deaths=max(pod.deaths, counted))
                if counted <= pod.deaths:  # Or else it was dead, and counted, before it was told to stop.
                    self._stops.see(pod.uid, pod.name, pod.exit_codes)
            if self._workload and self._workload.kind == DEPLOYMENT:
                primary = Ref(DEPLOYMENT, self._workload.name + PRIMARY)
                self._copies |= {pod.uid: pod for pod in pods if pod.is_of_rollout or pod.workload == primary}
            for uid in gone:
                self._pods.pop(uid, None)
                self._copies.pop(uid, None)
                self._stops.forget(uid)
            self._died = [] if self._died is None else self._died + died
