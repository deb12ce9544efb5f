"""`quiet`: its words, the arms that it gives, its edits, and what the commands say."""

import json
from datetime import datetime

import numpy as np
import pytest
from msgspec.structs import replace

from switchback.errors import InputError
from switchback.schedule import candidates, changes, quiet
from switchback.schedule.durations import instant_us
from switchback.schedule.files import parse_experiment
from switchback.schedule.grants import Schedule, frozen
from switchback.schedule.screen import Step
from switchback.schedule.versions import ExperimentRecord
from switchback.server.placement.formats import formats_needed
from tests.schedule.test_commands import HOUR, TEXT, file  # noqa: F401
from tests.schedule.world import T0, S, experiment

WEEKENDS, NIGHTS = "Fri 16:00-Mon 08:00 Europe/London", "22:00-06:00 UTC"
FORTNIGHT = experiment(
    weights={"a": 9.0, "b": 3.0, "c": 2.0, "d": 1.0},
    block_us=HOUR // 3,
    washout_us=300 * S,
    blocks=1008,
    hold_us=None,
)
KINDS = [
    {},
    {"weights": {"a": 1.0}},
    *({"coin": coin} for coin in ("matched", "mixed", "fleet", "independent")),
    {"hold_us": 4 * HOUR},
    {"coin": "fleet", "hold_us": 4 * HOUR},
    {"settles_within_us": 60 * S},
    {"settles_within_us": 3 * HOUR},
    {"blocks": 4000, "ramp_block": 100},
]


def at(text):
    return instant_us(datetime.fromisoformat(text + "Z"))


def with_quiet(*texts, **changed):
    return quiet.resolved(replace(FORTNIGHT, quiet=texts, **changed)).newly_laid_out()


def grid(of):
    return np.array([list(of.assignment()(cluster, 0, of.blocks)) for cluster in of.weights])


def quiet_flags(of):
    return np.array([of.is_quiet(block) for block in range(of.blocks)])


def in_file(value, text=TEXT):
    return text.replace("seed =", f"quiet = {value}\nseed =")


@pytest.mark.parametrize(
    ("text", "start", "first", "end"),
    [
        (WEEKENDS, "2027-02-01", "2027-02-01T00:00", "2027-02-01T08:00"),
        (WEEKENDS, "2027-03-25", "2027-03-26T16:00", "2027-03-29T07:00"),
        (
            "friday 16:00 \N{EN DASH} MON 8:00 europe/london",
            "2027-10-28",
            "2027-10-29T15:00",
            "2027-11-01T08:00",
        ),
        ("01:30-01:40 Europe/London", "2027-10-31", "2027-10-31T00:30", "2027-10-31T01:40"),
        ("01:30-03:00 Europe/London", "2027-03-28", "2027-03-28T00:30", "2027-03-28T02:00"),
        ("Sat-Sun Asia/Kolkata", "2027-02-01", "2027-02-05T18:30", "2027-02-07T18:30"),
        ("Tue-Thu 22:00-06:00 UTC", "2027-02-01", "2027-02-02T22:00", "2027-02-03T06:00"),
        ("Tue 18:00-24:00 UTC", "2027-02-01", "2027-02-02T18:00", "2027-02-03T00:00"),
        ("2027-11-26/2027-11-30", "2027-11-25", "2027-11-26T00:00", "2027-12-01T00:00"),
        ("2027-11-26 America/New_York", "2027-11-25", "2027-11-26T05:00", "2027-11-27T05:00"),
        ("2027-11-26T16:00/2027-11-27 Europe/Paris", "2027-11-25", "2027-11-26T15:00", "2027-11-27T23:00"),
        ("2027-11-26T16:00Z/2027-11-26T19:00+01:00", "2027-11-25", "2027-11-26T16:00", "2027-11-26T18:00"),
    ],
)
def test_its_words_give_these_instants(text, start, first, end):
    start_us = at(start + "T00:00")
    span = quiet.blocks_of([text], start_us, 30 * S, 0, 7 * 2880)[0]
    assert [start_us + 30 * S * block for block in span] == [at(first), at(end)]


@pytest.mark.parametrize(
    ("value", "problem"),
    [
        ('["weekends"]', "not a quiet time"),
        ('["Fri 16:00-Mon 08:00"]', "any time zone"),
        ('["2027-02-03T10:00/2027-02-04"]', "any time zone"),
        ('["Sat Europe/Londn"]', "Did you mean `Europe/London`"),
        ('["Sat EST"]', "not a time zone"),
        ('["Sat a/b/c"]', "not a time zone"),
        ('["25:00-06:00 UTC"]', "no such date or time"),
        ('["2027-02-30"]', "no such date or time"),
        ('["9999-12-31"]', "no such date or time"),
        ('["2027-02-05/2027-02-03"]', "must end after"),
        ('["10:00-10:00 UTC"]', "ends when it begins"),
        ('["2027-02-03T10:00Z/2027-02-04 Asia/Tokyo"]', "both an offset and a zone"),
        ("[3]", "expected text"),
        (json.dumps([f"{year}-01-01" for year in range(2030, 2100)]), "up to 64"),
    ],
)
def test_bad_words_get_a_clear_error(value, problem):
    with pytest.raises(InputError, match=f"x.toml: `quiet`: .*{problem}"):
        parse_experiment(in_file(value).encode(), "x.toml")


def test_a_time_that_never_comes_gets_a_note_and_changes_no_arm():
    read, plain = (parse_experiment(each.encode(), "x") for each in (in_file("2026-11-26"), TEXT))
    assert read.notes == ["The quiet time '2026-11-26' does not come while the experiment runs."]
    assert read.experiment.design == plain.experiment.design
    assert formats_needed(read.experiment) == {"quiet": 7} and b"quiet" not in plain.experiment.canonical()


def test_treatment_ends_a_washout_before_a_quiet_time():
    night = with_quiet("2027-02-03T02:00Z/2027-02-03T04:00Z")
    assert [tuple(map(night.start_of, each)) for each in night.quiet_blocks] == [
        (at("2027-02-03T01:20"), at("2027-02-03T04:00"))
    ]


@pytest.mark.parametrize("kind", KINDS, ids=str)
@pytest.mark.parametrize("text", [WEEKENDS, NIGHTS, "2027-02-09"])
def test_quiet_blocks_are_on_control_and_break_no_hold(text, kind):
    for hours in range(0, 168, 23):
        laid = with_quiet(text, start_us=T0 + hours * HOUR, **kind)
        arms, is_quiet, short = grid(laid), quiet_flags(laid), ~quiet_flags(laid)
        assert not arms[:, is_quiet].any()
        short[: 2 * laid.design.after_ramp(0) + 2] &= laid.coin != "staged"
        for start, count in (hold for each in laid.design.rounds() for hold in each.holds):
            assert count >= laid.design.shortest_hold_blocks and start % 2 == count % 2 == 0
            assert short[start : start + count].sum() == count
            assert laid.coin == "fleet" or not np.diff(arms[:, start : start + count]).any()
            short[start : start + count] = False
        assert laid.coin == "independent" or (arms[:, short][:, 0::2] != arms[:, short][:, 1::2]).all()
        assert laid.assignment()("a", 333, 301) == bytes(arms[0, 333:634].tolist())


def test_a_screen_and_its_winner_keep_them_too():
    arms = {"x": {"policy": "x"}, "y": {"policy": "y"}}
    screening = candidates.opened(with_quiet(NIGHTS, candidates=arms, treatment={}))
    won = candidates.stepped(screening, Step(running=("y",), first_block=66))
    for each in screening, won:
        assert not grid(each)[:, quiet_flags(each)].any() and grid(each).any()
    with pytest.raises(InputError, match="long stays that `keep`"):
        candidates.opened(with_quiet(NIGHTS, candidates=arms, treatment={}, keep=("x",)))


def test_a_target_that_restarts_at_each_block_does_so_once_in_a_quiet_time():
    laid = with_quiet(WEEKENDS)
    first, end = laid.quiet_blocks[1]
    (run,) = Schedule(ExperimentRecord.begin(laid)).runs("a", first + 9, first + 12)
    assert run.holds[0] == (first, end - first) and run.arms == bytes(3)


def test_an_edit_changes_no_frozen_block_and_nothing_before_the_round_that_it_breaks():
    now_us = T0 + 30 * HOUR
    before = frozen(ExperimentRecord.begin(with_quiet()), now_us)
    edited = with_quiet("2027-02-01/2027-02-01", "2027-02-12")
    after = changes.edit({"eviction": before}, edited, now_us, "me", "")[0]
    ((first, end),) = after.experiment.quiet_blocks
    old, new = (b"".join(run.arms for run in Schedule(each).runs("a", 0, 1008)) for each in (before, after))
    assert new[: 9 * 72] == old[: 9 * 72] and not any(new[first:end]) and any(old[first:end])
    assert changes.edit({"eviction": after}, edited, now_us + HOUR, "me", "")[0] is after


def test_an_edit_that_ends_the_first_quiet_time_still_begins_with_the_ramp():
    now_us = T0 + 3 * HOUR
    before = frozen(ExperimentRecord.begin(with_quiet(WEEKENDS)), now_us)
    after = changes.edit({"eviction": before}, with_quiet(), now_us, "me", "")[0].experiment
    assert after.quiet_blocks == ((0, before.horizon),)
    assert grid(after)[:, : before.horizon + 2].sum(axis=1).tolist() == [0, 0, 0, 1]


def test_the_commands_show_it_and_a_new_zone_database_changes_nothing(world, run, file, monkeypatch):  # noqa: F811
    file.write_text(in_file(f'["{WEEKENDS}"]'))
    assert "2027-02-05T15:20:00Z to 2027-02-08T08:00:00Z" in run("apply", file).stdout
    world.now_us = T0 + HOUR
    shown = run("schedule", "eviction").stdout
    assert "every cluster runs control until 2027-02-01" in shown and "qqqqqqqqqq" in shown
    stored = json.loads(run("schedule", "eviction", "--json").stdout)
    assert stored["next_quiet_us"] == [T0, T0 + 8 * HOUR] and stored["quiet"] == [WEEKENDS]
    monkeypatch.setattr(quiet, "_places", lambda: {"europe/london": "Asia/Tokyo"})
    assert "Nothing changed" in run("apply", file).stdout
    file.write_text(in_file(f'["{WEEKENDS}"]\nowner = "Cache team"'))
    assert "Version 2" in run("apply", file).stdout
    assert json.loads(run("schedule", "eviction", "--json").stdout)["arms"] == stored["arms"]


@pytest.mark.parametrize(
    ("text", "problem"),
    [("Mon-Sun UTC", "leaves 0 of 504 pairs"), ("17:00-09:00 UTC", "two unbroken holds of 12h")],
)
def test_quiet_times_that_leave_no_verdict_are_refused(run, file, text, problem):  # noqa: F811
    file.write_text(in_file(f'"{text}"'))
    for options in (), ("--check", "--offline"):
        assert problem in run("create", *options, file, fails=True).stderr


def test_office_hours_are_enough_for_a_change_that_settles_in_them(run, file):  # noqa: F811
    file.write_text(in_file('"17:00-09:00 UTC"\nsettles_within = "2h"'))
    assert "long holds of up to" in run("create", file).stdout
