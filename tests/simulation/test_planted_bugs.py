"""Each checker fails when its promise is broken. The bugs are patched in here, and exist nowhere else."""

import asyncio
import contextlib

import msgspec
import pytest

from switchback.ledger import callbacks, ledger, roster, sealing, split, state, totals
from switchback.log import chain
from switchback.node import dating, stamper, stream
from switchback.node.link import session
from switchback.node.spool import adoption, batching, spool
from switchback.schedule import changes
from switchback.segments.layout import Layout
from switchback.segments.replicated import repair, writer
from switchback.server.ingest import commit_loop, joint_sealing, shard, step
from switchback.wire import rounding
from switchback.wire.stamp import Status
from tests.server.clients import CLUSTER, started
from tests.simulation.seeds import likely_first
from verification.simulation import checkers, meta
from verification.simulation.loop import simulated
from verification.simulation.rawlog import Stored
from verification.simulation.scenario import run_seed
from verification.simulation.world import StuckError

replace = msgspec.structs.replace


def a_cut_uses_its_latest_stamps(patch):
    def to_columns(*arguments):
        groups = batching.to_columns(*arguments)
        return [rows._replace(stamps=groups[-1].stamps) for rows in groups]

    patch(spool, "to_columns", to_columns)


def an_arm_is_confirmed_before_it_is_applied(patch):
    patch(stream, "decide", stamper.due)


def a_lease_never_ends(patch):
    decide = stamper._decide
    patch(stamper, "_decide", lambda grant, now, expired: decide(grant, now, False))


def a_stale_grant_is_believed(patch):
    on_grant = session.Session._on_grant

    def forgetful(self, grant, now_us):
        self._link.grant = None
        on_grant(self, grant, now_us)

    patch(session.Session, "_on_grant", forgetful)


def a_node_guesses_within_its_clock_error(patch):
    decide = stamper._decide

    def guess(grant, now, expired):
        stamp, choice, control = decision = decide(grant, now, expired)
        if stamp and stamp.status is Status.CLOCK and (choice := stamper._choice(grant, stamp.block)):
            return stamper.Decision(replace(stamp, arm=choice.arm), choice, control)
        return decision

    patch(stamper, "_decide", guess)


def a_clone_does_not_declare_what_it_gives_up(patch):
    restart = spool.Spool.restart

    def quietly(self, stream, now_us):
        self.declare = lambda _: None
        restart(self, stream, now_us)
        del self.declare

    patch(spool.Spool, "restart", quietly)


def a_duplicate_is_taken(patch):
    deliver = step.StepBuilder._deliver

    def forgetful(self, connection, send, owed):
        progress = owed.mark
        next_seq, checksum = progress.next_seq, progress.checksum
        progress.next_seq = min(next_seq, step.read_batch(send.batch).seq)
        cost_bytes = deliver(self, connection, replace(send, follows=None), owed)
        if progress.next_seq <= next_seq:
            progress.next_seq, progress.checksum = next_seq, checksum
        return cost_bytes

    patch(step.StepBuilder, "_deliver", forgetful)


def nodes_are_answered_before_the_commit(patch):
    store = commit_loop.CommitLoop._store

    async def hasty(self, writes, era):
        self._answer(writes)
        return await store(self, writes, era)

    patch(commit_loop.CommitLoop, "_store", hasty)


def one_sync_is_enough(patch):
    init = writer.Writer.__init__
    patch(
        writer.Writer,
        "__init__",
        lambda self, name, live, _, rng: init(self, name, live, lambda: Layout({}, 1), rng),
    )


def a_former_owner_is_not_fenced(patch):
    transact = meta.MetaClient.transact

    def unfenced(self, *, expect=None, **rest):
        if expect and "catalog" in expect:  # A commit, and no claim.
            expect = {key: revision for key, revision in expect.items() if not key.startswith(chain.HEADS)}
        return transact(self, expect=expect, **rest)

    patch(meta.MetaClient, "transact", unfenced)


def an_edit_reaches_granted_blocks(patch):
    extended = changes.ExperimentRecord.extended

    def early(self, *arguments):
        first_block = max(self.horizon - 2, self.versions[-1].first_block if self.versions else 0)
        return replace(extended(replace(self, horizon=first_block), *arguments), horizon=self.horizon)

    patch(changes.ExperimentRecord, "extended", early)


def a_seal_does_not_name_the_silent(patch):
    roll_call = roster.Roster.roll_call

    def tactful(self, plan):
        members, missing = roll_call(self, plan)
        return members, [gap for gap in missing if gap.reason != "silent"]

    patch(roster.Roster, "roll_call", tactful)


def a_seal_waits_for_nobody(patch):
    patch(sealing, "awaited", lambda *_: iter(()))


def a_stream_is_gone_as_soon_as_it_is_silent(patch):
    patch(sealing, "gone", lambda state, *_: list(state.roster.silent_since(state.worked_us - 2_000_000)))


def a_new_owner_seals_a_block_again(patch):
    replay = ledger.Ledger.replay

    def forgetful(self, logged):
        return replay(
            self, replace(logged, records=[r for r in logged.records if type(r) is not ledger.Sealed])
        )

    patch(ledger.Ledger, "replay", forgetful)


def a_seal_waits_for_ever(patch):
    patch(sealing, "due", lambda *_: [])


def nothing_is_repaired(patch):
    async def idle(self):
        pass

    patch(repair.Repair, "_refill", idle)


def a_node_never_doubts_its_clock(patch):
    patch(dating.Dating, "contradicted_by", lambda *_: False)


def a_copy_of_a_spool_is_taken_for_the_spool(patch):
    start = adoption.Orphan.__init__
    patch(adoption.Orphan, "__init__", lambda *given: start(*given[:-1], adoption.Proof.DIED))


def a_clone_takes_any_answer_for_its_own(patch):
    patch(spool.Spool, "contradicts", lambda *_: False)


def a_stream_is_live_in_two_shards(patch):
    """Each server keeps a log of its own for the cluster."""
    claim = chain.LogWriter.claim
    patch(chain, "start_of", lambda _: "")
    starts = {"s2/1": "/40", "s3/1": "/80"}
    patch(
        chain.LogWriter, "claim", lambda meta, name, owner: claim(meta, name + starts.get(owner, ""), owner)
    )


def the_coarsest_precision_wins(patch):
    patch(
        rounding.Rounding, "kept_bits", lambda self, metrics, *_: [7 if m == "value" else 52 for m in metrics]
    )


def times_are_floored_across_edges(patch):
    patch(rounding.Rounding, "ragged_edges_us", lambda *_: iter(()))


def a_batch_that_ends_outside_is_only_totalled(patch):
    add = totals.Outside.add
    patch(
        totals.Outside, "add", lambda self, runs: add(self, runs) or not self.covers(*[runs[-1].last_us] * 2)
    )


def a_split_leaves_its_streams_in_both_halves(patch):
    patch(state.State, "holds", lambda *_: True)


def a_new_shard_forgets_how_far_its_streams_had_come(patch):
    def forgetful(lower, at):
        upper = split.upper_half(lower, at)
        for mark in upper.state.progress.values():
            mark.next_seq, mark.checksum = max(0, mark.next_seq - 1), None
        return upper

    patch(shard, "upper_half", forgetful)


def a_seal_does_not_wait_for_every_part(patch):
    patch(joint_sealing, "whole", lambda parts: [parts[start] for start in sorted(parts)])


def a_cache_that_sends_tokens_must_vouch_too(patch):
    take = callbacks.Callbacks.take
    patch(
        callbacks.Callbacks,
        "take",
        lambda self, stream, node, report, plans: take(
            self, stream, node, replace(report, serves_others=True), plans
        ),
    )


BUGS = [
    ("unconfirmed", a_cache_that_sends_tokens_must_vouch_too),
    ("promise 1", the_coarsest_precision_wins),
    ("promise 1", times_are_floored_across_edges),
    ("promise 3", a_batch_that_ends_outside_is_only_totalled),
    ("one shard", a_stream_is_live_in_two_shards),
    ("one shard", a_split_leaves_its_streams_in_both_halves),
    ("promise 3", a_new_shard_forgets_how_far_its_streams_had_come),
    ("promise 5", a_seal_does_not_wait_for_every_part),
    ("promise 1", a_cut_uses_its_latest_stamps),
    ("promise 1", an_arm_is_confirmed_before_it_is_applied),
    ("promise 2", a_lease_never_ends),
    ("promise 2", a_stale_grant_is_believed),
    ("promise 2", a_node_guesses_within_its_clock_error),
    ("promise 2", a_node_never_doubts_its_clock),
    ("promise 3", a_clone_takes_any_answer_for_its_own),
    ("crash", a_copy_of_a_spool_is_taken_for_the_spool),
    ("promise 3", a_duplicate_is_taken),
    ("promise 3", nodes_are_answered_before_the_commit),
    ("promise 3", one_sync_is_enough),
    ("promise 4", an_edit_reaches_granted_blocks),
    ("promise 5", a_seal_does_not_name_the_silent),
    ("promise 5", a_seal_waits_for_nobody),
    ("promise 5", a_clone_does_not_declare_what_it_gives_up),
    ("promise 5", a_stream_is_gone_as_soon_as_it_is_silent),
    ("promise 5", a_new_owner_seals_a_block_again),
    ("progress", a_seal_waits_for_ever),
    ("progress", nothing_is_repaired),
]
LIKELY_SEEDS = {
    a_cache_that_sends_tokens_must_vouch_too: [6, 8, 10],
    a_stream_is_live_in_two_shards: [4],
    a_stale_grant_is_believed: [27, 54, 58, 68],
    a_node_never_doubts_its_clock: [10],
    a_clone_takes_any_answer_for_its_own: [5],
    a_copy_of_a_spool_is_taken_for_the_spool: [10],
    a_seal_does_not_name_the_silent: [12],
    a_clone_does_not_declare_what_it_gives_up: [16],
    a_stream_is_gone_as_soon_as_it_is_silent: [8],
}


@pytest.mark.parametrize(("checker", "plant"), BUGS, ids=[f"{c}: {plant.__name__}" for c, plant in BUGS])
def test_the_checker_finds(checker, plant, monkeypatch):
    plant(monkeypatch.setattr)
    seeds = likely_first(range(1, 150), LIKELY_SEEDS.get(plant, ()))
    seed = next((seed for seed in seeds if checker in run_seed(seed).failures), None)
    assert seed is not None
    monkeypatch.undo()
    assert run_seed(seed).failures == {}


@pytest.mark.parametrize("seed", range(1, 6))
@pytest.mark.parametrize("is_planted", [False, True])
@simulated
async def test_the_checker_finds_a_former_owner_that_is_not_fenced(is_planted, seed, monkeypatch):
    """It takes an owner that wakes just before its transaction, which a storm seldom brings about."""
    if is_planted:
        a_former_owner_is_not_fenced(monkeypatch.setattr)
    world, paused = await started(3, seed), []
    node = world.node(CLUSTER, rate=50)
    await world.users.write("create", world.experiment("alpha", [CLUSTER], blocks=10))
    await asyncio.sleep(4)

    def pause(machine):
        paused.append(machine)
        machine.server.process.pause()

    world.install.traps["commit.stored"] = pause
    await world.until("another owns the shard", lambda: paused and world.install.owner(CLUSTER), 15)
    node.record()
    assert await node.stream.flush(10)
    (heir := world.install.owner(CLUSTER)).server.process.kill()  # Or its next commit would hide the harm.
    paused[0].server.process.resume()
    await asyncio.sleep(0.5)
    heir.start()
    with contextlib.suppress(StuckError):
        await world.settle()
    failures = checkers.broken_promises(world.evidence, Stored(world.install))
    assert "promise 3" in failures if is_planted else failures == {}
