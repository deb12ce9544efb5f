"""Every scenario, scaled down. Timings are reported, and not judged."""

import pytest

from verification.scenarios.play import SCENARIOS, run


@pytest.mark.parametrize("name", SCENARIOS)
def test_scenario(name, tmp_path):
    outcome = run(name, "ci", tmp_path)
    for log in tmp_path.glob("install/servers/*/log"):  # pytest shows this if the test failed.
        print(f"--- {log}\n{log.read_text(errors='replace')[-6000:]}")
    assert [finding for finding in outcome.findings if not (finding.met or finding.timed)] == []
    assert outcome.ok
