"""What each adapter does with the rest of its settings, and with a value that the last reading lacked."""

import json
import threading

import pytest

from switchback.agent.targets.command import Command
from switchback.agent.targets.target import Change, ThirdValueError
from switchback.agent.targets.valkey.server import DEFAULT_PARAMETERS, Valkey
from tests.agent.rig import LFU, LRU, Cache


@pytest.mark.wall_clock
def test_a_command_is_given_all_of_its_settings_and_no_other(tmp_path):
    file = tmp_path / "pool.json"
    command = Command(["sh", "-c", f"cat > {file}"], [], ["size", "timeout"], 30)
    command.apply(Change({"size": 8}, others={"timeout": 500, "another_agents": 1}), threading.Event())
    assert json.loads(file.read_text()) == {"size": 8, "timeout": 500}


def test_a_valkey_keeps_a_value_that_was_set_since_the_last_reading(bare_rig):
    cache = Cache(bare_rig, "maxmemory-policy allkeys-random", "maxmemory 16mb")
    valkey = Valkey(cache.url, None, DEFAULT_PARAMETERS, 30)
    ours = {"policy": (LRU, LFU), "maxmemory": ("8mb", "16mb")}
    with pytest.raises(ThirdValueError):
        valkey.apply(Change({"policy": LFU, "maxmemory": "16mb"}, replaces=ours), threading.Event())
    valkey.apply(
        Change({"policy": LRU, "maxmemory": "8mb"}, is_control=True, replaces=ours), threading.Event()
    )
    assert valkey.read().holds({"policy": "allkeys-random", "maxmemory": "8mb"})
