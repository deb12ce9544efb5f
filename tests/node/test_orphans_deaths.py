"""A forked child that ends after its parent, with no stream of its own."""

import pytest

import switchback
from tests.node.processes import run
from tests.node.test_children import PATIENT
from tests.node.test_deaths import deaths
from tests.waiting import until

UNSEEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="Its parent's spool has gone")


@pytest.mark.parametrize(
    ("ending", "count"),
    [
        ("1 / 0", 1),
        ("os._exit(3)", 1),
        ("sys.exit()", 0),
        pytest.param("signal.raise_signal(9)", 1, marks=UNSEEN),
    ],
)
def test_a_child_that_dies_after_its_parent_has_closed_is_a_death(platform, ending, count):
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
    assert len(deaths(platform)) == count
