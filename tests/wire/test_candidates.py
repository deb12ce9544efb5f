"""Arms beyond the second, in grants, tokens and stamps."""

import enum
import pickle
from typing import Any

import msgspec
import pytest
from msgspec.structs import replace

from switchback.clock import SECOND_US, Interval
from switchback.node.stamper import _decide, halted_at
from switchback.wire.frames import FROM_SERVER, encode_frame
from switchback.wire.messages import ExperimentGrant, Grant, GrantedRun
from switchback.wire.replacements import as_meant
from switchback.wire.stamp import Arm, Stamp, Status, decode_token, encode_token

SETTINGS = {"p": "lru"}, {"p": "lfu"}, {"p": "random"}
RUN = GrantedRun(1, 0, bytes([2, 0, 1]), SETTINGS, names=("control", "lfu", "random"))
SEVERAL = ExperimentGrant("several", 0, SECOND_US, 60 * SECOND_US, 60 * SECOND_US, False, (RUN,))
TWO = replace(SEVERAL, name="two", runs=(GrantedRun(1, 0, b"\1\0", SETTINGS[:2]),))
GRANT = Grant("0" * 32, 1, (SEVERAL, TWO))


class TwoArms(enum.IntEnum):
    CONTROL = 0
    TREATMENT = 1


class OlderStamp(msgspec.Struct, array_like=True):
    experiment: str
    version: int
    block: int
    arm: TwoArms
    status: Status


def decided(grant, block):
    middle_us = block * SECOND_US + SECOND_US // 2
    return _decide(grant, Interval(middle_us, middle_us), expired=not grant.expires_us)


def test_an_arm_is_a_number_from_0_to_8():
    for number in range(9):
        arm = msgspec.msgpack.decode(bytes([number]), type=Arm)
        assert arm is Arm(number) is pickle.loads(pickle.dumps(arm))
        assert msgspec.msgpack.encode(arm) == bytes([number])
    with pytest.raises(msgspec.ValidationError):
        msgspec.msgpack.decode(b"\x09", type=Arm)


def test_a_node_that_ignores_replacements_runs_control_in_that_experiment_alone():
    several, two = FROM_SERVER.decode(encode_frame(GRANT)[4:]).experiments
    assert two == TWO
    assert msgspec.convert(several.runs[0].settings, tuple[Any, Any]) and not any(several.runs[0].arms)
    stamp, choice, _ = decided(several, 0)
    assert (stamp.arm, stamp.status, choice.settings) == (Arm.CONTROL, Status.EXPIRED, SETTINGS[0])


def test_a_node_takes_the_replacements_that_it_can_read():
    sent = FROM_SERVER.decode(encode_frame(GRANT)[4:])
    assert as_meant(replace(sent, replacements=(b"\x91\xa3two", *sent.replacements))) == GRANT


def test_a_withdrawn_candidate_is_suspended_while_the_rest_go_on():
    grant = replace(SEVERAL, runs=(replace(RUN, withdrawn=(1,)),))
    found = [decided(grant, block) for block in range(3)]
    assert [each.choice.name for each in found] == ["random", "control", "control"]
    assert [each.stamp.status for each in found] == [Status.CONFIRMED, Status.CONFIRMED, Status.SUSPENDED]


def test_a_halt_keeps_the_number_of_each_runs_arms():
    winner = GrantedRun(2, 3, b"\1\0", SETTINGS[::2], names=("control", "random"))
    halted = halted_at(replace(SEVERAL, runs=(RUN, winner)), 0)
    assert [len(run.settings) for run in halted.runs] == [3, 2]


def test_an_older_node_reads_a_further_arm_as_mixed_and_the_other_stamps_as_they_are():
    stamps = Stamp("several", 1, 0, Arm(5), Status.CONFIRMED), Stamp("two", 1, 0, Arm(1), Status.CONFIRMED)
    assert decode_token(encode_token(stamps)) == stamps
    assert encode_token(stamps[1:]) == msgspec.msgpack.encode(stamps[1:])
    older = msgspec.msgpack.decode(encode_token(stamps), type=list[OlderStamp])
    assert [(each.arm, each.status) for each in older] == [(0, Status.MIXED), (1, Status.CONFIRMED)]
