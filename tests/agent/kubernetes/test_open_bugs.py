"""Bugs of Kubernetes targets that are still open. Each test says what should be so."""

import pytest

from examples.kubernetes.manifests import workload
from switchback.agent.targets.kubernetes.names import Ref, autoscaler_field
from switchback.agent.targets.kubernetes.ownership import managers
from switchback.agent.targets.kubernetes.pods import Pods
from switchback.agent.targets.kubernetes.readers import reads
from switchback.agent.targets.kubernetes.workload import why_not_rolling
from tests.agent.kubernetes.shop import apply, container, serves
from tests.agent.kubernetes.test_objects import deploy_with_config_map
from tests.agent.kubernetes.test_pods import OOM, RUNNING, pod
from tests.agent.rig import Agent
from tests.agent.test_halt_reach import kill_with_its_watchdog
from tests.agent.test_open_bugs import open_bug, should
from tests.waiting import until


@open_bug("A later `envFrom` may hide a key, and a `subPath` may leave it out.")
@pytest.mark.parametrize(
    "given",
    [
        {"envFrom": [{"configMapRef": {"name": "fares"}}, {"configMapRef": {"name": "overrides"}}]},
        {"volumeMounts": [{"name": "v", "subPath": "LOG"}]},
    ],
    ids=["hidden", "left out"],
)
def test_a_key_that_may_not_reach_a_container_is_not_taken_as_read(given):
    spec = {"containers": [given], "volumes": [{"name": "v", "configMap": {"name": "fares"}}]}
    should(not reads({"spec": spec}, "fares", "POOL"))


@open_bug("Only exit codes wait for the settings that their pod served.")
def test_a_pod_that_runs_out_of_memory_in_the_next_rollout_is_no_death_of_the_next_arm():
    pods = Pods(None, Ref("statefulset", "fares"), "")
    pods._see([pod(RUNNING)], gone=())
    assert not pods.take_deaths({"pool": 16})
    pods._see([pod(OOM, deleted=True)], gone=())
    should(not pods.take_deaths(None) + pods.take_deaths({"pool": 8}))


@open_bug("A pending restore does not name the object that it is owed to.")
def test_a_halt_does_not_pass_after_the_agent_is_pointed_at_another_object(rig, shop):
    shop.deploy()
    shop.sync(other := workload() | {"metadata": {"name": "other"}})
    shop.install_agent(object="deployment/fares", workloads=["deployment/other"])
    own = (
        "--cluster",
        rig.create(arms='control.pool = "8"\ntreatment.pool = "16"'),
        "--name=fares",
        "--timeout=20s",
    )
    own += "--setting=pool=env.POOL", f"--kubeconfig={shop.kubeconfig}", f"--namespace={shop.namespace}"
    agent = Agent(rig, *own, "--kubernetes=deployment/fares")
    until(lambda: container(shop.get())["env"][0]["value"] == "16")
    kill_with_its_watchdog(agent)
    assert rig.cli("halt", "e", check=False).returncode == 1
    successor = Agent(rig, *own, f"--kubernetes=deployment/{other['metadata']['name']}")
    until(lambda: not rig.cli("halt", "e", check=False).returncode or "on treatment" in successor.said())
    should(rig.cli("halt", "e", check=False).returncode == 1)


@open_bug("Only the agent that saw the selector change knows of the pods that it left.")
def test_a_new_agent_does_not_vouch_beside_orphaned_pods_on_treatment(shop):
    shop.deploy(manifest := workload(replicas=1))
    apply(target := shop.target(), "e/0", pool=16)
    until(lambda: serves(target, pool=16))
    shop.plane.call(shop.path(), method="DELETE", propagationPolicy="Orphan")
    until(lambda: not shop.plane.call(shop.path(name=""))["items"])
    for labels in (
        manifest["spec"]["selector"]["matchLabels"],
        manifest["spec"]["template"]["metadata"]["labels"],
    ):
        labels["v"] = "2"
    shop.sync(manifest)
    successor = shop.open()
    until(lambda: sorted(shop.pools()) == ["16", "8"] and "0 of 1" not in successor.read().waits_for)
    should(not serves(successor, pool=8))


@open_bug("It makes a deleted pod from treatment's revision again, so a halt never reaches it.")
def test_a_stateful_set_with_no_rolling_update_is_refused():
    should(why_not_rolling({"spec": {"updateStrategy": {"type": "RollingUpdate"}}}))


@open_bug("Its manager is looked for only under the path of autoscaling/v2.")
def test_the_deploy_tool_of_an_autoscaler_of_the_first_version_is_found():
    target = {"type": "Utilization", "averageUtilization": 40}
    helm = {"manager": "helm", "apiVersion": "autoscaling/v1", "operation": "Apply"}
    helm["fieldsV1"] = {"f:spec": {"f:targetCPUUtilizationPercentage": {}}}
    metrics = [{"type": "Resource", "resource": {"name": "cpu", "target": target}}]
    whole = {"metadata": {"managedFields": [helm]}, "spec": {"metrics": metrics}}
    should(managers(whole, autoscaler_field("target.cpu", whole).path) == [helm])


@open_bug("A replacement drops the agent's mark, so it looks like another agent's control.")
def test_a_deploy_that_replaces_the_object_is_a_sync(shop):
    shop.deploy()
    apply(target := shop.target(), "e/0", pool=16)
    shop.plane.call(shop.path(), workload(), "PUT", fieldManager="helm")
    reading = target.read()
    assert reading.asked == {"pool": "8"}
    should(reading.synced)


@open_bug("Treatment's value is handed back to both of the field's managers.")
def test_a_deploy_meets_no_conflict_though_the_field_was_once_set_by_hand(shop):
    shop.helm([workload(pool=2)])
    shop.set_pool("8")
    shop.helm([workload()])
    apply(shop.target(), "e/0", pool=16)
    chart = shop.plane.folder / shop.namespace
    should(not shop.plane.helm("upgrade", "fares", chart, "-n", shop.namespace).returncode)


@open_bug("The template keeps the last experiment's digest, and times have whole seconds.")
def test_pods_that_a_deploy_made_in_the_second_of_its_change_have_the_key(shop, monkeypatch):
    config, target = deploy_with_config_map(shop)
    apply(target, "e/0", is_control=True, pool=8)
    until(lambda: serves(target, pool=8))
    shop.sync(config | {"data": {"pool.size": "16"}})
    shop.patch({"spec": {"template": {"metadata": {"annotations": {"checksum": "b"}}}}})
    until(lambda: shop.running() == {"16"} and len(shop.pools()) == 2)
    created = min(each.pod["metadata"]["creationTimestamp"] for each in shop.kubelet.ready(shop.namespace))
    monkeypatch.setattr(
        "switchback.agent.targets.kubernetes.objects.managers",
        lambda *_: [{"time": created, "operation": "Update"}],
    )
    should(target.read().holds({"pool": 16}))
