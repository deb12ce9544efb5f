"""A node says that it applies an experiment only if its app has asked for that very one."""

import pytest

import switchback
from switchback.agent.openfeature import SwitchbackProvider
from tests.node.processes import run
from tests.node.test_children import PATIENT
from tests.node.test_deaths import batches


def is_applied(platform):
    return batches(platform)[-1].cache is None


@pytest.mark.parametrize("name", ["eviction", "evicton"])
def test_a_parent_passes_on_the_names_that_its_children_ask_for(platform, name):
    child = f"request = node.begin(); request.settings({name!r}); request.record(n=1); os._exit(0)"
    run(PATIENT + f"if not os.fork(): {child}\nos.wait()")
    assert (platform.values(), is_applied(platform)) == ([1], name == "eviction")


@pytest.mark.parametrize("key", ["eviction", "eviction.misspelt", "another"])
def test_a_flag_that_is_not_found_applies_nothing(platform, key):
    with switchback.connect("cache-01") as node:
        assert node.wait_ready(90)
        SwitchbackProvider(node).resolve_string_details(key, "control")
    assert is_applied(platform) == (key == "eviction")


@pytest.mark.parametrize(
    "ask", ["node.begin().settings('eviction')", "handed.arm('eviction')", "handed.stamps"]
)
def test_the_ask_of_a_child_that_serves_one_job_counts(platform, ask):
    run(PATIENT + f"handed = node.begin()\nif not os.fork(): {ask}; os._exit(0)\nos.wait()")
    assert is_applied(platform)
