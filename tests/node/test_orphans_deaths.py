"""A forked child that ends after its parent, with no stream of its own."""

import pytest

import switchback
from tests.node.processes import run
from tests.node.test_children import PATIENT
from tests.node.test_deaths import batches, deaths
from tests.waiting import until


@pytest.mark.parametrize(
    ("ending", "count"),
    [("1 / 0", 1), ("os._exit(3)", 1), ("sys.exit()", 0), ("signal.raise_signal(9)", 0)],
)
def test_a_child_that_outlives_its_parent_s_stream_is_unwatched_unless_it_tells(platform, ending, count):
    program = f"""
(began, beginning), (closed, closing) = os.pipe(), os.pipe()
if not os.fork():
    node.begin()
    os.write(beginning, b".")
    os.read(closed, 1)
    {ending}
os.read(began, 1)
assert node.close(90)
os.write(closing, b".")
os.wait()
"""
    run(PATIENT + program)
    with switchback.connect("cache-01") as adopter:
        assert adopter.wait_ready(90)
        until(lambda: sum(not each.close for each in list(platform.streams.values())) == 1)
    assert len(deaths(platform)) == count and len(unwatched(platform)) == 1


def test_a_parent_that_outlives_its_children_leaves_none_unwatched(platform):
    run(PATIENT + "if not os.fork():\n node.begin().record(n=1)\n sys.exit()\nos.wait()")
    assert platform.values() == [1] and not unwatched(platform)


def unwatched(platform):
    return [each for each in batches(platform) if each.cache and each.cache.unwatched_us]
