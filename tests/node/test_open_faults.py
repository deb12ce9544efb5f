"""Faults of the SDK that have no fix yet. Each test says what should hold."""

import pytest

from tests.node.processes import run
from tests.node.test_children import PATIENT


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The kernel answers with SIGBUS")
def test_an_app_outlives_a_page_that_its_disk_refuses(platform):
    program = """
import resource
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
os.truncate(node._running.stream.spool.folder.path / "page-0000000000", 0)
node.begin().record(n=1)
"""
    run(PATIENT + program)
