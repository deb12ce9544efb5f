"""Treatment runs only where the harm watch can see."""

import asyncio
from types import SimpleNamespace

import msgspec
import pytest

from switchback.errors import UnavailableError
from switchback.schedule.versions import Suspension, Trip
from switchback.server.flow_control import MOST_BYTES
from switchback.server.ingest import limits
from switchback.server.placement.health import Contact
from switchback.server.placement.heartbeat import Member
from switchback.server.watch.deltas import ShardTotals, TotalsSource, Watching
from switchback.server.watch.restarts import UNSETTLED_AFTER_S, Restarts
from switchback.server.watch.watch_health import BLIND_AFTER_S, WatchHealth
from switchback.wire.messages import Ack, Grant
from tests.halting.test_suspending import PLAIN
from tests.halting.watch_rig import Rig, plan
from tests.schedule.world import S
from tests.server.clients import CLUSTER, RawClient, started
from verification.simulation import meta
from verification.simulation.loop import simulated


class Watched:
    """An install, and one node that sends 100 measurements a second for as long as it has credit."""

    @classmethod
    async def start(cls, servers=1, **changes):
        self = cls()
        self.world = world = await started(servers)
        experiment = world.experiment("alpha", [CLUSTER], block_us=S, blocks=1200)
        self.experiment = msgspec.structs.replace(experiment, **{"auto_halt": True} | changes)
        await world.users.write("create", self.experiment)
        self.node = await RawClient.join(world)
        self.machine = world.install.owner(CLUSTER)
        ((slot, self.core),) = ((s, c) for s, c in self.machine.server.owners.items() if c.shards)
        self.watch_health, self._process = WatchHealth(self.core), self.machine.server.workers[slot].process
        self._process.start(self.watch_health.run())
        self.ack, self.grant, self._sizes = self.node.first_ack, None, []
        self._listening = asyncio.create_task(self._listen())
        return self

    async def run(self, seconds, watching):
        """Return how many measurements the watch has seen."""
        seen = 0
        for _ in range(seconds):
            if sum(self._sizes[self.ack.next_seq :]) < self.ack.credit_bytes:
                self.node.say(send := self.node.batch(len(self._sizes), rows=100))
                self._sizes.append(len(send.batch))
            await asyncio.sleep(1)
            if watching is not None:
                for shard in self._process.run(lambda: self.watch_health.totals(watching)):
                    seen, self.worked_us = shard.totals.get("value", (0,))[0], shard.worked_us
                    self.watermarks_us = shard.watermarks_us
        return seen

    @property
    def withheld(self):
        return self.grant is not None and self.grant.experiments[0].expires_us == 0

    async def _listen(self):
        while message := await self.node.next(within_s=900):
            self.ack = message if isinstance(message, Ack) else self.ack
            self.grant = message if isinstance(message, Grant) else self.grant


@pytest.mark.parametrize(
    ("watching", "why"),
    [
        (None, "cannot reach"),
        (Watching(unseen=frozenset([CLUSTER])), "cannot reach"),
        (Watching(failing=frozenset(["alpha"])), "has failed"),
    ],
    ids=["not-asked", "answers-are-lost", "not-judged"],
)
@simulated
async def test_treatment_is_withheld_while_the_watch_cannot_see_and_status_says_so(watching, why):
    watched = await Watched.start()
    await watched.run(2 * BLIND_AFTER_S, Watching())
    assert not watched.withheld and not watched.core.faults()
    await watched.run(BLIND_AFTER_S + 2, watching)
    assert watched.withheld and why in watched.core.faults()[0]
    await watched.run(3, Watching())
    assert not watched.withheld and not watched.core.faults()


@pytest.mark.parametrize("is_turned_on", [True, False])
@simulated
async def test_an_edit_of_auto_halt_moves_the_guard_only_once_it_takes_effect(is_turned_on):
    watched = await Watched.start(auto_halt=not is_turned_on, lease_us=300 * S)
    await watched.run(5, None)
    assert await watched.world.users.write(
        "edit", msgspec.structs.replace(watched.experiment, auto_halt=is_turned_on)
    )
    await watched.run(240, None)
    assert watched.withheld != is_turned_on
    await watched.run(240, None)
    assert watched.withheld == is_turned_on


@simulated
async def test_the_watch_over_one_experiment_vouches_for_no_other():
    watched, others = await Watched.start(), Watching(ages_s={"beta": 999}, wants_all=False)
    assert await watched.run(BLIND_AFTER_S + 10, others) == 0 and watched.withheld
    assert await watched.run(3, Watching(ages_s={"alpha": 0}, wants_all=False)) and not watched.withheld
    for told in unstored(CLUSTER), Watching(failing=frozenset(["alpha"])):
        await watched.run(1, told)
        await watched.run(5, others)
        assert watched.withheld


@simulated
async def test_the_watch_is_told_whether_nodes_still_report():
    watched, seen_us = await Watched.start(), []
    for is_cut_off in False, False, True, True:
        if is_cut_off:
            watched.node.say = lambda _: None
        await watched.run(5, Watching())
        seen_us.append(watched.watermarks_us[0])
    assert 0 < seen_us[0] < seen_us[1] <= seen_us[2] == seen_us[3] and watched.watermarks_us[1] == 0


@pytest.mark.parametrize("cause", ["stalled archive", "full disk"])
@simulated
async def test_the_watch_sees_batches_that_are_held_back_and_counts_them_once(monkeypatch, cause):
    watched = await Watched.start()
    await watched.run(20, Watching())
    if cause == "stalled archive":
        monkeypatch.setattr(limits, "MOST_PACKED_BYTES", 0)
    else:
        watched.machine.disk.others_bytes = 1 << 30
    before = await watched.run(30, Watching())
    taken = watched.ack.next_seq
    after = await watched.run(120, Watching())
    assert watched.ack.next_seq == taken and after - before == 12_000 and not watched.withheld
    monkeypatch.undo()
    watched.machine.disk.others_bytes = 0
    assert (
        await watched.run(60, Watching()) - after in (5900, 6000, 6100) and watched.ack.next_seq > taken + 170
    )


@simulated
async def test_treatment_is_withheld_once_a_held_back_node_can_send_no_more(monkeypatch):
    monkeypatch.setattr("switchback.server.watch.watch_health.MOST_BYTES", 1)
    watched = await Watched.start()
    await watched.run(20, Watching())
    watched.machine.disk.others_bytes = 1 << 30
    await watched.run(40 + BLIND_AFTER_S + 10, Watching())
    assert watched.withheld and "cannot be taken in" in watched.core.faults()[0]


@pytest.mark.parametrize(("age_s", "withheld_s"), [(10, 180), (60, 480)])
@simulated
async def test_treatment_is_withheld_while_the_watch_keeps_starting_afresh_but_not_for_a_takeover(
    age_s, withheld_s
):
    watched = await Watched.start()
    for lasts_s in 50, 50, 140:
        await watched.run(BLIND_AFTER_S - 5, None)
        for second in range(0, lasts_s, 5):
            await watched.run(5, Watching(age_s=second))
            assert not watched.withheld
    await watched.run(withheld_s + 2, Watching(age_s=age_s))
    assert watched.withheld and "afresh" in watched.core.faults()[0]
    await watched.run(3, Watching())
    assert not watched.withheld


@pytest.mark.parametrize("other", ["is heard", "has no credit left", "has called again", "has left"])
@simulated
async def test_without_a_quorum_traffic_is_judged_only_while_every_node_is_heard(other):
    watched = await Watched.start(3)
    node = await RawClient.join(watched.world)
    await watched.run(5, Watching())
    watched.world.network.cut(("s",), (meta.PLACE,))
    node.say(node.batch(0, rows=300))  # A step takes it, and is never committed.
    await watched.run(10, Watching())
    if other == "has no credit left":
        node.say(node.batch(1))
        sender = watched.core.shards[CLUSTER].senders.by_stream[node.stream]
        sender.queued_bytes += MOST_BYTES - 500
    elif other != "is heard":
        node.socket.abort()
    if other == "has called again":
        (await RawClient.connect(watched.world, watched.machine.address)).hello(stream=node.stream)
    await watched.run(5, Watching())
    before_us = watched.worked_us
    await watched.run(BLIND_AFTER_S - 1, Watching())
    assert (watched.worked_us > before_us) == (other == "is heard")
    assert watched.withheld == (other in ("has no credit left", "has called again"))


def unstored(*clusters):
    trip = Trip(metric="value", rule="twice_as_bad")
    one = Suspension(trip=trip, from_us=1, clusters=clusters, worst_cluster="", treated_us=0, harmed_us=0)
    return Watching(unstored={"alpha": (one,)})


@simulated
async def test_without_a_quorum_the_watch_still_sees_and_only_harm_withholds_treatment():
    watched = await Watched.start(3)
    await watched.run(20, Watching())
    heal = watched.world.network.cut(("s",), (meta.PLACE,))
    before = await watched.run(30, Watching())
    taken = watched.ack.next_seq
    after = await watched.run(120, unstored("another"))
    assert watched.ack.next_seq == taken and after - before == 12_000 and not watched.withheld
    await watched.run(3, unstored(CLUSTER))
    assert watched.withheld and "cannot be stored" in watched.core.faults()[0]
    heal()
    await watched.run(10, Watching(age_s=5))
    assert watched.withheld
    await watched.run(3, Watching())
    assert watched.ack.next_seq > taken + 150 and not watched.withheld


@pytest.mark.parametrize("keeps_the_watch", [True, False])
async def test_a_suspension_that_began_without_a_quorum_holds_until_it_is_stored(keeps_the_watch):
    def serve(second, _, treated):
        return {"x": (100, 55 if treated and second >= 200 and not rig.told.unstored else 5.5)}

    rig = Rig(serve)
    await rig.catalog.create(plan("before", 0, {"x": PLAIN}, first="C", auto_halt=False))
    await rig.catalog.create(plan("x", 120, {"x": PLAIN}))
    await rig.run_until(190)
    rig.core.can_store = False
    await rig.run_until(250)
    (one,) = rig.told.unstored["x"]
    await rig.run_until(600)
    assert rig.told.unstored == {"x": (one,)} and not rig.suspended_s("x")
    rig.core.can_store, rig.dead = True, set() if keeps_the_watch else {0}
    await (rig.run_until(605) if keeps_the_watch else rig.watch._look(rig.world.now_us))
    await rig.watch._hand_over(0)
    rig.dead = set()
    assert [each.from_us for each in rig.catalog.record_of("x").suspensions] == [one.from_us]
    await rig.run_until(615 if keeps_the_watch else 620)
    assert rig.catalog.record_of("x").suspensions[0].recovered_us and not rig.told.unstored


def told_of_x(rig):
    """Less its age as a whole, and its restarts."""
    return msgspec.structs.replace(rig.told, age_s=Watching().age_s, unsettled_s={}, unsettled_by_name={})


async def test_a_watch_that_cannot_read_says_so_to_the_owners():
    rig = Rig(lambda *_: {"x": (100, 5.5)})
    rig.reads_fail = True
    await rig.catalog.create(plan("x", 0, {"x": PLAIN}))
    await rig.run_until(45)
    assert told_of_x(rig) == Watching(failing=frozenset("x"), ages_s={"x": 45})
    rig.reads_fail = False
    await rig.run_until(60)
    assert told_of_x(rig) == Watching(ages_s={"x": 60})


@pytest.mark.parametrize("hangs", [False, True])
@simulated
async def test_totals_come_through_a_third_server_when_one_link_is_cut(hangs):
    servers = [Member(name=n, api_url=n, ingest_address="", pid=0, data_dir="") for n in ("s1", "s2", "s3")]

    async def call(peer, _, __, body, of=None):
        if peer.name == "s2":
            await asyncio.sleep(3600 * hangs)
            raise UnavailableError("no route")
        return msgspec.msgpack.encode([ShardTotals(of or peer.name, 1, 0, {})])

    membership = SimpleNamespace(live=lambda: servers, identity=servers[0], name="s1/reader")
    transport = SimpleNamespace(call=call, ask=lambda peer, path, body: call(peer, "GET", path, body))
    health = SimpleNamespace(contact=Contact())
    source = TotalsSource(SimpleNamespace(membership=membership, health=health), transport)
    assert sorted(each.shard for each in await source.of_install(Watching())) == ["s1", "s2", "s3"]
    health.contact = Contact(slow={"s2"})  # Then it answers this server, and is not asked three times.
    assert sorted(each.shard for each in await source.of_install(Watching())) == ["s1", "s3"]


@pytest.mark.parametrize(("every_s", "age_s"), [(15, 45), (60, 130)])
async def test_each_watch_leaves_its_count_of_restarts_to_the_next(every_s, age_s):
    rig = Rig(lambda *_: {"x": (100, 20.5)})
    await rig.catalog.create(plan("x", 0, {"x": PLAIN}))
    for second in range(200, 200 + UNSETTLED_AFTER_S[age_s] + 1, every_s):
        await rig.run_until(second)
        assert all(s < UNSETTLED_AFTER_S[age] for age, s in rig.told.unsettled_s.items())
        rig.move_watch()
    await rig.run_until(second + 10)
    assert rig.told.unsettled_s[age_s] >= UNSETTLED_AFTER_S[age_s]
    await rig.run_until(second + 140)
    assert not rig.told.unsettled_s


@simulated
async def test_a_new_owner_withholds_treatment_on_the_watchs_own_count_of_restarts():
    watched = await Watched.start()
    await watched.run(20, Watching(age_s=5, unsettled_s={45: 179}))
    assert not watched.withheld
    await watched.run(3, Watching(age_s=5, unsettled_s={45: 180}))
    assert watched.withheld and "afresh" in watched.core.faults()[0]
    await watched.run(3, Watching(age_s=0))
    assert watched.withheld
    await watched.run(3, Watching(age_s=130))
    assert not watched.withheld


@simulated
async def test_an_owner_holds_a_count_of_restarts_only_against_its_own_experiment():
    watched, ages_s = await Watched.start(), {"alpha": 5.0, "beta": 5.0}
    await watched.run(20, Watching(ages_s=ages_s, unsettled_by_name={"beta": {45: 180}}))
    assert not watched.withheld
    await watched.run(3, Watching(ages_s=ages_s, unsettled_by_name={"alpha": {45: 180}}))
    await watched.run(3, Watching(ages_s={"beta": 999}))
    assert watched.withheld


@pytest.mark.parametrize(("restarting_s", "withheld"), [(200, True), (100, False)])
@simulated
async def test_a_restarted_owner_serves_no_treatment_while_the_watch_keeps_starting_afresh(
    restarting_s, withheld
):
    watched = await Watched.start()
    store, now_us = watched.core.owned.meta, watched.core.time.now().low_us
    for ago_s in range(restarting_s, -1, -10):
        watched._process.start(Restarts(store, "alpha").keep(0, now_us - ago_s * S))
        await watched.run(1, None)
    watched._process.run(watched.core.owned.close_all)
    node = await RawClient.connect(watched.world, watched.machine.address)
    node.hello()
    while not isinstance(first := await node.next(), Grant):
        pass
    assert (first.experiments[0].expires_us == 0) == withheld
