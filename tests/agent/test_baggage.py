"""What a member of the baggage says, who is believed, and for how long."""

from itertools import count
from random import Random
from urllib.parse import quote_plus

import pytest
from msgspec.structs import replace

from switchback.node.integrations.baggage import FRESH_S, StampCarrier
from switchback.node.integrations.fingerprints import agreed, fingerprints_of
from switchback.wire.limits import MAX_CANDIDATES, MAX_EXPERIMENTS
from switchback.wire.stamp import Arm, Stamp, Status, encode_token

OURS = encode_token([Stamp("e", 1, 0, Arm.TREATMENT, Status.CONFIRMED)])
NONE = encode_token([])


def drawn(random, size):
    return tuple(
        Stamp(
            random.randbytes(9).hex(),
            random.randint(1, 9),
            random.randrange(9999),
            Arm(n % 2),
            Status.CONFIRMED,
        )
        for n in range(size)
    )


def carrier(now_s, token="secret"):
    return StampCarrier("eu:1", token, lambda: now_s)


def test_only_a_fresh_member_of_our_own_is_believed():
    key, _, value = (member := carrier(1000).header(NONE)).partition("=")
    for header in (member, f"a=1, {key} = {value} ,b=2", f"{key}={quote_plus(value)}"):
        assert carrier(1000).doubt_in(header, OURS) == NONE
    believed = [now_s for now_s in range(2000) if carrier(now_s).doubt_in(member, OURS)]
    assert believed == list(range(1000 - FRESH_S, 1001 + FRESH_S))
    for at in range(len(value) - 1):
        assert not carrier(1000).doubt_in(
            f"{key}={value[:at]}{'AB'[value[at] == 'A']}{value[at + 1 :]}", OURS
        )
    assert not carrier(1000, "another").doubt_in(member, OURS)


def test_a_member_that_was_believed_runs_out_and_one_that_was_not_counts_once_its_key_is_known():
    now_s, keys = 1000, []
    callee, member = (
        StampCarrier("c", "a", lambda: now_s, lambda: keys),
        StampCarrier("c", "b", lambda: 1000, lambda: [b"k"]).header(NONE),
    )
    assert not callee.doubt_in(member, OURS)
    keys.append(b"k")
    assert callee.doubt_in(member, OURS)
    now_s += FRESH_S + 1
    assert not callee.doubt_in(member, OURS)


def test_a_member_of_0_7_0_excludes_nothing():
    assert not StampCarrier("c", "shared", int).doubt_in(
        "switchback.c=kA;signed=0.49303ddd8c9a864c8b6bffa4", OURS
    )


def test_a_hundred_experiments_take_300_bytes_with_a_cluster_s_name_of_16():
    random, caller = Random(1), StampCarrier("c" * 16, "secret", int)
    assert max(len(caller.header(encode_token(drawn(random, size)))) for size in range(101)) <= 300


@pytest.mark.parametrize("size", [1, 2, 25, 26, 64, 100, MAX_EXPERIMENTS])
def test_a_mix_is_seen_in_exactly_the_experiments_that_differ(size):
    def changed(stamp):
        arm = Arm(random.randint(0, MAX_CANDIDATES))
        near = replace(stamp, block=stamp.block + random.choice((-1, 1)), arm=arm)
        edited = replace(random.choice((stamp, near)), version=stamp.version + random.randint(1, 3))
        far = replace(stamp, block=random.randrange(9999), arm=Arm(stamp.arm + random.randint(1, 7)))
        return random.choice((near, edited, far, replace(stamp, status=Status(random.randint(1, 7)))))

    random = Random(size)
    for _ in range(100):
        ours, share = drawn(random, size), random.choice((0, 0.02, 0.5, 1))
        theirs = tuple(changed(each) if random.random() < share else each for each in ours)
        fewer = tuple(random.sample(ours, random.randint(0, size)))
        assert agreed(fingerprints_of(theirs), fewer) == tuple(each for each in fewer if each in theirs)


def test_an_experiment_that_the_caller_lacks_is_mixed_even_if_it_has_another_s_fingerprint():
    theirs = drawn(Random(1), 100)
    prints = fingerprints_of(theirs)
    strangers = (replace(theirs[0], experiment=f"new-{number}") for number in count())
    assert agreed(prints, (*theirs, next(strangers))) == theirs
    twin = next(
        found for _ in count() if (found := agreed(prints, tuple(next(strangers) for _ in range(99))))
    )
    kept = agreed(prints, (*theirs, *twin))
    assert set(kept) < set(theirs) and len(kept) == len(theirs) - len(twin)
