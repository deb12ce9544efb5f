"""Each kind of object, on a real API server and its controllers, with the chart's rights."""

import signal
import threading

import pytest

from examples.kubernetes.manifests import autoscaler, workload
from switchback.agent.targets.dry_run import answer
from switchback.agent.targets.kubernetes import api, ownership
from switchback.agent.targets.target import TargetError
from switchback.wire.vouch import CacheQuestion
from tests.agent.kubernetes.shop import apply, container, serves
from tests.waiting import strike, until


@pytest.mark.parametrize("kind", ["Deployment", "StatefulSet"])
def test_a_change_serves_only_once_no_other_pod_runs_and_a_broken_one_is_undone(shop, kind):
    shop.deploy(workload(kind))
    target = shop.target(
        f"{kind.lower()}/fares", pool="env.POOL", image="image", cpu="resources.requests.cpu"
    )
    until(lambda: serves(target, pool=8, image="fares:1", cpu=0.1))
    apply(target, "e/0", pool=16, image="fares:2", cpu=0.25)
    assert (reading := target.read(threading.Event())).converging and reading.tells
    until(lambda: serves(target, pool=16, image="fares:2", cpu="250m"))
    assert shop.running() == {"16"} and shop.pools() == ["16", "16"]

    apply(target, "e/1", pool="crashes")
    until(lambda: "CrashLoopBackOff" in target.read().waits_for)
    assert container(shop.get(kind))["image"] == "fares:2"  # Leaving it out of an apply would delete it.
    stayed = shop.pids()
    apply(target, is_control=True, replaces={"pool": (16, "crashes")}, pool=16)
    until(lambda: serves(target, pool=16))
    assert shop.pools() == ["16", "16"] and stayed and stayed <= shop.pids()


def test_a_restart_replaces_every_pod_once_and_is_no_death(shop):
    shop.deploy()
    target, before, readings = shop.target(), shop.pids(), []
    until(lambda: serves(target, pool=8))
    apply(target, "e/0", is_control=True, pool=8)
    until(lambda: readings.append(target.read()) or not readings[-1].converging)
    assert before.isdisjoint(shop.pids()) and not any(each.deaths for each in readings)
    apply(target, "e/0", is_control=True, pool=8)
    assert not target.read().converging


def test_scaling_a_deploy_a_canary_and_a_crash_exclude_nothing(shop, monkeypatch):
    monkeypatch.setattr(api, "PAGE_PODS", 1)
    shop.deploy()
    target, deaths = shop.target(), []
    until(lambda: serves(target, pool=8))
    first = target.read()

    def steadily(condition):
        reading = target.read()
        assert reading.holds({"pool": 8}) and reading.unchanged_since(first)
        deaths.extend(reading.deaths)
        return condition

    def images():
        return [each.pod["spec"]["containers"][0]["image"] for each in shop.kubelet.ready(shop.namespace)]

    shop.patch(
        {
            "spec": {
                "replicas": 3,
                "template": {"spec": {"containers": [{"name": "fares", "image": "fares:2"}]}},
            }
        }
    )
    until(lambda: steadily(images() == ["fares:2"] * 3))
    (victim := shop.kubelet.ready(shop.namespace)[0]).process.kill()
    container(canary := workload(replicas=1))["env"][0]["value"] = "99"
    shop.sync(canary | {"metadata": {"name": "fares-canary"}})
    until(lambda: steadily(deaths and victim.restarts and victim.ready and "99" in shop.pools()))
    assert steadily(deaths) == [victim.pod["metadata"]["name"]]


def test_a_change_that_is_undone_between_two_readings_shows(shop):
    shop.deploy()
    target = shop.target()
    until(lambda: serves(target, pool=8))
    first = target.read()
    shop.set_pool("9")
    shop.set_pool("8")
    assert not target.read().unchanged_since(first)


def test_each_oom_kill_is_a_death(shop):
    shop.deploy()
    target, deaths = shop.target(memory="resources.limits.memory"), []
    until(lambda: serves(target, memory="256Mi"))
    apply(target, memory="1Mi")
    until(lambda: deaths.extend(target.read().deaths) or any(deaths.count(each) > 1 for each in deaths))


def test_containers_and_variables_keep_their_order(shop):
    """A variable can refer only to those before it."""
    container(manifest := workload(replicas=1))["env"].append({"name": "ALSO", "value": "$(POOL)"})
    manifest["spec"]["template"]["spec"]["containers"].append({"name": "beside", "image": "beside:1"})
    shop.deploy(manifest)
    target = shop.target(pool="fares:env.POOL", also="fares:env.ALSO", image="beside:image")
    until(lambda: serves(target, pool=8))
    apply(target, image="beside:2", also="$(POOL)0", pool=16)
    until(lambda: serves(target, image="beside:2", pool=16))
    assert [each["name"] for each in container(shop.get()).get("env", ())] == ["POOL", "ALSO"]


def test_the_next_agent_hands_back_what_a_write_took_and_its_control_is_no_sync(shop, monkeypatch):
    shop.deploy()
    target, before = shop.target(), ownership.owners(shop.get())
    with monkeypatch.context() as dying:
        dying.setattr(target.api, "_hand_back", lambda _, whole: whole)
        apply(target, "e/0", pool=16)
    assert ownership.owners(shop.get()) != before
    apply(shop.open(), is_control=True, pool=8)
    assert ownership.owners(shop.get()) == before and not target.read().synced


@pytest.mark.parametrize(
    ("name", "labels"),
    [("fares-primary", {"app": "fares-primary"}), ("a", {"app": "fares", "rollouts-pod-template-hash": "1"})],
    ids=["Flagger", "Argo Rollouts"],
)
def test_nothing_serves_beside_a_canary_controller_s_copy_though_it_has_pods_of_its_own(shop, name, labels):
    shop.deploy()
    target, copy = shop.target(), workload(replicas=1) | {"metadata": {"name": name}}
    until(lambda: serves(target, pool=8))
    copy["spec"]["selector"]["matchLabels"] = copy["spec"]["template"]["metadata"]["labels"] = labels
    shop.sync(copy)
    until(lambda: "serves in place of deployment/fares" in target.read().waits_for)
    assert (
        "Nothing would serve" in answer(target, CacheQuestion("q", {"pool": 8}, {}), target.read(), 0).problem
    )
    shop.plane.call(shop.path(name=name), method="DELETE")
    until(lambda: serves(target, pool=8))


def test_an_autoscaler_of_another_kind_reports_its_pods_deaths(shop):
    shop.deploy(workload("ReplicaSet"))
    (manifest := autoscaler(40))["spec"]["scaleTargetRef"]["kind"] = "ReplicaSet"
    shop.sync(manifest)
    target = shop.target("hpa/fares", workloads=["replicasets.apps/fares"], most="maxReplicas")
    until(lambda: serves(target, most=12))
    (victim := shop.kubelet.ready(shop.namespace)[0]).process.kill()
    assert until(lambda: target.read().deaths) == (victim.pod["metadata"]["name"],)


def test_an_autoscalers_targets_and_bounds(shop):
    shop.deploy()
    manifest = autoscaler(40)
    memory = {"name": "memory", "target": {"type": "AverageValue", "averageValue": "1Gi"}}
    manifest["spec"]["metrics"].insert(0, {"type": "Resource", "resource": memory})
    shop.sync(manifest)
    target = shop.target("hpa/fares", cpu="target.cpu", memory="target.memory", least="minReplicas")
    until(lambda: serves(target) and "FailedGetResourceMetric" in target.read().waits_for)
    apply(target, cpu=70, memory=2 << 30)
    assert [
        list(m["resource"]["target"].values())[1] for m in shop.get(manifest["kind"])["spec"]["metrics"]
    ] == ["2147483648", 70]

    shop.sync(autoscaler(40))
    with pytest.raises(TargetError, match=r"one of its targets: target\.cpu"):
        target.read()
    del target.settings["memory"]
    apply(target, cpu=70, least=3)
    until(lambda: serves(target, cpu=70, least=3))
    assert shop.get()["spec"]["replicas"] == 3 and target.read().lag_us == 2_000_000
    assert "must be greater than or equal to `minReplicas`" in target.refusal({"least": 13})
    shop.kubelet.ready(shop.namespace)[0].process.kill()
    until(lambda: target.read().deaths)


def deploy_with_config_map(shop):
    config = {
        "apiVersion": "v1",
        "kind": "ConfigMap",
        "metadata": {"name": "fares"},
        "data": {"pool.size": "8", "other": "é"},
    }
    shop.sync(config)
    source = {"configMapKeyRef": {"name": "fares", "key": "pool.size"}}
    container(manifest := workload())["env"] = [{"name": "POOL", "valueFrom": source}]
    shop.deploy(manifest)
    target = shop.target("configmap/fares", ["deployment/fares"], pool="data.pool.size")
    until(lambda: serves(target, pool=8))
    return config, target


def test_a_config_maps_key_serves_once_every_pod_has_started_with_it(shop):
    config, target = deploy_with_config_map(shop)
    apply(target, "e/0", pool=16)
    until(lambda: serves(target, pool=16))
    assert shop.running() == {"16"} and shop.get("ConfigMap")["data"] == {"pool.size": "16", "other": "é"}

    shop.sync(config)
    shop.patch({"spec": {"replicas": 3}})
    until(lambda: "8" in shop.pools())
    assert (reading := target.read()).converging and "ignoreDifferences" in reading.synced["pool"]
    apply(target, "e/0", pool=16)
    until(lambda: serves(target, pool=16))
    assert shop.running() == {"16"}

    apply(target, is_control=True, pool=8)
    until(lambda: serves(target, pool=8))
    assert shop.running() == {"8"}


@pytest.mark.parametrize(("first", "other", "restart"), [(8, 16, ""), (16, 8, "e/0")], ids=["halt", "resume"])
def test_a_container_that_restarted_during_an_abandoned_change_of_a_key_is_replaced(
    shop, first, other, restart
):
    """It read the key again, though its pod's annotations are as they were."""
    _, target = deploy_with_config_map(shop)
    apply(target, "e/0", is_control=first == 8, pool=first)
    until(lambda: serves(target, pool=first))
    shop.patch({"spec": {"paused": True}})  # As a long rollout is, for the pods that it has not reached.
    apply(target, "e/1", is_control=other == 8, pool=other)
    shop.kubelet.ready(shop.namespace)[0].process.kill()
    until(lambda: str(other) in shop.pools())

    apply(target, restart, is_control=first == 8, pool=first)
    shop.patch({"spec": {"paused": False}})
    until(lambda: serves(target, pool=first))
    assert shop.running() == {str(first)}
    apply(target, restart, is_control=first == 8, pool=first)
    assert not target.read().converging


def test_control_is_restored_after_a_second_container_is_added(shop):
    shop.deploy()
    target = shop.target()
    until(lambda: serves(target, pool=8))
    apply(target, "e/0", pool=16)
    both = [{"name": "fares"}, {"name": "beside", "image": "beside:1"}]
    shop.patch({"spec": {"template": {"spec": {"containers": both}}}})
    apply(target, is_control=True, pool=8)
    until(lambda: serves(target, pool=8))
    assert shop.running() == {"8"}


def test_control_is_restored_to_an_autoscaler_that_has_lost_one_of_its_targets(shop):
    shop.deploy()
    shop.sync(manifest := autoscaler(40))
    target = shop.target("hpa/fares", cpu="target.cpu", most="maxReplicas")
    until(lambda: serves(target))
    apply(target, cpu=70, most=3)
    manifest["spec"]["metrics"][0]["resource"]["name"] = "memory"
    shop.patch({"spec": {"metrics": manifest["spec"]["metrics"]}}, manifest["kind"])
    apply(target, is_control=True, cpu=40, most=12)
    with pytest.raises(TargetError, match="one of its targets"):
        apply(target, cpu=70, most=3)
    spec = shop.get(manifest["kind"])["spec"]
    assert (spec["maxReplicas"], spec["metrics"]) == (12, manifest["spec"]["metrics"])


def test_a_variable_that_is_given_twice_reads_as_what_the_process_gets(shop):
    container(manifest := workload())["env"].append({"name": "POOL", "value": "99"})
    shop.plane.call(shop.path(name=""), manifest)
    target = shop.target()
    until(lambda: serves(target) and not target.read().converging)
    assert shop.running() == {target.read().values["pool"]} == {"99"}
    apply(target, pool=16)
    until(lambda: serves(target, pool=16))
    assert shop.running() == {"16"}


def test_a_dry_run_says_what_would_fail_and_changes_nothing(shop):
    shop.deploy()
    target = shop.target(pool="env.POOL", cpu="resources.requests.cpu", lacking="env.LACKING")
    until(lambda: serves(target, pool=8))
    generation = shop.get()["metadata"]["generation"]
    assert target.refusal({"pool": 16}) == "" and "quantit" in target.refusal({"cpu": "much"})
    assert shop.get()["metadata"]["generation"] == generation
    assert target.read().differences({"lacking": 1}) == "lacking is '(unset)', and not 1"
    shop.patch({"spec": {"paused": True}})
    assert "paused" in target.refusal({"pool": 16})


def test_the_charts_rights_reach_nothing_else(shop):
    shop.install_agent(object="deployment/fares")

    def rules(namespace):
        path, headers = (
            "apis/authorization.k8s.io/v1/selfsubjectrulesreviews",
            {"Authorization": f"Bearer {shop.token}"},
        )
        found = shop.plane.http.post(path, json={"spec": {"namespace": namespace}}, headers=headers).json()
        own = (
            each for each in found["status"]["resourceRules"] if not each["resources"][0].startswith("self")
        )
        return sorted((*each["resources"], *each["verbs"], *each.get("resourceNames", ())) for each in own)

    until(lambda: rules(shop.namespace))
    assert rules(shop.namespace) == [("deployments", "get", "patch", "fares"), ("pods", "list", "watch")]
    assert rules("default") == []


def test_a_deleted_object_is_not_made_again(shop):
    target = shop.target()
    with pytest.raises(TargetError, match=r'"fares" (not found|is forbidden)'):
        apply(target, pool=16)
    assert shop.get(name="")["items"] == []


def test_an_expired_watch_and_a_restarted_api_server_lose_no_death(shop, monkeypatch):
    shop.deploy()
    target, deaths, codes = shop.target(), [], []
    until(lambda: serves(target, pool=8))
    watch = target.api.watch_pods

    def first_from_long_ago(selector, version):
        try:
            yield from watch(selector, version if codes else "1")
        except api.ApiError as error:
            codes.append(error.status.code)
            raise

    def has_died():
        try:
            deaths.extend(target.read().deaths)
        except TargetError:
            return 0
        return len(deaths)

    monkeypatch.setattr(target.api, "watch_pods", first_from_long_ago)
    first, second = shop.kubelet.ready(shop.namespace)
    shop.plane.api_server.kill()
    shop.plane.api_server.wait()
    first.process.kill()
    with pytest.raises(TargetError, match="cannot be reached"):
        target.read()
    shop.plane.start_api_server()
    until(lambda: has_died() and codes)
    second.process.kill()
    until(lambda: has_died() > 1)
    assert codes == [410] and deaths == [each.pod["metadata"]["name"] for each in (first, second)]


def test_a_silent_api_server_holds_up_neither_a_reading_nor_a_watch(shop, monkeypatch):
    monkeypatch.setattr(api, "WATCH_S", 1)
    target = shop.target(timeout_s=0.5)
    strike(shop.plane.api_server, signal.SIGSTOP)
    try:
        with pytest.raises(TargetError, match="longer than"):
            target.read()
        with pytest.raises(api.FAILURES):
            next(target.api.watch_pods("app", "1"))
    finally:
        shop.plane.api_server.send_signal(signal.SIGCONT)


@pytest.mark.wall_clock
def test_nothing_serves_while_pods_of_an_earlier_selector_run(shop):
    shop.deploy(manifest := workload(replicas=1))
    target = shop.target()
    until(lambda: serves(target, pool=8))
    (left,) = shop.plane.call(shop.path("ReplicaSet", ""))["items"]
    shop.plane.call(shop.path(), method="DELETE", propagationPolicy="Orphan")
    until(lambda: not shop.plane.call(shop.path(name=""))["items"])
    manifest["spec"]["selector"]["matchLabels"]["v"] = "2"
    manifest["spec"]["template"]["metadata"]["labels"]["v"] = "2"
    shop.sync(manifest)
    until(lambda: len(shop.pools()) == 2)
    assert (reading := target.read()).unserved and "earlier selector" in reading.waits_for
    path = shop.path("ReplicaSet", left["metadata"]["name"])
    shop.plane.call(path, {"spec": {"replicas": 0}}, kind="merge")
    until(lambda: serves(target, pool=8))


def test_refused_watches_use_up_no_connections(shop):
    shop.deploy()
    shop.target()
    calls = api.Api(str(shop.kubeconfig), None, "kube-system", 30)  # It has no right there.
    for _ in range(110):
        with pytest.raises(api.FAILURES, match="403"):
            next(calls.watch_pods("app=fares", "0"))
