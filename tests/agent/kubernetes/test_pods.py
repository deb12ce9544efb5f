"""What pods show: deaths, from the statuses that a kubelet reports, and the keys that they are given."""

import pytest

from switchback.agent.targets.kubernetes.names import Ref
from switchback.agent.targets.kubernetes.objects import Autoscaler
from switchback.agent.targets.kubernetes.pods import Pods, pod_of
from switchback.agent.targets.kubernetes.readers import reads

OOM, ERROR = ({"terminated": {"exitCode": 137, "reason": reason}} for reason in ("OOMKilled", "Error"))
RUNNING, WAITING, DONE = {"running": {}}, {"waiting": {}}, {"terminated": {"exitCode": 0}}
BY_KUBELET = [{"type": "DisruptionTarget", "status": "True", "reason": "TerminationByKubelet"}]
EVICTED, SHUT_DOWN = ({"conditions": BY_KUBELET, "reason": reason} for reason in ("Evicted", "Terminated"))


def pod(state, restarts=0, last=None, deleted=False, **more):
    owner = {"kind": "StatefulSet", "name": "fares", "controller": True}
    metadata = {"uid": "1", "name": "fares-0", "creationTimestamp": "", "ownerReferences": [owner]}
    metadata |= {"deletionTimestamp": "2027-01-01T00:00:00Z"} if deleted else {}
    status = {"containerStatuses": [{"state": state, "restartCount": restarts, "lastState": last or {}}]}
    return pod_of({"metadata": metadata, "spec": {"containers": []}, "status": status | more})


@pytest.mark.parametrize(
    ("deaths", "seen"),
    [
        (1, [pod(RUNNING), pod(OOM), pod(WAITING, 0, OOM), pod(RUNNING, 1, OOM)]),
        (3, [pod(RUNNING, 7, OOM), pod(WAITING, 9, OOM)]),
        (1, [pod(RUNNING, 7, OOM), pod(RUNNING), pod(RUNNING, 1, OOM)]),
        (0, [pod(WAITING), pod(RUNNING), pod(DONE)]),
        (0, [pod(RUNNING), pod(ERROR, deleted=True)]),
        (1, [pod(RUNNING), pod(OOM, deleted=True)]),
        (
            1,
            [pod(RUNNING), pod(RUNNING, **EVICTED), pod(DONE, **EVICTED), pod(DONE, deleted=True, **EVICTED)],
        ),
        (1, [pod(RUNNING), pod(ERROR, **EVICTED)]),
        (0, [pod(RUNNING), pod(ERROR, **SHUT_DOWN)]),
    ],
    ids=[
        "each step",
        "after a gap",
        "after a reboot",
        "a job done",
        "told to stop",
        "out of memory at its end",
        "evicted, and exits with 0",
        "evicted, and killed",
        "its node shuts down",
    ],
)
def test_each_death_counts_once(deaths, seen):
    pods, died = Pods(None, Ref("statefulset", "fares"), ""), []
    for each in seen:
        pods._see([each], gone=())
        died += pods.take_deaths()
    assert died == ["fares-0"] * deaths


def ended(code):
    return {"terminated": {"exitCode": code}}


@pytest.mark.parametrize(
    ("control", "treatment", "deaths"),
    [
        (0, 139, {"C": 0, "T": 2}),
        (1, 134, {"C": 0, "T": 2}),
        (0, 2, {"C": 0, "T": 2}),
        (139, 0, {"C": 3, "T": 0}),
        (1, 1, {"C": 0, "T": 0}),
        (0, 143, {"C": 0, "T": 0}),
        (0, 137, {"C": 0, "T": 0}),
    ],
)
def test_a_crash_on_being_stopped_is_told_once_and_under_the_arm_that_it_served(control, treatment, deaths):
    pods, found = Pods(None, Ref("statefulset", "fares"), ""), {"C": 0, "T": 0}
    for arm in "CTCTTCC":
        pods._see([pod(RUNNING)], gone=())
        found[arm] += len(pods.take_deaths({"pool": arm}))
        last = pod(ended(control if arm == "C" else treatment), deleted=True)
        pods._see([last], gone=())
        pods._see([last], gone=[last.uid])
        assert not pods.take_deaths()
    assert found == deaths


def test_a_pod_that_was_dead_before_it_was_deleted_dies_once():
    pods, died = Pods(None, Ref("statefulset", "fares"), ""), []
    for each in pod(RUNNING), pod(ended(139)), pod(ended(139), deleted=True):
        pods._see([each], gone=())
        died += pods.take_deaths({"pool": 8})
    assert died == ["fares-0"]


OURS, MOUNT = {"name": "fares"}, {"volumeMounts": [{"name": "v"}]}
ALL_KEYS = {"envFrom": [{"configMapRef": OURS}]}


@pytest.mark.parametrize(
    ("container", "volume", "is_read"),
    [
        ({"env": [{"name": "A", "valueFrom": {"configMapKeyRef": OURS | {"key": "POOL"}}}]}, {}, True),
        ({"env": [{"name": "A", "valueFrom": {"configMapKeyRef": OURS | {"key": "other"}}}]}, {}, False),
        (ALL_KEYS, {}, True),
        (ALL_KEYS | {"env": [{"name": "POOL", "value": "8"}]}, {}, False),
        ({"envFrom": [{"configMapRef": {"name": "fares-7k2"}}]}, {}, False),
        (MOUNT, {"configMap": OURS}, True),
        ({}, {"configMap": OURS}, False),
        (MOUNT, {"configMap": OURS | {"items": [{"key": "other"}]}}, False),
        (MOUNT, {"projected": {"sources": [{"configMap": OURS | {"items": [{"key": "POOL"}]}}]}}, True),
    ],
)
def test_each_way_to_read_a_key(container, volume, is_read):
    for kind in "containers", "initContainers":
        spec = {"containers": [], kind: [container], "volumes": [{"name": "v", **volume}]}
        made = pod_of({"metadata": {"uid": "", "name": "", "creationTimestamp": ""}, "spec": spec})
        assert reads({"spec": spec}, "fares", "POOL") == reads(made.made_from, "fares", "POOL") == is_read


def test_an_autoscaler_that_calls_itself_active_may_not_be_reading_the_driven_metric():
    read = [{"type": "Resource", "resource": {"name": "cpu"}}, {"type": ""}]
    whole = {"status": {"conditions": [{"type": "ScalingActive", "status": "True"}], "currentMetrics": read}}
    for field, why in (
        ("target.cpu", ""),
        ("target.queue", "hpa/fares cannot read the metric of target.queue"),
    ):
        assert Autoscaler(None, Ref("hpa", "fares"), {"a": field}, ())._why_unused(whole, []) == why
