"""What the adapter takes for granted of Valkey and Redis, against a real one."""

import contextlib
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise

import pytest
import redis

from switchback.agent.targets.target import Change, TargetError
from switchback.agent.targets.valkey.server import DEFAULT_PARAMETERS, Valkey
from switchback.deploy.certificates import issue, new_authority
from switchback.errors import InputError
from tests.agent.rig import LFU, LRU, free_port, program
from tests.waiting import until


@pytest.fixture
def valkey(cache):
    return Valkey(cache.url, None, DEFAULT_PARAMETERS | {"events": "notify-keyspace-events"}, 30)


def apply(valkey, values):
    valkey.apply(Change(values), threading.Event())


def failure(valkey):
    try:
        valkey.read()
    except TargetError as error:
        return str(error)
    return ""


def test_a_cache_that_is_out_of_memory_can_be_read_and_put_right(cache, valkey):
    apply(valkey, {"policy": "noeviction", "maxmemory": 1})
    with pytest.raises(redis.OutOfMemoryError):
        cache.client.set("k", 1)
    assert valkey.read().holds({"policy": "noeviction"})
    apply(valkey, {"policy": LRU, "maxmemory": 0})
    assert cache.client.set("k", 1)


def test_a_reset_of_the_statistics_cannot_hide_a_change(cache, valkey):
    readings = [valkey.read()]
    for _ in range(3):
        for policy in LFU, LRU:
            cache.client.config_set("maxmemory-policy", policy)
        cache.client.config_resetstat()
        readings.append(valkey.read())
    readings += [valkey.read(), valkey.read()]
    assert [reading.usage.epoch for reading in readings] == [0, 1, 2, 3, 3, 3]
    assert [after.unchanged_since(before) for before, after in pairwise(readings)] == [False] * 3 + [True] * 2


def test_one_call_between_two_like_readings_hides_nothing_and_two_may(cache, valkey):
    def unchanged_by(*calls):
        before = valkey.read()
        for call in calls:
            cache.client.config_set(*call)
        return valkey.read().unchanged_since(before)

    assert unchanged_by(("replica-priority", 100)) and unchanged_by(("maxmemory-policy", LRU))
    assert not unchanged_by(("maxmemory-policy", LFU), ("maxmemory-policy", LRU))
    assert not unchanged_by(("maxmemory-policy", LFU))


def test_a_change_that_is_undone_in_the_middle_of_a_reading_is_not_missed(cache, valkey, monkeypatch):
    def one_by_one(pipeline, **_):
        info = cache.client.info(*pipeline.command_stack[0][0][1:])
        cache.client.config_set("maxmemory-policy", LRU)
        return info, cache.client.config_get(*pipeline.command_stack[1][0][1:])

    before = valkey.read()
    cache.client.config_set("maxmemory-policy", LFU)
    monkeypatch.setattr(redis.client.Pipeline, "execute", one_by_one)
    after = valkey.read()
    assert after.values == before.values and not after.unchanged_since(before)


def test_several_settings_are_applied_together_or_not_at_all(cache, valkey):
    with pytest.raises(TargetError, match="maxmemory-samples"):
        apply(valkey, {"policy": LFU, "maxmemory-samples": 0})
    assert cache.policy() == LRU
    apply(valkey, {"policy": LFU, "maxmemory-policy": LFU})
    assert cache.policy() == LFU


def test_values_that_differ_only_in_case_can_be_different_arms(valkey):
    apply(valkey, {"events": "tK"})
    assert valkey.read().holds({"events": "tK"})
    apply(valkey, {"events": "E"})
    assert not valkey.read().holds({"events": "e"})


def test_three_commands_are_all_that_it_needs(cache):
    cache.client.execute_command("ACL SETUSER agent on >secret +info +config|get +config|set")
    valkey = Valkey(f"valkey://agent@127.0.0.1:{cache.port}/3", "secret", DEFAULT_PARAMETERS, 30)
    apply(valkey, {"policy": LFU})
    assert valkey.read().values["policy"] == LFU
    cache.client.execute_command("ACL SETUSER agent -config|get")
    assert "'config|get' command. The agent needs" in failure(valkey)


def test_a_busy_script_is_not_blamed_on_the_set_up(cache, valkey):
    cache.client.config_set("lua-time-limit", 10)
    with ThreadPoolExecutor() as pool:
        pool.submit(redis.Redis("127.0.0.1", cache.port).eval, "while true do end", 0)
        try:
            said = until(lambda: failure(valkey))
        finally:
            with contextlib.suppress(redis.ResponseError):
                cache.client.script_kill()
    assert said.startswith("BUSY") and "needs" not in said
    assert not failure(valkey)


def test_tls_checks_the_certificate_and_a_renamed_config_is_explained(bare_rig, tmp_path):
    authority, port = new_authority(), free_port()
    identity = issue(authority, "127.0.0.1")
    (tmp_path / "ca.pem").write_text(authority.certificate)
    (tmp_path / "id.pem").write_text(identity.certificate + identity.key)
    (tmp_path / "cache.conf").write_text(
        f'bind 127.0.0.1\nport 0\ntls-port {port}\ntls-cert-file id.pem\ntls-key-file id.pem\nsave ""\n'
        'tls-auth-clients no\nrename-command CONFIG ""\n'
    )
    bare_rig.start(program("valkey-server"), "cache.conf", stdout=subprocess.DEVNULL)
    url = f"valkeys://127.0.0.1:{port}"
    trusting = Valkey(f"{url}?ssl_ca_certs={tmp_path}/ca.pem", None, DEFAULT_PARAMETERS, 30)
    until(lambda: "use --apply and --read" in failure(trusting))
    assert "CERTIFICATE_VERIFY_FAILED" in failure(Valkey(url, None, DEFAULT_PARAMETERS, 30))


def test_an_unknown_option_in_the_url_is_refused_at_once():
    with pytest.raises(InputError, match="ssl_ca_certs=FILE"):
        Valkey("valkeys://127.0.0.1:1?cacert=ca.pem", None, DEFAULT_PARAMETERS, 30)
