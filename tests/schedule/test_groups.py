"""`[groups]`: the file, the arms that it gives, and its edits."""

import hashlib
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from switchback.errors import InputError
from switchback.schedule.assignment import arms
from switchback.schedule.files import parse_experiment
from switchback.server.placement.formats import formats_needed
from tests.schedule.world import T0, S, experiment

GROUPS = {"asia": ("e",), "eu": ("a", "b"), "us": ("c", "d")}
GROUPED = experiment(
    weights={"a": 5.0, "b": 1.0, "c": 2.0, "d": 2.0, "e": 1.5},
    groups=GROUPS,
    block_us=1200 * S,
    washout_us=300 * S,
    blocks=1008,
    hold_us=None,
)
KINDS = [
    {},
    {"blocks": 4000, "ramp_block": 30},
    {"blocks": 40},
    {"hold_us": 0},
    {"hold_us": 12 * 1200 * S},
    {"settles_within_us": 60 * S},
    {"settles_within_us": 7200 * S},
]
FILE = (Path(__file__).parent / "eviction.toml").read_text()
TWO = '[groups]\neu = ["cache-01"]\nus = ["cache-02"]\n'


def grid(design):
    return {each: np.frombuffer(arms(design, each, 0, design.blocks), np.uint8) for each in design.weights}


@pytest.mark.parametrize("kind", KINDS, ids=str)
def test_a_group_runs_one_arm_and_the_sides_hold_opposite_ones(kind):
    design = replace(GROUPED, **kind).newly_laid_out().design
    a, b, c, d, e = grid(design).values()
    ramp = slice(design.ramp_block, design.ramp_block + 2)
    assert (a == b).all() and (c == d).all() and (c == e)[ramp.stop :].all()
    assert (a[ramp].sum(), c[ramp].sum(), e[ramp].sum()) == (0, 0, 1)
    short = np.arange(design.blocks) >= ramp.stop
    for each in design.rounds():
        held = slice(each.start, each.start + each.hold + each.second_hold)
        assert (a[held] != c[held]).all() and np.count_nonzero(np.diff(a[held])) == 1
        short[held] = False
    assert (a[short][0::2] != a[short][1::2]).all() and (c[short][0::2] != c[short][1::2]).all()
    assert 0.4 < (a == c)[short].mean() < 0.6


def test_each_side_has_its_longest_hold_by_the_eleventh_day():
    longest = max(GROUPED.newly_laid_out().design.rounds(), key=lambda each: each.hold)
    assert longest.hold == longest.second_hold == 4 * 72 and longest.start + 2 * longest.hold <= 11 * 72


@pytest.mark.parametrize("kind", KINDS, ids=str)
def test_any_window_has_the_same_arms_as_the_whole(kind):
    design = replace(GROUPED, **kind).newly_laid_out().design
    whole = arms(design, "c", 0, design.blocks)
    assert all(arms(design, "c", at, 7) == whole[at : at + 7] for at in range(min(design.blocks - 7, 400)))


def test_the_arms_never_change():
    designs = (replace(GROUPED, **kind).newly_laid_out().design for kind in KINDS)
    rows = b"".join(row.tobytes() for design in designs for row in grid(design).values())
    assert hashlib.sha256(rows).hexdigest()[:16] == "a8205f7dd6ee9a48"


def test_a_file_gives_its_groups_in_any_order():
    one, other = (
        parse_experiment((FILE + each).encode(), "f").experiment
        for each in (TWO, '[groups]\nus = ["cache-02"]\neu = ["cache-01"]\n')
    )
    assert one.groups == {"eu": ("cache-01",), "us": ("cache-02",)} and one.canonical() == other.canonical()
    assert formats_needed(one) == {"groups": 7}


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (FILE + '[groups]\neu = ["cache-01", "cache-02"]', "give two or more"),
        (FILE + TWO.replace('["cache-02"]', "[]"), "`groups.us`: it has no cluster"),
        (FILE + TWO.replace('["cache-02"]', '"cache-02"'), "`groups.us`: expected a list, found text"),
        (FILE + TWO.replace('"cache-02"', "2"), "`groups.us`: expected text"),
        (FILE + TWO.replace("cache-02", "cahce-02"), "Did you mean `cache-02`"),
        (FILE + TWO.replace("cache-02", "cache-01"), "cache-01 is already in eu"),
        (FILE + TWO.replace("eu", '"e u"'), "not a valid name"),
        (FILE + TWO + 'quiet = ["Sat-Sun UTC"]', "Move it above the tables"),
        (FILE + TWO + 'lease = "1m"', "Move it above the tables"),
        (FILE.replace('"cache-02"', '"cache-02", "cache-03"') + TWO, "cache-03 is in none"),
        ('coin = "matched"\n' + FILE + TWO, "need the default coin"),
        (FILE.replace("treatment =", 'lfu = { policy = "x" }\nttl =') + TWO, "several candidates"),
    ],
    ids=lambda each: each[-30:],
)
def test_bad_groups_are_refused(text, message):
    with pytest.raises(InputError, match=message):
        parse_experiment(text.encode(), "f")


async def test_an_edit_may_add_a_cluster_and_moves_one_only_by_starting_again(world):
    catalog = world.server()
    await catalog.create(GROUPED)
    world.now_us = T0 + 10 * GROUPED.block_us
    grown = replace(GROUPED, weights=GROUPED.weights | {"f": 0.1}, groups=GROUPS | {"asia": ("e", "f")})
    await catalog.edit(grown)
    assert catalog.records[GROUPED.name].experiment.ramp_block == 0
    with pytest.raises(InputError, match="d has run in us"):
        await catalog.edit(replace(GROUPED, groups=GROUPS | {"us": ("c",), "asia": ("d", "e")}))
    await catalog.edit(replace(GROUPED, groups={"eu": ("a", "b"), "rest": ("c", "d", "e")}))
    assert catalog.records[GROUPED.name].experiment.ramp_block >= 10
