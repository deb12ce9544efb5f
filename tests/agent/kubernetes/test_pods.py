"""Deaths, from the statuses that a kubelet reports."""

import pytest

from switchback.agent.targets.kubernetes.names import Ref
from switchback.agent.targets.kubernetes.pods import Pods, pod_of

OOM, ERROR = ({"terminated": {"exitCode": 137, "reason": reason}} for reason in ("OOMKilled", "Error"))
RUNNING, WAITING, DONE = {"running": {}}, {"waiting": {}}, {"terminated": {"exitCode": 0}}


def pod(state, restarts=0, last=None, deleted=False):
    owner = {"kind": "StatefulSet", "name": "fares", "controller": True}
    metadata = {"uid": "1", "name": "fares-0", "creationTimestamp": "", "ownerReferences": [owner]}
    metadata |= {"deletionTimestamp": "2027-01-01T00:00:00Z"} if deleted else {}
    status = {"containerStatuses": [{"state": state, "restartCount": restarts, "lastState": last or {}}]}
    return pod_of({"metadata": metadata, "spec": {"containers": []}, "status": status})


@pytest.mark.parametrize(
    ("deaths", "seen"),
    [
        (1, [pod(RUNNING), pod(OOM), pod(WAITING, 0, OOM), pod(RUNNING, 1, OOM)]),
        (3, [pod(RUNNING, 7, OOM), pod(WAITING, 9, OOM)]),
        (1, [pod(RUNNING, 7, OOM), pod(RUNNING), pod(RUNNING, 1, OOM)]),
        (0, [pod(WAITING), pod(RUNNING), pod(DONE)]),
        (0, [pod(RUNNING), pod(ERROR, deleted=True)]),
        (1, [pod(RUNNING), pod(OOM, deleted=True)]),
    ],
    ids=[
        "each step",
        "after a gap",
        "after a reboot",
        "a job done",
        "told to stop",
        "out of memory at its end",
    ],
)
def test_each_death_counts_once(deaths, seen):
    pods, died = Pods(None, Ref("statefulset", "fares"), {}), []
    for each in seen:
        pods._see([each], gone=())
        died += pods.take_deaths()
    assert died == ["fares-0"] * deaths
