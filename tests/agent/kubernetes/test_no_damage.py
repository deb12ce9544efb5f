"""What a write must leave alone, on a real API server and its controllers."""

import pytest

from examples.kubernetes.manifests import autoscaler, workload
from switchback.agent.targets.target import TargetError, ThirdValueError
from tests.agent.kubernetes.shop import apply, container, serves
from tests.waiting import until

OURS = {"pool": (8, 16)}
CONFIG = {"apiVersion": "v1", "kind": "ConfigMap", "metadata": {"name": "fares"}, "data": {"pool": "8"}}


def from_config_map(shop, kind, *others):
    shop.sync(CONFIG)
    source = {"configMapKeyRef": {"name": "fares", "key": "pool"}}
    container(manifest := workload(kind))["env"] = [{"name": "POOL", "valueFrom": source}]
    shop.deploy(manifest)
    return shop.target("configmap/fares", [*others, f"{kind.lower()}/fares"], pool="data.pool")


def uids(shop):
    return {pod["metadata"]["uid"] for pod in shop.get("Pod", "")["items"] if is_staying(pod)}


def is_staying(pod):
    return "deletionTimestamp" not in pod["metadata"]


def make_unready(shop, target):
    (pod := shop.kubelet.ready(shop.namespace)[0]).port = None
    until(lambda: target.read() and not all(each.ready for each in target._workloads[0]._pods.last_seen()))
    return pod.pod["metadata"]["uid"]


def test_a_value_that_was_set_since_the_last_reading_stays_and_the_rest_goes_to_control(shop):
    shop.deploy()
    target, ours = shop.target(pool="env.POOL", image="image"), OURS | {"image": ("fares:1", "fares:2")}
    apply(target, "e/0", replaces=ours, pool=16, image="fares:2")
    shop.set_pool("99")
    before = shop.get()["spec"]
    with pytest.raises(ThirdValueError):
        apply(target, "e/1", replaces=ours, pool=16, image="fares:2")
    assert shop.get()["spec"] == before
    apply(target, is_control=True, replaces=ours, pool=8, image="fares:1")
    assert target.read().asked == {"pool": "99", "image": "fares:1"}


def test_so_does_a_config_maps_and_no_pod_is_replaced_for_it(shop):
    target = from_config_map(shop, "Deployment")
    shop.patch({"data": {"pool": "99"}}, "ConfigMap")
    before = shop.get()["spec"]
    apply(target, "e/0", is_control=True, replaces=OURS, pool=8)
    assert (shop.get("ConfigMap")["data"], shop.get()["spec"]) == ({"pool": "99"}, before)


def test_so_does_an_autoscalers(shop):
    shop.deploy()
    shop.sync(autoscaler(50))
    target = shop.target("hpa/fares", workloads=["deployment/fares"], most="maxReplicas")
    apply(target, is_control=True, replaces={"most": (4, 6)}, most=4)
    assert shop.get("HorizontalPodAutoscaler")["spec"]["maxReplicas"] == 12


def test_a_workload_that_is_gone_keeps_no_other_from_control_and_a_retry_replaces_no_pod(shop):
    target, templates = from_config_map(shop, "Deployment", "deployment/gone"), []
    for restart, pool in ("e/0", 16), ("", 8), ("", 8), ("", 8):
        with pytest.raises(TargetError, match="404"):
            apply(target, restart, is_control=pool == 8, replaces=OURS, pool=pool)
        templates.append(shop.get()["spec"]["template"])
    assert templates[0] != templates[1] == templates[2] == templates[3]
    until(lambda: shop.running() == {"8"})


def test_an_unready_pod_from_before_the_experiment_is_not_deleted(shop):
    target = from_config_map(shop, "StatefulSet")
    uid = make_unready(shop, target)
    apply(target, "e/0", is_control=True, replaces=OURS, pool=8)
    assert uid in uids(shop)


def test_nor_is_one_that_has_the_teams_own_value(shop):
    shop.deploy(workload("StatefulSet", pool=99))
    uid = make_unready(shop, target := shop.target("statefulset/fares"))
    shop.sync(workload("StatefulSet", pool=16))
    apply(target, is_control=True, replaces=OURS, pool=8)
    assert uid in uids(shop)


def test_an_unready_pod_that_was_made_with_a_config_maps_treatment_is_deleted_by_any_agent(shop):
    apply(target := from_config_map(shop, "StatefulSet"), "e/0", replaces=OURS, pool=16)
    until(lambda: serves(target, pool=16))
    target = shop.open("configmap/fares", ["statefulset/fares"], pool="data.pool")
    uid = make_unready(shop, target)
    apply(target, is_control=True, replaces=OURS, pool=8)
    assert uid not in uids(shop)


def test_so_is_one_that_read_treatment_when_it_restarted(shop):
    target = from_config_map(shop, "StatefulSet")
    shop.patch({"spec": {"updateStrategy": {"rollingUpdate": {"partition": 2}}}}, "StatefulSet")
    apply(target, "e/0", replaces=OURS, pool=16)
    target.read()
    (pod := shop.kubelet.ready(shop.namespace)[0]).process.kill()
    until(lambda: pod.ready and pod.env["POOL"] == "16")
    seen = target._workloads[0]._pods.last_seen
    until(lambda: any(each.restarts and each.ready for each in seen()))  # Or that news could come late.
    pod.port = None
    until(lambda: any(each.restarts and not each.ready for each in seen()))
    target.read()
    apply(target, is_control=True, replaces=OURS, pool=8)
    assert pod.pod["metadata"]["uid"] not in uids(shop)


def test_a_treatment_that_admission_would_rewrite_is_not_written(shop, monkeypatch):
    shop.deploy()
    target = shop.target(image="image")
    patch = target.api._patch

    def pinning(ref, whole, changed, **how):
        container(changed)["image"] += "@sha256:1"
        return patch(ref, whole, changed, **how)

    monkeypatch.setattr(target.api, "_patch", pinning)
    assert "fares:2@sha256:1" in target.refusal({"image": "fares:2"})
    with pytest.raises(TargetError, match="would store"):
        apply(target, "e/0", image="fares:2")
    assert container(shop.get())["image"] == "fares:1"
