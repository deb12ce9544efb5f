"""A full disk that copies on write refuses a mapped page with SIGBUS, as a truncated file does."""

import pytest

from tests.node.processes import run
from tests.node.test_children import PATIENT
from tests.node.test_deaths import deaths

REFUSE = """
import resource
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
folder = node._running.stream.spool.folder.path
def refuse(name): os.truncate(folder / name, 0)
"""


def dropped(platform):
    return [each for stream in platform.streams.values() for each in stream.dropped]


def test_an_app_outlives_a_page_that_its_disk_refuses(platform):
    program = """
node.begin().record(n=0)
assert node.flush(90)
refuse("page-0000000000")
node.begin().record(n=1)
assert not (folder / "page-0000000000").exists(), "an adopter would take it for whole"
node.flush(90)
node.begin().record(n=2)
"""
    run(PATIENT + REFUSE + program)
    assert platform.values() == [0, 1, 2] or (platform.values() == [0, 2] and dropped(platform))
    assert not deaths(platform)


@pytest.mark.parametrize("name", ["page-children", "page-roster"])
def test_so_do_its_children(platform, name):
    program = f"""
(refused, refusing) = os.pipe()
if not os.fork():
    os.read(refused, 1)
    node.begin().record(n=1)
    sys.exit()
refuse("{name}")
os.write(refusing, b".")
assert os.wait()[1] == 0
"""
    run(PATIENT + REFUSE + program)
    assert platform.values() == [1] and dropped(platform) and not deaths(platform)
