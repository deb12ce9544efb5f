"""Which program `scripts/get-tool.sh` settles on. Its PATH here has stand-ins, and no way to download."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest

SCRIPT = Path(__file__).parents[1] / "scripts" / "get-tool.sh"
VALKEY, REDIS = "Valkey server v=9.1.0", "Redis server v=7.0.15"


def get(tmp_path, name, on_path, from_conda=None):
    def program(file, text):
        file.parent.mkdir(parents=True, exist_ok=True)
        file.write_text(f"#!/bin/sh\n{text}\n")
        file.chmod(0o755)

    path, tools = tmp_path / "bin", tmp_path / "tools"
    path.mkdir()
    for utility in "mkdir", "ln", "rm", "grep", "head", "flock":
        (path / utility).symlink_to(shutil.which(utility))
    for each, version in on_path.items():
        program(path / each, f"echo '{version}'")
    if from_conda:
        program(path / "micromamba", "true")
        program(tools / f"conda-{name}" / "bin" / name, f"echo '{from_conda}'")
    return subprocess.run([SCRIPT, tools, name], env={"PATH": str(path)}, capture_output=True, text=True)


def test_valkey_from_conda_forge_comes_before_redis(tmp_path):
    result = get(tmp_path, "valkey-server", {"redis-server": REDIS}, from_conda=VALKEY)
    assert (result.stdout.strip(), result.stderr) == (VALKEY, "")


def test_redis_stands_in_and_says_so(tmp_path):
    result = get(tmp_path, "valkey-server", {"redis-server": REDIS})
    assert result.stdout.strip() == REDIS and "Using Redis" in result.stderr


@pytest.mark.parametrize("refused", ["3.4.16", "3.5.5", "3.8.0"])
def test_an_etcd_that_the_launcher_refuses_is_never_taken(tmp_path, refused):
    result = get(tmp_path, "etcd", {"etcd": f"etcd Version: {refused}"}, f"etcd Version: {refused}")
    assert result.returncode == 1 and not (tmp_path / "tools" / "etcd").is_symlink()


def test_a_refused_etcd_on_the_path_is_passed_over(tmp_path):
    result = get(tmp_path, "etcd", {"etcd": "etcd Version: 3.4.16"}, "etcd Version: 3.5.30")
    assert result.stdout.strip() == "etcd Version: 3.5.30"


def test_no_two_runs_of_micromamba_overlap(tmp_path):
    """The stand-in fails beside another of its kind, as the real one can."""
    (mamba := tmp_path / "micromamba").write_text(
        f"#!/bin/sh\nmkdir {tmp_path}/busy && sleep 0.5 && rmdir {tmp_path}/busy &&\n"
        'mkdir -p "$5/bin" && ln -s /bin/echo "$5/bin/weed"\n'
    )
    mamba.chmod(0o755)
    env = {"PATH": f"{tmp_path}:{os.defpath}"}
    runs = [subprocess.Popen([SCRIPT, tmp_path / checkout, "weed"], env=env) for checkout in "abc"]
    assert [each.wait() for each in runs] == [0, 0, 0]
