"""A write that lands late, or comes from another agent, is neither forgotten nor taken for a person's."""

import json

import msgspec
import pytest

from switchback.agent.targets.left_behind import LeftBehind
from switchback.agent.targets.observer import Look, Observer
from switchback.agent.targets.pending import PendingRestore
from switchback.agent.targets.target import Reading, Usage
from tests.agent.deployments import Sentinel
from tests.agent.rig import LFU, LRU, Agent, Cache
from tests.agent.test_halt_reach import POOLS, kill_with_its_watchdog
from tests.agent.test_parts import S
from tests.waiting import until

READ = "sh -c 'cat live.json; touch read'"
CONTROL, TREATMENT = '{"pool_size": 4}', '{"pool_size": 16}'


class Service:
    """It takes up the file that `--apply` writes only when it is told to."""

    def __init__(self, rig, **plan):
        self.file, self._live = rig.folder / "pool.json", rig.folder / "live.json"
        self.file.write_text(CONTROL)
        self.load()
        commands = "--apply", "sh -c 'cat > pool.new; mv pool.new pool.json'", "--read", READ
        own = "--name", "pool", "--setting", "pool_size", "--poll", "100ms"
        self.cluster = rig.create(arms=POOLS, **plan)
        self.agent = Agent(rig, "--cluster", self.cluster, *own, *commands)
        self.wait_for(16)

    def wait_for(self, size):
        until(lambda: self.asked == size)

    @property
    def asked(self):
        return json.loads(self.file.read_text())["pool_size"]

    def load(self, text=None):
        (new := self._live.with_suffix(".new")).write_text(text or self.file.read_text())
        new.rename(self._live)


@pytest.mark.parametrize("folder", ["kept", "lost"])
def test_the_next_agent_overwrites_a_treatment_that_was_never_read_back(rig, folder):
    service = Service(rig)
    kill_with_its_watchdog(service.agent)
    assert rig.cli("halt", "e", check=False).returncode == 1
    if folder == "lost":
        (rig.folder / "state").rename(rig.folder / "lost")
        rig.cli("mark", service.cluster, "pool", "--gone")
    service.agent.start()
    until(lambda: rig.cli("halt", "e", check=False).returncode == 0)
    assert service.asked == 4


def test_a_treatment_that_lands_after_some_readings_is_kept(rig):
    service = Service(rig)
    service.file.unlink()
    for _ in range(3):
        (read := rig.folder / "read").unlink(missing_ok=True)
        until(read.exists)
    service.load(TREATMENT)
    until(lambda: "for treatment" in service.agent.said() and not rig.troubles())
    assert not service.file.exists(), "it was neither repeated nor undone"


def test_the_agents_own_control_is_no_rollback_though_it_lands_late(rig):
    service, halt_file = Service(rig), rig.folder / "state/switchback-halt"
    service.load()
    until(lambda: not rig.troubles())
    halt_file.touch()
    service.wait_for(4)
    halt_file.unlink()
    until(lambda: "halt file" not in str(rig.json("status")) and not rig.troubles())
    service.load(CONTROL)
    service.wait_for(16)
    assert "Somebody put it back" not in service.agent.said()


def test_an_overlapping_hand_over_is_no_rollback(rig, cache):
    own = "--cluster", rig.create(), "--name", "v", "--valkey", cache.url, "--poll", "100ms"
    old = Agent(rig, *own, "--state-dir", rig.folder / "old")
    until(lambda: cache.policy() == LFU)
    new = Agent(rig, *own, "--state-dir", rig.folder / "new")
    until(lambda: sum(node["connected"] for node in rig.json("nodes", own[1])) == 2)
    cache.await_readings(21)
    assert cache.policy() == LFU and LRU not in new.said()
    old.process.terminate()
    old.process.wait(60)
    until(lambda: cache.policy() == LFU and not rig.troubles())


def test_what_is_owed_to_a_server_that_returns_outlasts_a_restart():
    left = LeftBehind()
    left.add("first", PendingRestore().adding({"p": 1}, [{"p": 2}]))
    stored = left.stored_with(PendingRestore())
    pending = msgspec.json.decode(stored, type=PendingRestore).merged(LeftBehind.of(stored).take("first"))
    assert pending.to_restore(Reading({"p": 2})) == {"p": 1}


def test_two_deployments_under_one_name_do_not_vouch_for_each_other(rig):
    fares, hotels = Cache(rig), Cache(rig)
    sentinel = Sentinel(rig, fares, f"sentinel monitor hotels 127.0.0.1 {hotels.port} 1")
    own = "--cluster", rig.create(), "--sentinel", sentinel.url
    Agent(rig, *own, "--primary", "m", "--state-dir", rig.folder / "one")
    until(lambda: fares.policy() == LFU)
    Agent(rig, *own, "--primary", "hotels", "--state-dir", rig.folder / "two")
    until(lambda: any("second cache" in name for name in rig.troubles()))


@pytest.mark.parametrize(("hits", "idle_s"), [(0, 100), (1, 88)])
def test_a_new_replica_is_idle_until_it_is_listed_only_if_it_has_had_no_lookup(hits, idle_s):
    observer = Observer(["p"], 2 * S, None)
    observer.note_absence(0, 100 * S, 12 * S)
    observer.see(Look(Reading({"p": 1}, standby=True, usage=Usage(hits, 0)), 101 * S, 101 * S, {}))
    assert sum(to_us - from_us for from_us, to_us in observer.take().report.idle) == idle_s * S
