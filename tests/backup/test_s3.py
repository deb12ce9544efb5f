"""Out of a bucket, and into another folder of it."""

import shutil

import pytest

import switchback
from switchback.backup.folder import BackupFolder
from switchback.backup.restore import restore
from switchback.errors import UnavailableError
from switchback.segments import recent
from tests.backup.test_restore import sealed_everywhere, seals, traffic
from tests.deploy.test_s3 import seaweed, shared_seaweed
from tests.fleet.test_live import create
from tests.waiting import until

__all__ = ["seaweed", "shared_seaweed"]


def test_a_backup_needs_nothing_of_the_bucket_that_it_came_from(seaweed, install, other, cli, tmp_path):
    cli("up", install.folder, "--s3", seaweed.url)
    with traffic(tmp_path / "spool"):
        create("eviction", {}, {}, blocks=2)
        sealed_everywhere("eviction", 1)
        cli("backup", tmp_path / "backup")
    before = seals("eviction")
    install.down()
    objects = seaweed.client(install.manifest().id)
    objects.delete([item["path"] for page in objects.list() for item in page])

    cli("restore", tmp_path / "backup", other.folder, "--s3", seaweed.url)
    install.config_path.write_bytes(other.config_path.read_bytes())
    assert seals("eviction") == before
    cli("audit", "eviction")
    assert {path.parent.name for path in other.data("s1").rglob("raw-*")} <= {"recent"}


def test_a_restore_s_retention_deletes_nothing_of_the_history_before_it(seaweed, install, cli, tmp_path):
    def keys():
        return {item["path"] for item in objects.list().collect() if "raw/" in item["path"]}

    def record():
        with switchback.connect("c", spool_dir=tmp_path / "spool") as node:
            node.begin().record(latency_ms=1.0)
            assert node.flush(60)

    cli("up", install.folder, "--s3", seaweed.url)
    objects = seaweed.client(install.manifest().id)
    record()
    cli("backup", tmp_path / "backup")
    record()
    install.down()
    before = keys()
    shutil.move(install.folder / "data", tmp_path / "before")

    cli("restore", tmp_path / "backup", install.folder)
    (folder,) = {key.partition("raw/")[0] for key in keys() - before}
    objects.put(unneeded := f"{folder}raw/0/{'f' * 32}", b"as from a writer that gave up")
    cli("retention", "5s", "--force")
    until(lambda: unneeded not in keys())
    assert keys() >= before
    record()
    assert "The install is whole" in cli("wait", install.folder).stdout


def test_what_a_restore_has_just_put_is_put_back(seaweed, install, cli, tmp_path, monkeypatch):
    def restored():
        keys = (item["path"] for item in objects.list().collect())
        return {k: bytes(objects.get(k).bytes()) for k in keys if "restored-" in k and "probes/" not in k}

    def restore_with_power_cuts(count):
        def progress(text):
            if text.startswith("Waiting") and len(cuts) < count:
                cuts.append(restored())
                objects.delete(list(cuts[-1]))

        cuts = []
        restore(BackupFolder(tmp_path / "backup"), install, None, None, "", progress)
        return cuts

    monkeypatch.setattr(recent, "WRITTEN_OUT_S", 0)
    cli("up", install.folder, "--s3", seaweed.url)
    objects = seaweed.client(install.manifest().id)
    with switchback.connect("c", spool_dir=tmp_path / "spool") as node:
        node.begin().record(latency_ms=1.0)
        assert node.flush(60)
    cli("backup", tmp_path / "backup")
    install.down()
    shutil.move(install.folder / "data", tmp_path / "before")

    with pytest.raises(UnavailableError, match=r"keeps losing objects.\nThe install stays closed"):
        restore_with_power_cuts(100)
    objects.delete(list(restored()))  # The next try would not miss that one's checkpoints.
    first, second = restore_with_power_cuts(2)
    assert len(first) > 2 and first == second and first.items() <= restored().items()
    assert "The install is whole" in cli("wait", install.folder).stdout


def test_an_install_is_rebuilt_from_its_bucket_alone(seaweed, install, cli, tmp_path):
    cli("up", install.folder, "--s3", seaweed.url)
    with traffic(tmp_path / "spool"):
        create("eviction", {}, {}, blocks=2)
        sealed_everywhere("eviction", 1)
    before = seals("eviction")
    install.kill("s1")
    shutil.rmtree(install.folder / "data")
    cli("rebuild", install.folder, "--disks-are-current")
    assert seals("eviction") == before
    cli("audit", "eviction")
    assert "Nothing is lost" in cli("give-up", install.folder).stdout


def test_a_restored_install_is_rebuilt_in_its_own_folder_after_a_power_cut_of_the_store(
    seaweed, install, cli, tmp_path, monkeypatch
):
    def keys():
        return {item["path"] for item in objects.list().collect() if "probes/" not in item["path"]}

    def run(name):
        with traffic(tmp_path / "spool"):
            create(name, {}, {}, blocks=2)
            sealed_everywhere(name, 1)
        return seals(name)

    monkeypatch.setattr(recent, "WRITTEN_OUT_S", 0)
    cli("up", install.folder, "--s3", seaweed.url)
    objects = seaweed.client(install.manifest().id)
    cli("backup", tmp_path / "backup")
    create("replaced", {}, {}, blocks=600)
    install.down()
    shutil.rmtree(install.folder / "data")
    restore(BackupFolder(tmp_path / "backup"), install, None, None, "", print)
    restored, before = keys(), run("eviction")
    for _ in range(2):
        install.kill("s1")
        objects.delete(list(keys() - restored))
        cli("rebuild", install.folder, "--disks-are-current")
        assert seals("eviction") == before and "replaced" not in cli("list").stdout
        assert all(key.startswith("restored-") for key in keys() - restored)
        restored = keys()
    cli("audit", "eviction")
    assert "The install is whole" in cli("wait", install.folder).stdout
