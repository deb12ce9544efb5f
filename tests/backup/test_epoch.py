"""What a restore makes of a schedule, and of the revisions that nodes see."""

import random

import pytest
from msgspec.structs import replace

from switchback.clock import Interval
from switchback.ledger import lost
from switchback.metadata.sqlite import SqliteMeta
from switchback.schedule.changes import MAX_RECORD_BYTES, end_by_restore, halt
from switchback.schedule.grants import Schedule
from switchback.schedule.versions import Suspension, Trip, decode_record
from switchback.server.catalog.catalog import Catalog, restoration_puts
from switchback.server.catalog.restore_state import Restoration
from tests.ledger.driver import Driver
from tests.reports.logs import BLOCK_S, T0, S, new_record

BLOCK_US = BLOCK_S * S


def test_a_running_experiment_stays_taken_for_a_lease_after_the_restore():
    now_us = T0 + 500 * BLOCK_US
    ended = end_by_restore(replace(new_record(blocks=1000), horizon=60), {"a": 9, "b": 12}, now_us)
    assert decode_record(ended.encode()) == ended
    assert ended.loss.first_blocks == {"a": 9, "b": 12} and ended.halted_us == T0 + 9 * BLOCK_US
    assert [ended.is_lost("b", block) for block in (11, 12)] == [False, True]
    assert ended.end_us >= ended.leases_end_us > now_us + ended.experiment.lease_us
    grant = Schedule(ended).grant("a", now_us)
    assert (grant.expires_us, grant.suspended, grant.halted, len(grant.pauses)) == (0, True, False, 1)
    again = end_by_restore(ended, {"a": ended.blocks, "b": ended.blocks}, now_us + S)
    assert (again.loss.first_blocks, again.halted_us) == (ended.loss.first_blocks, ended.halted_us)
    assert again.leases_end_us == ended.leases_end_us + S


@pytest.mark.parametrize(("restored_s", "noted"), [(-500, True), (30, True), (65, False), (900, False)])
def test_a_restore_notes_a_jump_back_that_the_last_release_did_not(restored_s, noted):
    (driver := Driver()).open(0)
    (seal,) = driver.settle(60)
    now_us = seal.plan.start_us + restored_s * S
    (found,) = lost.with_jumps_noted([new_record()], [driver.ledger], now_us)
    assert found.repeated_from_us == (now_us if noted else None)


def test_only_an_experiment_that_was_sealed_to_its_end_is_left_alone():
    finished, later_us = new_record(blocks=4), T0 + 1000 * BLOCK_US
    assert end_by_restore(finished, {"a": 4, "b": 4}, later_us) is finished
    assert end_by_restore(finished, {"a": 4, "b": 3}, later_us).loss.first_blocks == {"b": 3}
    waiting = end_by_restore(replace(finished, horizon=0), {}, T0 - 1000 * BLOCK_US)
    assert (waiting.state(T0), waiting.blocks) == ("halted", 0)
    halted = halt(new_record(blocks=1000), T0 + 5 * BLOCK_US, "ada")
    ended = end_by_restore(halted, {"a": 2, "b": 2}, later_us)
    assert (ended.blocks, ended.halted_by, ended.loss.halted_us) == (halted.blocks, "ada", halted.halted_us)


async def test_grants_outrank_the_lost_history_on_servers_old_and_new(tmp_path):
    meta = SqliteMeta(tmp_path / "meta")
    running, restarted = (Catalog(meta, lambda: Interval(T0, T0), {"admin": "a" * 64}) for _ in range(2))
    await running.read()
    await meta.transact(put=restoration_puts(Restoration(done=True, backup="b", revisions_before=T0)))
    for catalog in running, restarted:
        await catalog.read()
        assert catalog.revision == T0 + (await meta.transact()).revision
    await meta.close()


async def test_the_longest_history_has_room_for_suspensions_and_a_restore(tmp_path):
    rng, meta = random.Random(1), SqliteMeta(tmp_path / "meta")
    names = [rng.randbytes(64).hex() for _ in range(2000)]
    longest = replace(new_record(clusters=names), horizon=0)
    for _ in range(2):
        longest = longest.extended(longest.experiment, 0)
    assert len(longest.encode()) < MAX_RECORD_BYTES
    await meta.transact(put={"experiments/e": longest.encode(), "catalog": b"{}"})
    catalog = Catalog(meta, lambda: Interval(T0, T0))
    trip = Trip(metric="x", rule="twice_as_bad")
    suspension = Suspension(
        trip=trip, from_us=T0, clusters=tuple(names), worst_cluster="a", treated_us=0, harmed_us=0
    )
    await catalog.suspend("e", (), [suspension])
    assert catalog.record_of("e").suspensions == (suspension,)
    ended = end_by_restore(catalog.record_of("e"), {}, T0)
    assert len(ended.loss.first_blocks) == 2000
    assert (await meta.transact(put={"experiments/e": ended.stored()})).succeeded
    assert decode_record(ended.stored()) == ended
    await meta.close()


def test_a_restore_leaves_alone_what_had_finished_before_the_last_release_set_time_back():
    finished = replace(new_record(blocks=10), horizon=10)
    assert end_by_restore(finished, {"a": 10, "b": 10}, T0 - 100 * S).halted_us is None
