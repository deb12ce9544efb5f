import pytest

from switchback.deploy.install import Install


@pytest.fixture
def other(tmp_path):
    install = Install(tmp_path / "other")
    yield install
    install.kill("s1")
