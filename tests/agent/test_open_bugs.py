"""Bugs of the agent's targets that are still open. Each test says what should be so."""

import subprocess
import sys
import threading

import pytest

from switchback.agent.targets.crashes import Crashes
from switchback.agent.targets.rules import Action, Returned, Want, Wanted, choose
from switchback.agent.targets.specs import ValkeySpec
from switchback.agent.targets.state import State
from switchback.agent.targets.target import Reading, TargetError
from switchback.agent.targets.valkey.second_opinions import SecondOpinions
from switchback.agent.targets.valkey.server import DEFAULT_PARAMETERS, Valkey
from switchback.agent.targets.valkey.topology import Contact, Deployment, Topology
from switchback.errors import UnavailableError
from tests.agent.deployments import Sentinel, pair
from tests.agent.rig import LFU, LRU, Cache
from tests.waiting import until


class OpenBugError(Exception):
    """Only the last check of a test raises it, so a set-up that breaks is no expected failure."""


def should(is_so):
    if not is_so:
        raise OpenBugError


def open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=OpenBugError, reason=reason)


@open_bug("A replica that no Sentinel lists, as after SENTINEL RESET, leaves at once.")
async def test_a_replica_that_still_replicates_stays_a_member_though_it_is_not_listed(bare_rig):
    both = [f"127.0.0.1:{each.port}" for each in pair(bare_rig)]
    seed = ValkeySpec(f"valkey://{both[0]}", None, DEFAULT_PARAMETERS, timeout_s=30)
    listed = Topology(frozenset(both[:1]), (), frozenset())
    members, is_complete = SecondOpinions(Deployment(seed, sentinel=True)).members(listed, both)
    should(both[1] in members or not is_complete)


@open_bug("CONFIG RESETSTAT hides a CONFIG REWRITE just before it.")
def test_a_treatment_that_was_saved_just_before_a_reset_of_the_counts_is_taken_out_of_the_file(bare_rig):
    cache, state = Cache(bare_rig), State()
    valkey = Valkey(cache.url, None, DEFAULT_PARAMETERS, 30)

    def drive(*wants):
        nonlocal state
        for second in range(6):
            wanted = Wanted(frozenset(valkey.settings), wants, state.pending)
            state, action, *_ = choose(state, wanted, valkey.read(), second * 10**6, 0)
            if action is Action.APPLY:
                valkey.apply(state.applying, threading.Event())
                state = choose(state, wanted, Returned(), second * 10**6, 0).state

    drive(Want("e", {"policy": LFU}, {"policy": LRU}, ({"policy": LFU},)))
    cache.client.config_rewrite()
    cache.client.config_resetstat()
    assert LFU in cache.file.read_text()
    drive()
    assert cache.policy() == LRU
    should(state.pending or LFU not in cache.file.read_text())


@open_bug("The servers' user is also given to Sentinels that have only `requirepass`.")
def test_sentinels_with_a_password_let_in_an_agent_that_has_a_user_on_the_servers(bare_rig):
    sentinel = Sentinel(bare_rig, Cache(bare_rig), "requirepass word")

    def answers(user):
        seed = ValkeySpec(f"valkey://{user}127.0.0.1:{sentinel.port}", None, DEFAULT_PARAMETERS, timeout_s=30)
        try:
            return Contact(Deployment(seed, sentinel=True, sentinel_password="word"), None).ask().members
        except UnavailableError:
            return None

    until(lambda: answers(""))
    should(answers("agent@"))


@open_bug("A `--read` that prints no `instance` is accepted, and then shows no crash.")
def test_a_target_that_names_no_instance_and_stops_answering_has_died():
    crashes, readings = (
        Crashes("pool"),
        [Reading({"pool": 16}), TargetError(), TargetError(), Reading({"pool": 16})],
    )
    should(any(crashes.see(each, at_us, at_us) for at_us, each in enumerate(readings)))


STALLED_LOG = """
import logging, os, sys, threading
from switchback.service.logs import start_logging

class Stalled:
    def write(self, line):
        os._exit(3 if threading.current_thread() is threading.main_thread() else 0)

sys.stderr = Stalled()
start_logging("agent")
logging.warning("It is on treatment.")
"""


@pytest.mark.wall_clock
@open_bug("The agent and its watchdog write their logs themselves, so a stalled reader hangs both.")
def test_a_line_of_the_log_cannot_hold_up_the_thread_that_restores_control():
    status = subprocess.run([sys.executable, "-c", STALLED_LOG], check=False).returncode
    assert status in (0, 3)
    should(status == 0)
