"""The order in which a step takes batches."""

from itertools import groupby

import pytest

from switchback.server.ingest import limits
from switchback.server.ingest.senders import Sender, Senders
from switchback.server.ingest.turns import ROUND_STEPS, take_turns, urgency
from switchback.wire.messages import PROTOCOL, Close, Hello, Send
from tests.ledger.driver import BLOCK, Driver, us

BLOCKS = 30


class Backlogs:
    """A shard after an outage. Each batch has one block's rows, and costs a byte."""

    def __init__(self):
        self.driver, self.senders, self.taken = Driver(), Senders(), []
        for block in range(BLOCKS):
            self.driver.open(block)
        self.state = self.driver.at(BLOCKS * 60).ledger.state

    def add(self, stream, from_block, *messages):
        self.driver.join(stream, born=from_block * 60)
        self.senders.add(sender := Sender(Hello(PROTOCOL, "", "c", stream, stream, "app", 0, 0), 0))
        sender.take()
        for message in messages or [Send(b"")] * (BLOCKS - from_block):
            self.senders.put(sender, message)

    def step(self, budget_bytes):
        self.senders.unpark()
        return take_turns(self.senders, 1, self.state, budget_bytes, self._take)

    def _take(self, sender):
        stream = self.state.roster.streams[sender.hello.stream]
        self.taken.append((sender.hello.stream, (stream.watermark_us - us(0)) // BLOCK))
        stream.watermark_us += BLOCK
        sender.take()
        return 1


@pytest.fixture
def far_behind(monkeypatch):
    monkeypatch.setattr(limits, "OPEN_SUMMARIES", 5)
    return Backlogs()


def test_a_shard_with_room_gives_whole_turns():
    shard = Backlogs()
    for stream in "abc":
        shard.add(stream, 0)
    assert shard.step(1000) == (3 * BLOCKS, False)
    assert [stream for stream, _ in groupby(stream for stream, _ in shard.taken)] == list("abc")


def test_one_that_is_far_behind_goes_through_its_blocks_once(far_behind):
    for stream, from_block in ("a", 10), ("b", 0), ("c", 5):
        far_behind.add(stream, from_block)
    assert far_behind.step(7) == (7, True)
    while far_behind.senders.waiting():
        far_behind.step(7)
    blocks = [block for _, block in far_behind.taken]
    assert blocks == sorted(blocks) and len(blocks) == 75


def test_nobody_waits_for_a_stream_that_has_sent_no_more(far_behind):
    far_behind.add("slow", 0, Send(b""))
    far_behind.add("ahead", 20)
    assert far_behind.step(1000) == (11, False)


@pytest.mark.parametrize(
    ("from_block", "messages"),
    [(BLOCKS, [Send(b"")]), (20, [Send(b""), Close()]), (20, [Send(b"", is_closing=True)] * 3)],
    ids=["up to date", "closed", "closing with more to come"],
)
def test_no_backlog_holds_up_a_stream_that_is_up_to_date_or_closing(far_behind, from_block, messages):
    for stream in "abc":
        far_behind.add(stream, 0)
    far_behind.add("urgent", from_block, *messages)
    far_behind.step(len(messages))
    assert {stream for stream, _ in far_behind.taken} == {"urgent"}


def test_a_hello_and_the_oldest_stream_do_not_wait_for_a_round():
    shard = Backlogs()
    for number in range(100):
        shard.add(f"ahead-{number}", 20)
    shard.add("oldest", 0)
    shard.add("calling", 25)
    (calling := shard.senders.by_stream["calling"]).inbox.appendleft(calling.hello)
    assert shard.step(20) == (20, False)
    assert [stream for stream, _ in shard.taken] == ["ahead-0"] * 10 + ["calling"] + ["oldest"] * 9


def test_no_older_backlog_keeps_a_sender_from_its_turn():
    shard = Backlogs()
    for number in range(20):
        shard.add(f"old-{number}", 0, *[Send(b"")] * 500)
    shard.add("newer", BLOCKS - 1)
    for _ in range(2 * ROUND_STEPS):
        shard.senders.unpark()
        take_turns(shard.senders, shard.senders.weigh(), shard.state, 40, shard._take)
    assert "newer" in dict(shard.taken)


def test_older_batches_are_more_urgent_but_only_up_to_a_point():
    def of(lag_s):
        shard = Backlogs()
        shard.add("a", BLOCKS - lag_s / 60, Send(b""))
        return urgency(shard.senders, shard.state)

    assert of(0) == of(10) < of(20) < of(40) < of(60) == of(600)
