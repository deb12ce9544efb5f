"""An S3 store that has lost what it acknowledged."""

import shutil

import switchback
from tests.deploy.test_s3 import seaweed, shared_seaweed  # noqa: F401
from tests.waiting import until


def test_a_lost_object_is_put_back_or_else_wait_finds_it(seaweed, install, cli, tmp_path):  # noqa: F811
    cli("up", install.folder, "--s3", seaweed.url)
    node = switchback.connect("c", spool_dir=tmp_path / "spool")
    node.begin().record(latency_ms=1.0)
    assert node.close(60) and "The install is whole" in cli("wait", install.folder).stdout
    objects = seaweed.client(install.manifest().id)

    def keys():
        return {item["path"] for item in objects.list("raw").collect()}

    install.kill("s1")
    objects.delete(list(lost := keys()))
    install.up()
    until(lambda: keys() >= lost)
    assert "The install is whole" in cli("wait", install.folder).stdout

    shutil.move(install.data("s1") / "server" / "recent", tmp_path)
    objects.delete(list(keys()))
    waited = cli("wait", install.folder, check=False)
    assert waited.returncode == 1 and "Data is lost: the bucket lacks" in waited.stderr
