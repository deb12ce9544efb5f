"""Who owns a source, and what its reports do to a seal."""

from array import array

import msgspec
import pytest

from switchback.analysis.inputs.absences import Absences, absences_of
from switchback.errors import FormatError
from switchback.ledger.ledger import Ledger
from switchback.ledger.records import Deliver, Join, Leave, Mark, Open, Upgrade
from switchback.ledger.roster import OWNER_KEPT_US
from switchback.ledger.seal import LATEST_FORMAT, Missing
from switchback.ledger.sources import away_from_us, check_owner, uncounted_from_us
from switchback.schedule.plan import BlockPlan
from switchback.wire.batch import Rows, decode_batch, encode_batch
from switchback.wire.limits import MAX_LABEL_CHARACTERS
from switchback.wire.series import UNTIL_READ_US, SourceReport, SourceState, Uncertain
from switchback.wire.source_names import on_machine
from switchback.wire.stamp import Arm
from switchback.wire.vouch import CacheReport, Vouch
from tests.ledger.driver import empty_ledger

S = 1_000_000
START = 10_000 * S
A, B, C = "a" * 32, "b" * 32, "c" * 32


class Story:
    def __init__(self, washout_s=0, format=LATEST_FORMAT):
        self.ledger = empty_ledger(format)
        plan = BlockPlan("e", 0, 1, Arm.CONTROL, START, START + 100 * S, washout_s * S, S, 1800 * S, ("x",))
        self.at(0, Upgrade(format), Open(plan), Join(A, "t", "source", START), Join(B, "t", "source", START))

    def at(self, time_s, *records):
        self.ledger.advance(START + time_s * S, time_s * S)
        for record in records:
            self.ledger.apply(record)
        if self.ledger.state.format == LATEST_FORMAT:
            self.ledger = Ledger.restore(self.ledger.checkpoint())

    def report(self, time_s, stream, report=None):
        seq = self.ledger.state.progress[stream].next_seq
        batch = decode_batch(encode_batch(stream, seq, START + time_s * S, []))
        data = msgspec.msgpack.encode(msgspec.structs.replace(batch, cache=report))
        self.at(time_s, Deliver(data, 0, False))

    def owners(self):
        return [uncounted_from_us(self.ledger.state, "t", stream) for stream in (A, B)]


def test_the_next_owner_counts_from_where_the_last_ended_and_cuts_its_span_short():
    story = Story()
    story.report(5, B)
    assert story.owners() == [START - OWNER_KEPT_US, None]
    story.report(10, A, CacheReport(source=SourceReport(unread=((START + 9 * S, START + 900 * S),))))
    story.at(11, Leave(A, None))
    story.report(12, B)
    assert story.owners() == [None, START + 10 * S]
    story.report(15, B, CacheReport(source=SourceReport()))
    story.report(100, B, CacheReport(source=SourceReport()))
    (gap,) = story.ledger.seal("e", 0).missing
    assert (gap.node, gap.reason, gap.from_us, gap.to_us) == ("t", "unread", START + 9 * S, START + 15 * S)


def test_an_uncertain_span_is_named_only_where_its_metric_is_and_is_no_death():
    story = Story()
    spans = [("x", 10, 20, 2), ("x", 20, 30, 3), ("y", 40, 50, None)]
    for metric, from_s, to_s, most in spans:
        uncertain = Uncertain(metric, START + from_s * S, START + to_s * S, most)
        story.report(to_s, A, CacheReport(source=SourceReport(uncertain=(uncertain,))))
    story.at(60, Leave(B, None))
    story.report(100, A)
    seal = story.ledger.seal("e", 0)
    assert not story.ledger.state.roster.streams[A].uncertain, "no later block needs them"
    assert seal.missing == (Missing(A, "t", START + 10 * S, START + 30 * S, "uncertain", 5),)
    absences = Absences(*absences_of(seal, 995))
    assert absences.certain == pytest.approx(0.005) and not absences.fell_silent


def test_an_owner_that_was_marked_as_gone_cannot_deliver_what_its_heir_counted():
    story = Story()
    backlog = decode_batch(encode_batch(A, 0, START, [Rows((), [START + 30 * S], {"x": array("B", [1])})]))
    check_owner(story.ledger.state, "t", backlog)
    story.at(20, Mark(A, True, "operator"))
    story.report(40, B)
    for records in [Join(A, "t", "source", START)], [Leave(B, None), Join(A, "t", "source", START)]:
        story.at(50, *records)
        with pytest.raises(FormatError, match="taken this source over"):
            check_owner(story.ledger.state, "t", backlog)
    assert story.owners() == [START + 40 * S, None]


def test_a_doubt_reaches_as_far_as_an_interval_that_touched_it():
    story = Story()
    story.at(0, Join(C, "cache", "agent", START))
    story.report(60, A, CacheReport(source=SourceReport(10 * S, START + 60 * S)))
    sure = (Vouch("e", 1, Arm.CONTROL, START + a * S, START + b * S) for a, b in ((0, 20), (21, 100)))
    story.report(100, C, CacheReport(tuple(sure)))
    (doubt,) = story.ledger.seal("e", 0).doubts
    assert (doubt.from_us, doubt.to_us) == (START + 20 * S, START + 31 * S)


@pytest.mark.parametrize(
    ("format", "sure_s", "until_s"), [(7, 1, 20), (7, 20, 20), (7, 21, 51), (6, 1, 31)], ids=str
)
def test_a_long_interval_carries_no_doubt_out_of_the_washout(format, sure_s, until_s):
    """A new process's first interval is long. One that begins in the washout is timed there."""
    story = Story(washout_s=20, format=format)
    story.at(0, Join(C, "cache", "agent", START))
    story.report(60, A, CacheReport(source=SourceReport(30 * S, START + 60 * S)))
    story.report(100, C, CacheReport((Vouch("e", 1, Arm.CONTROL, START + sure_s * S, START + 100 * S),)))
    (doubt,) = story.ledger.seal("e", 0).doubts
    assert (doubt.from_us, doubt.to_us) == (START, START + until_s * S)


@pytest.mark.parametrize(
    ("ticks_s", "doubts_s"),
    [((50, 60), [(0, 1), (13, 28), (91, 100)]), ((100, 110), [(0, 1), (20, 21), (98, 99)])],
    ids=["in the block", "in the next"],
)
def test_a_doubt_takes_in_the_ticks_that_a_gauge_s_sample_inside_it_can_fill(ticks_s, doubts_s):
    story = Story(washout_s=5)
    story.at(0, Join(C, "cache", "agent", START))
    ticks = (*(START + each * S for each in ticks_s), 7 * S)
    story.report(110, A, CacheReport(source=SourceReport(ticks=ticks)))
    sure = (
        Vouch("e", 1, Arm.CONTROL, START + a * S, START + b * S) for a, b in ((1, 20), (21, 98), (99, 100))
    )
    story.report(110, C, CacheReport(tuple(sure)))
    doubts = story.ledger.seal("e", 0).doubts
    assert [((each.from_us - START) / S, (each.to_us - START) / S) for each in doubts] == doubts_s


def test_the_clock_s_error_before_a_flip_takes_no_ticks_from_the_kept_window():
    story, flip_us = Story(washout_s=5), START + 100 * S - 2000
    story.at(0, Join(C, "cache", "agent", START))
    story.report(110, A, CacheReport(source=SourceReport(ticks=(START + 50 * S, START + 60 * S, 7 * S))))
    story.report(110, C, CacheReport((Vouch("e", 1, Arm.CONTROL, START, flip_us),)))
    assert [each.from_us for each in story.ledger.seal("e", 0).doubts] == [flip_us]


def port_that_returns(returns_s):
    story, again = Story(), "d" * 32
    story.at(0, Leave(A, None), Leave(B, None), Join(C, "p's OTLP port", "reader", START))
    assert away_from_us(story.ledger.state, C) is None
    story.report(10, C)
    story.at(10, Leave(C, None))
    if returns_s > 100:
        story.at(returns_s)
        story.ledger.seal("e", 0)
    story.at(returns_s, Join(again, "p's OTLP port", "reader", START + returns_s * S))
    return away_from_us(story.ledger.state, again)


def test_a_port_that_comes_back_is_told_when_it_left():
    assert port_that_returns(30) == START + 10 * S


def stopped_agent(joins_first=(), format=LATEST_FORMAT):
    """The agent "p" stops at second 10, while its source "u" lives."""
    story, until_read = Story(format=format), Uncertain("x", START + 20 * S, UNTIL_READ_US)
    story.at(1, Leave(A, None), Leave(B, None), Join(C, "u", "source", START), *joins_first)
    report = SourceReport(uncertain=(until_read,), state=SourceState(left_by="p"))
    story.report(10, C, CacheReport(source=report))
    story.at(10, Leave(C, None))
    return story


def named_in(story, block):
    end_us = START + (block + 1) * 100 * S
    following = BlockPlan("e", block + 1, 1, Arm.CONTROL, end_us, end_us + 100 * S, 0, S, 1800 * S, ("x",))
    story.at(100 * block + 100, Open(following))
    gaps = story.ledger.seal("e", block).missing
    return [((gap.from_us - START) // S, (gap.to_us - START) // S) for gap in gaps if gap.node == "u"]


@pytest.mark.parametrize(("node", "role"), [("u", "source"), ("p", "reader"), ("p", "app")])
def test_a_stopped_agents_source_is_named_until_it_has_an_owner_or_the_agent_is_back(node, role):
    story = stopped_agent()
    assert [named_in(story, block) for block in range(9)][::8] == [[(20, 100)], [(800, 900)]]
    story.at(920, Join("d" * 32, "another", "app", START + 920 * S), Leave("d" * 32, None))
    story.at(950, Join("e" * 32, node, role, START + 950 * S))
    assert uncounted_from_us(story.ledger.state, node, "e" * 32)
    story.at(951, Leave("e" * 32, None))
    assert [named_in(story, block) for block in (9, 10)] == [[(900, 950)], []]


def test_a_log_of_format_3_is_replayed_as_its_own_server_read_it():
    assert named_in(stopped_agent(format=3), 0) == []


def test_a_last_report_that_comes_after_the_next_agent_leaves_nothing_open():
    story = stopped_agent([Join("d" * 32, "p", "reader", START + 10 * S), Leave("d" * 32, None)])
    assert named_in(story, 0) == []


@pytest.mark.parametrize(("host", "network", "owns"), [("h", "1" * 12, True), ("other", "0" * 12, False)])
def test_a_local_address_is_one_source_for_each_network(host, network, owns):
    story, names = Story(), [on_machine("t", "h", "0" * 12), on_machine("t", host, network)]
    story.at(1, Join(C, names[0], "source", START), Join("d" * 32, names[1], "source", START))
    assert uncounted_from_us(story.ledger.state, names[0], C)
    assert bool(uncounted_from_us(story.ledger.state, names[1], "d" * 32)) == owns


@pytest.mark.parametrize("bare", ["u", "u" * (MAX_LABEL_CHARACTERS - 1)], ids=["short", "long"])
def test_a_name_with_a_machine_takes_over_from_the_ended_owner_of_the_bare_name(bare):
    story, old, other = Story(format=4), "d" * 32, "e" * 32
    name, others = (on_machine(each, "host", "0" * 12) for each in (bare, bare + "v"))
    story.at(1, Leave(A, None), Leave(B, None), Join(old, bare, "source", START))
    story.report(10, old, CacheReport(source=SourceReport(unread=((START + 9 * S, START + 900 * S),))))
    story.at(11, Leave(old, None))
    story.at(12, Join(C, name, "source", START + 12 * S), Join(other, others, "source", START + 12 * S))
    assert uncounted_from_us(story.ledger.state, name, C) == START + 10 * S
    assert uncounted_from_us(story.ledger.state, others, other) == START - OWNER_KEPT_US
    for time_s in 15, 100:
        story.report(time_s, C, CacheReport(source=SourceReport()))
    story.report(100, other)
    (gap,) = story.ledger.seal("e", 0).missing
    assert (gap.node, gap.from_us, gap.to_us) == (bare, START + 9 * S, START + 15 * S)


def upgraded_before_its_end():
    """The bare name's owner last reports at second 10, and a name with a machine joins at second 12.

    Only format 4 had agents that gave bare names beside agents that did not.
    """
    story, name = Story(format=4), on_machine("t", "host", "0" * 12)
    story.at(1, Leave(B, None))
    story.report(10, A, CacheReport(source=SourceReport()))
    story.at(12, Join(C, name, "source", START + 12 * S))
    story.report(13, C, CacheReport(source=SourceReport()))
    return story, name


def spans_named(story):
    story.report(100, C, CacheReport(source=SourceReport()))
    return [
        ((gap.from_us - START) // S, (gap.to_us - START) // S) for gap in story.ledger.seal("e", 0).missing
    ]


@pytest.mark.parametrize("end", [Leave(A, START + 30 * S), Mark(A, True, None)], ids=["delivered", "gone"])
def test_an_agent_that_is_killed_and_upgraded_does_not_count_a_local_target_again(end):
    story, name = upgraded_before_its_end()
    assert uncounted_from_us(story.ledger.state, name, C) == START + 12 * S
    story.at(40, end)
    assert spans_named(story) == [(10, 12)]


@pytest.mark.parametrize(("stopped_s", "named"), [(11, (11, 12)), (30, (30, 100))], ids=["late", "elsewhere"])
def test_an_old_agent_s_last_span_is_cut_short_only_if_it_stopped_before_the_new_one_began(stopped_s, named):
    story, _ = upgraded_before_its_end()
    last = CacheReport(source=SourceReport(unread=((START + stopped_s * S, START + 900 * S),)))
    batch = decode_batch(encode_batch(A, 1, START + stopped_s * S, []))
    data = msgspec.msgpack.encode(msgspec.structs.replace(batch, cache=last))
    story.at(30, Deliver(data, 0, False), Leave(A, None))
    assert spans_named(story) == [named]


def test_a_new_agent_that_restarts_beside_an_old_one_on_another_machine_ends_its_own_span():
    (story, name), heir = upgraded_before_its_end(), "d" * 32
    story.report(20, C, CacheReport(source=SourceReport(unread=((START + 19 * S, START + 900 * S),))))
    story.at(21, Leave(C, None), Join(heir, name, "source", START + 21 * S))
    for time_s, stream in (22, heir), (100, heir), (100, A):
        story.report(time_s, stream, CacheReport(source=SourceReport()))
    (gap,) = story.ledger.seal("e", 0).missing
    assert (gap.from_us, gap.to_us) == (START + 19 * S, START + 22 * S)
