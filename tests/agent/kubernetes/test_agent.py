"""`agent --kubernetes` in an experiment, with the chart's arguments and rights."""

import shutil
import time

import pytest

from examples.kubernetes.manifests import workload
from tests.agent.kubernetes.shop import container
from tests.agent.rig import Agent, call, free_port
from tests.agent.test_halt_reach import kill_with_its_watchdog
from tests.waiting import until


def start(rig, shop, *options, treatment='"16"', **plan):
    shop.deploy()
    own = *shop.install_agent(object="deployment/fares"), "--kubeconfig", shop.kubeconfig, *options
    cluster = rig.create(arms=f'control.pool = "8"\ntreatment.pool = {treatment}', **plan)
    port, times = free_port(), ("--poll=200ms", "--timeout=20s")
    agent = Agent(rig, "--cluster", cluster, "--setting=pool=env.POOL", "--monitor", port, *times, *own)
    agent.url = f"http://127.0.0.1:{port}"
    return agent


def is_confirmed(agent):
    return call(f"{agent.url}/health")[1]["cache_confirmed"] == {"e": "treatment"}


def status(rig):
    return " ".join(rig.cli("status", check=False).stdout.split())


def test_a_sync_from_git_is_named_and_undone_but_a_rollback_by_hand_stands(rig, shop):
    agent = start(rig, shop)
    until(lambda: is_confirmed(agent))
    assert shop.running() == {"16"}
    shop.sync(workload())
    until(lambda: "argocd-controller has reset env.POOL" in status(rig))
    until(lambda: is_confirmed(agent))
    assert shop.running() == {"16"} and "ignoreDifferences" in status(rig)

    shop.set_pool("8")
    until(lambda: "Somebody put it back on control" in status(rig) and shop.running() == {"8"})
    assert not is_confirmed(agent)
    shop.set_pool("16")
    until(lambda: is_confirmed(agent))
    agent.kill()
    until(lambda: shop.running() == {"8"})


def test_it_outlives_the_api_server_and_its_successor_needs_no_disk(rig, shop):
    agent = start(rig, shop)
    until(lambda: is_confirmed(agent))
    pids = shop.pids()
    shop.plane.api_server.kill()
    until(lambda: not is_confirmed(agent))
    shop.plane.start_api_server()
    until(lambda: is_confirmed(agent))
    assert shop.pids() == pids

    kill_with_its_watchdog(agent)
    shutil.rmtree(rig.folder / "state")
    assert rig.cli("halt", "e", check=False).returncode == 1 and shop.running() == {"16"}
    agent.start()
    until(lambda: shop.running() == {"8"})
    until(lambda: not rig.troubles())


def test_a_crash_loop_goes_back_to_control_and_its_pods_are_deaths_of_treatment(rig, shop):
    plan = {"block": "10s", "clusters": ("a",), "more": "auto_halt = false"}
    agent = start(rig, shop, "--converges-within=5s", treatment='"crashes"', **plan)
    until(lambda: any("is stuck" in line and "crashes" in line for line in agent.said().splitlines()))
    until(lambda: shop.running() == {"8"})

    def dead_pods():
        for block in rig.sealed_past("e", "a", time.time()):
            detail = rig.json("blocks", "e", "--cluster", "a", "--block", block["block"])["detail"]
            yield from (block["arm"] for each in detail["died"] if each["node"].startswith("fares-"))

    until(lambda: "treatment" in dead_pods())


@pytest.mark.parametrize(
    ("arguments", "cause"),
    [
        ("fares --setting image", "KIND/NAME"),
        ("deploy/../x --setting image", "KIND/NAME"),
        ("deploy/fares", "env.VARIABLE"),
        ("hpa/fares --setting pool=env.POOL", "target.METRIC"),
        ("cm/fares --setting pool=data.pool", "--used-by"),
        ("sts/fares --setting a=image --setting b=image", "same field"),
        ("sts/fares --setting image --context other", "'other' not found"),
    ],
)
def test_bad_arguments_are_refused(cli, cluster, arguments, cause):
    own = "--kubeconfig", cluster[0].kubeconfig(), "--kubernetes", *arguments.split()
    refused = cli("agent", "--cluster", "a", *own, check=False)
    assert refused.returncode == 1 and cause in refused.stderr


def test_it_drives_a_quantity_and_its_watchdog_restores_that(rig, shop):
    shop.deploy()
    own = *shop.install_agent(object="deployment/fares"), "--kubeconfig", shop.kubeconfig, "--timeout=20s"
    cluster = rig.create(arms="control.cpu = 0.1\ntreatment.cpu = 0.25")
    agent = Agent(rig, "--cluster", cluster, "--setting=cpu=resources.requests.cpu", *own)
    until(lambda: "for treatment" in agent.said() or agent.process.poll() is not None)
    assert agent.process.poll() is None
    agent.kill()
    until(lambda: container(shop.get())["resources"]["requests"]["cpu"] == "100m")
