"""Backups of the stored formats 1 to 5. Each release made its own, of its data folder in tests/upgrade."""

import json
import tarfile
from pathlib import Path

import pyarrow.parquet as pq
import pytest

from switchback.cli.client import Client
from tests.upgrade.test_stored import within

HERE = Path(__file__).parent


@pytest.mark.parametrize("release", ["0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0"])
def test_it_restores_whole(release, install, cli, tmp_path):
    with tarfile.open(HERE / "old-backups.tar.gz") as archive:
        archive.extractall(tmp_path / "backups", filter="data")
    with tarfile.open(HERE.parent / f"upgrade/stored-{release}.tar.gz") as archive:
        expected = json.load(archive.extractfile("s1/expected.json"))
    cli("restore", tmp_path / "backups" / release, install.folder)
    client = Client(patience_s=60)
    sealed = {path: answer for path, answer in expected["answers"].items() if path.endswith("/blocks")}
    assert len(sealed) >= 2
    for path, answer in sealed.items():
        assert within(answer, client.get(path)), path
        cli("audit", path.split("/")[-2])
    cli("export", "open", tmp_path / "export")
    rows = sum(pq.read_metadata(file).num_rows for file in (tmp_path / "export" / "raw").rglob("*.parquet"))
    assert rows == expected["recorded"]
