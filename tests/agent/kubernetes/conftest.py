import itertools

import pytest

from examples.kubernetes.control_plane import ControlPlane
from examples.kubernetes.stand_ins import Kubelet, serve_metrics
from tests.agent.kubernetes.shop import Shop

_numbers = itertools.count()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with ControlPlane(tmp_path_factory.mktemp("kubernetes")) as plane, Kubelet(plane) as kubelet:
        serve_metrics(plane, kubelet)
        plane.start_controller_manager()
        yield plane, kubelet


@pytest.fixture
def shop(cluster):
    shop = Shop(*cluster, f"shop-{next(_numbers)}")
    yield shop
    shop.close()
