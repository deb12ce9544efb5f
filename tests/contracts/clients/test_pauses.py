"""Each kind of client is on control by the time that it confirms a pause, and goes on when that is lifted."""

import signal

import pytest
from msgspec.structs import replace

from switchback.wire.batch import decode_batch
from switchback.wire.stops import paused
from tests.waiting import strike, until

PAUSE = "eviction/1"


def announce(platform, change):
    def grant(stream, usual=platform.grant):
        first, *others = (granted := usual(stream)).experiments
        return replace(granted, experiments=(change(first), *others))

    platform.grant = grant
    platform.announce()


def reports(platform):
    batches = (data for stream in list(platform.streams.values()) for data in list(stream.batches.values()))
    return [decode_batch(data).cache for data in batches]


def has_receipt(platform):
    return any(each and each.node and PAUSE in each.node.halts for each in reports(platform))


def test_it_is_on_control_from_its_receipt_until_the_pause_is_lifted(fleet, platform):
    client, usual = fleet.client(name="app"), platform.grant
    until(lambda: client.begin()[0] == "treatment")
    announce(platform, lambda grant: paused(grant, [PAUSE]))
    until(lambda: has_receipt(platform))
    assert client.begin()[0] == "control"
    platform.grant = usual
    announce(platform, lambda grant: replace(grant, lifted=(PAUSE,)))
    until(lambda: client.begin()[0] == "treatment")


@pytest.mark.parametrize("kind", ["relayed-python", "go", "java"])
def test_a_relay_gives_no_receipt_for_a_callback_that_is_frozen(fleet, platform):
    client = fleet.client(applies=True)
    until(lambda: [each[1] for each in client.flips() if each[0] == "eviction"][-1:] == ["treatment"])
    strike(client.process, signal.SIGSTOP)
    announce(platform, lambda grant: paused(grant, [PAUSE]))
    before = len(reports(platform))
    until(lambda: len(reports(platform)) > before + 8)
    assert not has_receipt(platform)
    client.process.send_signal(signal.SIGCONT)
    until(lambda: has_receipt(platform))
    assert [each[1] for each in client.flips() if each[0] == "eviction"][-1] == "control"
