"""What an install in several regions tells its servers and its nodes."""

import subprocess
import sys
import tarfile
from pathlib import Path

import pytest

from switchback.cli.scanner import in_turn
from switchback.config import install_key
from switchback.deploy import rotation
from switchback.deploy.install import Install
from switchback.deploy.kubernetes import servers_of
from switchback.deploy.machines import make_bundles
from switchback.deploy.zones import dealt

SERVERS = servers_of("switchback", "lab", 3)
IN_REGIONS = dealt(SERVERS, ["eu/a", "us/a", "ap/a"])


def key_in(release, path):
    with tarfile.open(Path(__file__).parents[1] / f"upgrade/sdk-{release}.tar.gz") as archive:
        program = archive.extractfile("src/switchback/config.py").read().decode()
    program += f"print(install_key(load_config({str(path)!r}).authority))"
    return subprocess.check_output([sys.executable, "-c", program], text=True).strip()


@pytest.mark.parametrize("release", ["0.5.0", "0.8.0"])
def test_nodes_of_earlier_releases_read_the_file_and_find_their_spools(release, tmp_path, monkeypatch):
    monkeypatch.setattr(rotation, "_settled", Install.manifest)
    make_bundles(install := Install(tmp_path / "prod"), SERVERS)
    key = install_key(install.config.authority)
    assert install.config.regions_by_address == {}
    make_bundles(install, IN_REGIONS)
    for _ in range(4):
        config = install.config
        assert key_in(release, install.config_path) == install_key(config.authority) == key
        assert config.regions_by_address == dict(zip(config.ingest, ["eu", "us", "ap"], strict=True))
        rotation.rotate_certificates(install)


def test_a_scan_goes_to_the_home_of_its_cluster_first(tmp_path):
    make_bundles(install := Install(tmp_path / "prod"), IN_REGIONS)
    eu, us, ap = install.config.api
    assert in_turn(install.config, 1, "ap") == [ap, us, eu]
    assert in_turn(install.config, 1, "") == [us, ap, eu]


@pytest.mark.parametrize(
    ("servers", "said", "zone"),
    [
        (IN_REGIONS, "", "eu/a"),
        (IN_REGIONS, "west-1b", "eu/west-1b"),
        (IN_REGIONS, "us/b", "us/b"),
        (SERVERS, "west-1b", "west-1b"),
        (SERVERS, "", ""),
    ],
)
def test_the_zone_of_a_pod_is_in_the_region_of_its_bundle(tmp_path, servers, said, zone):
    make_bundles(install := Install(tmp_path / "prod"), servers)
    assert install.bundle(servers[0].name).settings(tmp_path, "", said).zone == zone
