import json
from concurrent.futures import ThreadPoolExecutor

import msgspec
import pytest

from switchback.cli.client import Client
from switchback.schedule.starts import soonest_start_us
from tests.schedule.test_commands import HOUR, TEXT, file  # noqa: F401
from tests.schedule.world import T0, S, experiment

NOW = "\n".join('start = "now"' if line.startswith("start") else line for line in TEXT.splitlines())


@pytest.mark.parametrize("text", [TEXT, NOW], ids=["at a time", "now"])
def test_apply_creates_then_edits_and_is_safe_to_repeat(world, run, file, text):  # noqa: F811
    file.write_text(text)
    assert "Created eviction" in run("apply", file).stdout
    (created,) = json.loads(run("list", "--json").stdout)
    world.now_us = T0 + HOUR
    for command in "apply", "create", "edit":
        assert "Nothing changed" in run(command, file).stdout
    file.write_text(text.replace('"5m"', '"8m"'))
    assert "Version 2" in run("apply", file).stdout
    assert json.loads(run("list", "--json").stdout)[0]["start_us"] == created["start_us"]
    run("halt", "eviction")
    said = run("apply", file).stdout
    assert "Nothing changed" in said and "Halted at" in said
    file.write_text(text)
    assert "final" in run("apply", file, fails=True).stderr


def test_create_names_the_longest_hold_that_will_run(run, file):  # noqa: F811
    created = run("create", file).stdout.splitlines()[0]
    assert "long holds of up to 4d" in created
    assert created == "Created " + run("schedule", "eviction").stdout.splitlines()[0]


def test_now_is_by_fleet_time_whatever_the_callers_clock_says(world, run, file):  # noqa: F811
    file.write_text(NOW)
    world.now_us = T0 + 10_000 * HOUR
    start_us = json.loads(run("apply", file, "--json").stdout)["effective_us"]
    assert 4 * S <= start_us - world.now_us <= 65 * S
    assert json.loads(run("create", "--check", "--offline", "--json", file).stdout)["start_us"] is None


def test_jobs_that_apply_at_once_create_it_once(config):
    body = {"experiment": msgspec.to_builtins(experiment()) | {"start_us": None}}
    with ThreadPoolExecutor(6) as pool:
        answers = list(pool.map(lambda _: Client().post("/v1/experiments/eviction/apply", body), range(6)))
    assert sum(each["changed"] for each in answers) == 1
    assert len({each["digest"] for each in answers}) == 1


def test_experiments_that_start_now_do_not_flip_together():
    made = [experiment(name=f"e{number}", block_us=1200 * S) for number in range(30)]
    assert len({soonest_start_us(each, T0) for each in made}) >= 20


@pytest.mark.parametrize(
    ("given", "kept"),
    [("p99 <up> & 5% é", "p99 <up> & 5% é"), ("two\nlines", "two lines"), ("𝄞" * 9000, "𝄞" * 300)],
    ids=["text", "lines", "long"],
)
def test_a_halt_keeps_its_reason_and_none_stops_it(run, file, given, kept):  # noqa: F811
    run("create", file)
    assert f'with the reason "{kept}"' in run("halt", "eviction", "--reason", given).stdout
    assert json.loads(run("halt", "eviction", "--reason", "later", "--json").stdout)["halt_reason"] == kept
