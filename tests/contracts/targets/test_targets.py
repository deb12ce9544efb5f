"""The contract of every target, on real processes. fleet.py says what a driver gives it.

1. A row counts for an arm only if every process that could have served it was on that arm.
2. `halt` exits with 0 only once each of them is on control.
3. Deploys, scaling in and a host's reboot cost no verdict.

test_deploy_tools.py has the rest, for objects that a team also deploys.
"""

import json
import time
from typing import get_args, get_type_hints

import pytest

from switchback.agent.options import Options
from switchback.agent.targets.kubernetes.names import KINDS
from switchback.agent.targets.specs import KubernetesSpec
from tests.contracts.targets.drivers import DRIVERS
from tests.contracts.targets.fleet import CONTROL, TREATMENT
from tests.contracts.targets.run import Run, measuring
from tests.waiting import until


def test_every_kind_has_a_driver():
    of_agents = set(get_args(get_type_hints(Options)["target"])) - {type(None), KubernetesSpec}
    assert {driver.kind for driver in DRIVERS} == {*of_agents, *KINDS, "on_flip"}


@pytest.mark.wall_clock
def test_a_healthy_fleet_ships_on_rows_that_are_true(fleet, rig):
    """Blocks are short, so each event comes in a washout. In a real run it would be as small a share.

    A deploy ends about 4 s into its block, and on a busy machine after 6 s.
    """
    with measuring(fleet):
        run = Run(rig, fleet, block_s=13, washout_s=10, blocks=16)
        for event, arm in (fleet.deploy, TREATMENT), (fleet.reboot, CONTROL), (fleet.scale_in, TREATMENT):
            run.await_block(arm)
            time.sleep(0.5)
            event()
        time.sleep(max(0, run.end_s - time.time()))
        assert all(run.true_rows(run.end_s).values())
    found = rig.json("results", "e")
    assert found["verdict"] == "better", json.dumps(found["reasons"])
    until(lambda: fleet.served() == {CONTROL})


@pytest.mark.wall_clock
def test_nothing_counts_and_halt_fails_while_the_setting_reaches_no_process(fleet, rig):
    with measuring(fleet):
        run = Run(rig, fleet, block_s=5, washout_s=1, blocks=720)
        while True:
            until(lambda: fleet.served() == {TREATMENT})
            fleet.detach()
            if CONTROL not in fleet.served():
                break
            fleet.attach()  # The next flip came first.
        run.true_rows(run.await_block(CONTROL))
        halted = rig.cli("halt", "e", "--json", check=False)
        named = {each["kind"] for each in json.loads(halted.stdout)["exposures"]}
        assert (halted.returncode, named) == (1, {"on_flip" if fleet.kind == "on_flip" else "cache"})
        assert CONTROL not in fleet.served()
    fleet.attach()
    until(lambda: rig.cli("halt", "e", check=False).returncode == 0)
    assert fleet.served() == {CONTROL}
