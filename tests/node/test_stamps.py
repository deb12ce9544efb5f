"""What a request is told, and why."""

import asyncio

import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st

from switchback.clock import SECOND_US, Interval, TimeBounds
from switchback.node.stamper import GrantState, decide
from switchback.wire.messages import ExperimentGrant, GrantedRun
from switchback.wire.stamp import Arm, Stamp, Status
from tests.node.servers import CONTROL, TREATMENT
from tests.node.world import World
from verification.simulation.clocks import SimulatedClock
from verification.simulation.loop import simulated

BLOCK_US = 10_000
RUN = GrantedRun(1, 0, b"\1\1\0\1", (CONTROL, TREATMENT))
GRANT = ExperimentGrant("e", BLOCK_US, BLOCK_US, SECOND_US, SECOND_US, False, (RUN,))


def stamp_at(low_us: int, high_us: int, granted_us: int = 0, **changes) -> Stamp | None:
    grant = msgspec.structs.replace(GRANT, **changes)
    return decide(GrantState((grant,), granted_us, TimeBounds(0, Interval(low_us, high_us))), 0)[0]["e"].stamp


def state(node) -> tuple[str, Status | None]:
    request = node.begin()
    return request.arm("eviction"), request.stamps[0].status if request.stamps else None


def test_an_arm_is_confirmed_only_if_the_whole_interval_has_it():
    assert stamp_at(15_000, 15_100) == Stamp("e", 1, 0, Arm.TREATMENT, Status.CONFIRMED)
    assert stamp_at(19_950, 20_100) == Stamp("e", 1, 1, Arm.TREATMENT, Status.CONFIRMED)
    assert stamp_at(29_900, 30_010) == Stamp("e", 1, 1, Arm.CONTROL, Status.CLOCK)
    assert stamp_at(25_000, 45_000) == Stamp("e", 1, 2, Arm.CONTROL, Status.CLOCK)
    assert stamp_at(9_990, 10_100) == Stamp("e", 1, 0, Arm.CONTROL, Status.CLOCK)


def test_an_edge_between_two_versions_of_the_settings_is_not_confirmed():
    runs = (
        GrantedRun(1, 0, b"\1", (CONTROL, TREATMENT)),
        GrantedRun(2, 1, b"\1", (CONTROL, {"policy": "x"})),
    )
    assert stamp_at(19_950, 20_100, runs=runs).status is Status.CLOCK
    assert stamp_at(20_100, 20_200, runs=runs) == Stamp("e", 2, 1, Arm.TREATMENT, Status.CONFIRMED)


def test_there_is_no_stamp_outside_the_experiment():
    assert stamp_at(5_000, 5_100) is None
    assert stamp_at(55_000, 55_100) is None
    assert stamp_at(55_000, 55_100, expires_us=50_001) is None
    assert stamp_at(55_000, 55_100, expires_us=50_000).status is Status.EXPIRED


def test_a_grant_expires_by_either_clock():
    expired = Stamp("e", 1, 0, Arm.CONTROL, Status.EXPIRED)
    assert stamp_at(15_000, 15_100, expires_us=15_050) == expired
    assert stamp_at(15_000, 15_100, granted_us=-SECOND_US) == expired
    assert stamp_at(15_000, 15_100, halted=True) == Stamp("e", 1, 0, Arm.CONTROL, Status.HALTED)


@given(*[st.integers(0, 60_000)] * 3, st.integers(0, 12_000), st.integers(1, 60_000))
def test_a_decision_holds_until_the_instant_that_it_names(low_us, at_us, expires_us, error_us, lease_us):
    grant = msgspec.structs.replace(GRANT, expires_us=expires_us, lease_us=lease_us)
    knowledge = GrantState((grant,), 0, TimeBounds(0, Interval(low_us, low_us + error_us)))
    decisions, until_us = decide(knowledge, at_us)
    assert until_us > at_us
    assert decide(knowledge, until_us - 1)[0] == decide(knowledge, (at_us + until_us) // 2)[0] == decisions


@pytest.mark.parametrize("drift_ppm", [-490, 490])
@simulated
async def test_time_wrong_and_stepping_wall_clocks_mislabel_nothing(drift_ppm):
    with World() as world:
        clock = SimulatedClock(wall_error_us=-3600 * SECOND_US, drift_ppm=drift_ppm)
        node = await world.ready_node(clock=clock)
        confirmed = 0
        for _ in range(8000):
            clock.wall_error_us = world.random.randrange(-3600 * SECOND_US, 3600 * SECOND_US)
            request, now_us = node.begin(), world.platform.now_us()
            request.record(n=now_us)
            stamp = request.stamps[0]
            confirmed += stamp.status is Status.CONFIRMED
            assert stamp.arm == (stamp.status is Status.CONFIRMED and world.platform.arm_at(now_us))
            await asyncio.sleep(0.005)
        assert confirmed > 7990
        assert await node.stream.flush(5)
        assert max(abs(row.time_us - row.values["n"]) for row in world.platform.rows()) < 5_000


@simulated
async def test_a_node_flips_and_expires_with_its_background_stopped():
    with World() as world:
        node = await world.ready_node()
        node.stream.stop()
        assert state(node) == ("treatment", Status.CONFIRMED)
        assert node.begin().settings("eviction") == TREATMENT
        await asyncio.sleep(10)
        assert state(node) == ("control", Status.CONFIRMED)
        await asyncio.sleep(51)
        assert state(node) == ("control", Status.EXPIRED)
        assert node.begin().settings("eviction") == CONTROL


@simulated
async def test_outage_ends_treatment_with_the_lease_and_recovery_brings_it_back():
    with World() as world:
        world.platform.pattern = b"\1"
        node = await world.ready_node()
        world.set("cut")
        await asyncio.sleep(55)
        assert state(node) == ("treatment", Status.CONFIRMED)
        await asyncio.sleep(6)
        calls = world.calls
        assert {state(node) for _ in range(1000)} == {("control", Status.EXPIRED)}
        await asyncio.sleep(0.001)
        assert world.calls <= calls + 1, "decisions do not fetch"
        world.set("up")
        await asyncio.sleep(3)
        assert state(node) == ("treatment", Status.CONFIRMED)


@simulated
async def test_a_halt_is_not_undone_by_an_older_grant_or_by_another_stream_s():
    with World() as world:
        platform = world.platform
        node = await world.ready_node()
        old = platform.grant(node.id)
        platform.halted = True
        platform.announce()
        await asyncio.sleep(0.01)
        assert state(node) == ("control", Status.HALTED)
        platform.sessions[-1].send(old)
        platform.sessions[-1].send(msgspec.structs.replace(old, stream="f" * 32, revision=99))
        await asyncio.sleep(0.01)
        assert state(node) == ("control", Status.HALTED)


@pytest.mark.parametrize(("install_epoch", "is_taken"), [(0, True), (5, True), (1000, False), (None, False)])
@simulated
async def test_a_node_follows_the_install_back_from_a_restore_that_is_given_up(install_epoch, is_taken):
    with World() as world:
        platform = world.platform
        node = await world.ready_node()
        before = msgspec.structs.replace(platform.grant(node.id), install_epoch=install_epoch)
        platform.halted = True
        restored = msgspec.structs.replace(platform.grant(node.id), revision=1001, install_epoch=1000)
        for grant in restored, before:
            platform.sessions[-1].send(grant)
            await asyncio.sleep(0.01)
        assert state(node)[1] == (Status.CONFIRMED if is_taken else Status.HALTED)


@simulated
async def test_washout_a_straggler_keeps_its_stamp_and_is_stored_once_when_it_finished():
    with World() as world:
        node = await world.ready_node()
        straggler = node.begin()
        await node.serve(15, rate=5000)
        finished_us = world.platform.now_us()
        straggler.record(n=-1)
        straggler.record(n=-1)
        assert await node.stream.flush(5)
        (row,) = (row for row in world.platform.rows() if row.values["n"] == -1)
        assert row.stamps == (Stamp("eviction", 1, 0, Arm.TREATMENT, Status.CONFIRMED),)
        assert abs(row.time_us - finished_us) < 5_000


@simulated
async def test_merging_marks_mixed_and_keeps_the_label():
    with World() as world:
        app, cache = await world.ready_node(), await world.ready_node()
        agreed = cache.begin().token
        for token in (agreed, bytearray(agreed), memoryview(agreed)):
            request = app.begin()
            request.merge(token)
            assert request.stamps[0].status is Status.CONFIRMED
        unconfirmed = world.node().begin().token
        requests = [app.begin() for _ in range(7)]
        await asyncio.sleep(10)
        tokens = (cache.begin().token, unconfirmed, b"", agreed[:-1], None, "text", b"\x91" * 100_000)
        for request, token in zip(requests, tokens, strict=True):
            request.merge(token)
            request.merge(agreed)
            request.record(n=1)
            assert request.arm("eviction") == "treatment"
        assert await app.stream.flush(5)
        mixed = (Stamp("eviction", 1, 0, Arm.TREATMENT, Status.MIXED),)
        assert [row.stamps for row in world.platform.rows()] == [mixed] * 7


class Actuator:
    def __init__(self, world: World, takes_s: float = 0) -> None:
        self.calls: list[tuple[str, int]] = []
        self.failing = False
        self._world, self._takes_s = world, takes_s

    async def __call__(self, experiment: str, arm: str, settings: dict) -> None:
        assert (experiment, settings) == ("eviction", TREATMENT if arm == "treatment" else CONTROL)
        platform = self._world.platform
        self.calls.append((arm, platform.now_us() - platform.start_us))
        await asyncio.sleep(self._takes_s)
        if self.failing:
            raise OSError("the cache is away")

    @property
    def arms(self) -> list[str]:
        return [arm for arm, _ in self.calls]


@simulated
async def test_the_callback_runs_at_each_flip_and_restores_control_at_the_end():
    with World() as world:
        world.platform.pattern, world.platform.blocks = b"\1\0\0\1", 4
        actuator = Actuator(world)
        node = await world.ready_node(apply=actuator)
        await asyncio.sleep(120)
        assert actuator.arms == ["treatment", "control", "treatment", "control"]
        for (_, at_us), edge_s in zip(actuator.calls[1:], (10, 30, 40), strict=True):
            assert abs(at_us - edge_s * SECOND_US) < 7_000
        assert state(node) == ("control", None)


@simulated
async def test_an_arm_is_not_confirmed_until_the_callback_succeeds():
    with World() as world:
        world.platform.pattern = b"\1"
        actuator = Actuator(world, takes_s=3)
        actuator.failing = True
        node = world.node(apply=actuator)
        await node.serve(2)
        assert state(node) == ("control", Status.APPLYING)
        assert await node.stream.flush(0.5), "a slow callback holds up no batch"
        assert not await node.stream.wait_ready(5)
        assert state(node) == ("control", Status.APPLY_FAILED)
        actuator.failing = False
        assert await node.stream.wait_ready(5)
        assert state(node) == ("treatment", Status.CONFIRMED)


@pytest.mark.parametrize("cause", ["halt", "outage", "close"])
@simulated
async def test_the_callback_restores_control_when_confirmation_is_lost(cause):
    with World() as world:
        world.platform.pattern = b"\1"
        actuator = Actuator(world, takes_s=0.5)
        node = await world.ready_node(apply=actuator)
        if cause == "halt":
            world.platform.halted = True
            world.platform.announce()
            await asyncio.sleep(0.1)
        elif cause == "outage":
            world.set("dead")
            await asyncio.sleep(60)
        else:
            assert await node.stream.close(5)
        assert actuator.arms == ["treatment", "control"]
        assert state(node)[0] == "control"


@pytest.mark.parametrize("name", [[], {}, None, 7, b"eviction"])
@simulated
async def test_asking_for_what_is_not_a_name_gives_control(name):
    with World() as world:
        request = (await world.ready_node()).begin()
        assert (request.arm("eviction"), request.arm(name), request.settings(name)) == (
            "treatment",
            "control",
            {},
        )
