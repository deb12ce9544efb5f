"""What a query may print, what its command is given, and what is refused before it runs."""

import asyncio
import json
import sys

import pytest
from click.testing import CliRunner

from switchback.agent.query.command import Query, answer_in
from switchback.agent.query.windows import window_from
from switchback.cli.agent import agent
from switchback.errors import InputError, UnavailableError
from switchback.schedule.files import parse_experiment
from switchback.server.watch.rules.signals import signals_of
from switchback.wire.queries import OpenBlock, OpenBlocks
from switchback.wire.stamp import Arm, Stamp, Status

FILE = """
name = "e"
clusters = ["a"]
start = 2031-01-01T00:00:00Z
block = "20m"
washout = "5m"
duration = "14d"
seed = 1
primary = "booked"
[metrics]
latency_ms = {{ better = "lower" }}
booked = {{ better = "higher", {} }}
"""


@pytest.mark.parametrize(
    ("printed", "answer"),
    [
        (b'{"count" : 3, "sum" : 1.5}\r\n', (3, 1.5)),
        (b'{"count": 3.0, "sum": "-2", "partial": false}', (3, -2)),
        (b'{"count": "0", "sum": null}', (0, 0)),
    ],
)
def test_an_answer_is_read_as_stores_print_it(printed, answer):
    assert answer_in(printed) == answer


@pytest.mark.parametrize(
    "printed",
    [
        *(
            b"",
            b"null",
            b"3|1",
            b"\xff",
            b'{"count": 3}',
            b'{"count": 3, "sum": 1',
            b'{"count": 3, "sum": null}',
        ),
        *(b'{"count": null, "sum": null}', b'{"count": -1, "sum": 0}', b'{"count": 2.5, "sum": 1}'),
        *(b'{"count": 3, "sum": "NaN"}', b'{"count": 3, "sum": 1e999}', b'{"count": 3, "sum": 1}' * 2),
        *(b'{"count": 3, "sum": 1, "partial": true}', b'{"count": 3, "sum": 1, "partail": true}'),
    ],
)
def test_anything_else_is_no_answer(printed):
    with pytest.raises(UnavailableError):
        answer_in(printed)


@pytest.mark.wall_clock
def test_the_question_stays_text_and_a_failure_voids_what_was_printed(tmp_path):
    script = (
        "import json, os, sys; json.dump(dict(os.environ), open(sys.argv[1], 'w')); "
        """print('{"count": 1, "sum": 1}'); sys.exit(3)"""
    )
    query, name = Query([sys.executable, "-c", script, str(tmp_path / "given")], 120), "it's $(date); é"
    with pytest.raises(UnavailableError, match="exited with 3"):
        asyncio.run(query.ask(name, "a", (1_800_000_000_000_001, 1_800_000_060_000_000)))
    given = json.loads((tmp_path / "given").read_text())
    assert [given[f"SWITCHBACK_{each}"] for each in ("METRIC", "CLUSTER", "FROM", "TO")] == [
        name,
        "a",
        "2027-01-15T08:00:00.000001Z",
        "2027-01-15T08:01:00.000000Z",
    ]


def test_a_window_crosses_no_block_of_another_experiment_and_no_end_of_the_list():
    def block(name, number, *edges_us, metrics=()):
        return OpenBlock(Stamp(name, 1, number, Arm.TREATMENT, Status.CONFIRMED), edges_us, metrics, 1)

    blocks = block("e", 0, 10, 20, 30, 40, metrics=("x",)), block("f", 0, 5, 25), block("f", 1, 25, 45)
    found, at_us = [], 0
    while window := window_from(at_us, OpenBlocks(blocks, 35)):
        found.append(
            (at_us := window.to_us, window.metrics, [(s.experiment, s.block) for s in window.stamps])
        )
    assert found == [
        (5, (), []),
        (10, (), [("f", 0)]),
        (20, ("x",), [("e", 0), ("f", 0)]),
        (25, ("x",), [("e", 0), ("f", 0)]),
        (30, ("x",), [("e", 0), ("f", 1)]),
    ]


def test_the_harm_watch_judges_only_what_comes_in_time():
    experiment = parse_experiment(FILE.format('query = "warehouse"').encode(), "e.toml").experiment
    assert {each.trip.metric for each in signals_of(experiment)} == {"latency_ms"}


@pytest.mark.parametrize(
    ("fields", "said"),
    [
        ('query = "SELECT 1"', "belongs in that agent's command"),
        ('query = "w", quantiles = [0.5]', "only a count and a sum"),
        ('query = "w", series = "x"', "only a count and a sum"),
        ('query = "w", halt_below = 0.1', "too late for a limit"),
    ],
)
def test_a_file_asks_no_more_than_a_query_can_give(fields, said):
    with pytest.raises(InputError, match=said):
        parse_experiment(FILE.format(fields).encode(), "e.toml")


@pytest.mark.parametrize(
    ("options", "said"),
    [
        (["--query", "true"], "needs --arrives-within"),
        (["--arrives-within", "2h"], "needs --query"),
        (["--query", "true", "--arrives-within", "2d"], "must be from 1s"),
        (["--query", "true | cat", "--arrives-within", "2h"], "No shell"),
        (["--query", "true", "--arrives-within", "2h", "--otlp", "4318"], "Run another for --otlp"),
    ],
)
def test_bad_options_are_refused(options, said):
    with pytest.raises(InputError, match=said):
        CliRunner().invoke(agent, options, catch_exceptions=False)
