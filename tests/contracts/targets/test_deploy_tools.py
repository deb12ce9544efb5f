"""A team's deploys go on during an experiment, and leave its objects as they would have been without it."""

import pytest

from switchback.agent.targets.kubernetes.ownership import owners
from tests.agent.kubernetes.shop import Shop, apply, serves
from tests.contracts.targets.drivers import OBJECTS
from tests.waiting import until

pytestmark = pytest.mark.wall_clock
TOOLS = {
    "helm": lambda shop, manifests: shop.helm(manifests),
    "a three-way patch, as kubectl apply": lambda shop, manifests: shop.helm(
        manifests, "--server-side=false"
    ),
    "forced, as Argo CD and Flux": lambda shop, manifests: [shop.sync(each) for each in manifests],
}


@pytest.fixture
def untouched(cluster, shop):
    yield (other := Shop(*cluster, f"{shop.namespace}-untouched"))
    other.close()


def state_of(shop, manifests):
    """The agent's annotations on a pod template stay, since removing them would replace the pods."""
    for whole in (shop.get(each["kind"]) for each in manifests):
        if template := whole.get("spec", {}).get("template"):
            assert all(key.startswith("switchback/") for key in template["metadata"].pop("annotations", ()))
        ours = [key for key in whole["metadata"].get("annotations", ()) if key.startswith("switchback/")]
        yield whole.get("spec"), whole.get("data"), ours, owners(whole)


@pytest.mark.parametrize("tool", TOOLS)
@pytest.mark.parametrize("driver", OBJECTS, ids=lambda driver: driver.__name__)
def test_deploys_go_on_and_leave_no_trace_of_the_experiment(shop, untouched, driver, tool):
    fleet = driver(None, shop)
    control, treatment = fleet.values

    def deploy():
        for each in shop, untouched:
            TOOLS[tool](each, fleet.manifests)

    def states():
        return [list(state_of(each, fleet.manifests)) for each in (shop, untouched)]

    deploy()
    target = shop.target(f"{fleet.kind}/fares", fleet.workloads, pool=fleet.field)
    until(lambda: serves(target, pool=control))
    apply(target, "e/0", pool=treatment)
    fleet.release()
    deploy()
    assert "has reset" in target.read().synced["pool"]
    apply(target, "e/0", pool=treatment)
    until(lambda: serves(target, pool=treatment))
    apply(target, is_control=True, pool=control)
    tried, never = states()
    assert tried == never

    fleet.drop_field()
    deploy()
    tried, dropped = states()
    assert tried == dropped != never
