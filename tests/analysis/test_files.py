"""`analyze` and `plan`, on files as people save them."""

import json
import re
import tomllib
from collections.abc import Callable
from datetime import UTC, datetime, timedelta, timezone
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow.csv
import pyarrow.parquet
import pytest
from click.testing import CliRunner, Result

from switchback.analysis.inputs.table import Table
from switchback.analysis.plans import planning
from switchback.analysis.verdicts.decision import analyze
from switchback.cli.main import main
from switchback.wire.limits import NAME_PATTERN
from tests.analysis.worlds import HOUR_US, World, experiment, keeping

pytestmark = pytest.mark.filterwarnings("error")


def as_csv(table: Table, first: int = 0) -> str:
    series = table.series[table.primary]
    rows = (
        f"{table.clusters[c]},{b + first},{s + first},{('control', 'treatment')[table.schedule.arms[c, b]]},"
        f"{series.counts[c, b, s]:.0f},{series.sums[c, b, s]:.2f}\n"
        for c, b, s in zip(*np.nonzero(series.counts), strict=True)
    )
    return "cluster,block,slice,arm,count,sum\n" + "".join(rows)


TABLE = World().table(experiment(3, 8))
CLEAN = as_csv(TABLE)
HEADER, *ROWS = CLEAN.splitlines(keepends=True)
BY_TIMES = ("analyze", "--washout-slices", "6", "--better", "lower", "--settles-within", "0s")
ANALYZE = (*BY_TIMES, "--block", "20m")


@pytest.fixture
def run(tmp_path: Path) -> Callable[..., Result]:
    def invoke(content: str | bytes, *arguments: str) -> Result:
        path = tmp_path / "data.csv"
        path.write_bytes(content.encode() if isinstance(content, str) else content)
        return CliRunner().invoke(main, [*(arguments or ANALYZE), str(path)], catch_exceptions=False)

    return invoke


@pytest.fixture
def answer(run: Callable[..., Result]) -> Callable[..., Any]:
    def invoke(content: str | bytes, *arguments: str) -> Any:
        result = run(content, *(arguments or ANALYZE), "--json")
        assert result.exit_code == 0, result.stderr
        return json.loads(result.stdout)

    return invoke


def grouped(thousands: str, decimal: str, delimiter: str) -> str:
    def row(line: str) -> str:
        *labels, count, total = line.split(",")
        numbers = (f"{int(count):,}", f"{float(total):,.2f}")
        styled = (f'"{each.translate({44: thousands, 46: decimal})}"' for each in numbers)
        return delimiter.join([*labels, *styled]) + "\n"

    return HEADER.replace(",", delimiter) + "".join(map(row, ROWS))


@pytest.mark.parametrize("changes", [{}, {"clusters": 16, "pairs": 64}, {"pairs": 40, "coin": "independent"}])
def test_a_file_gets_the_same_answer_as_its_table(
    answer: Callable[..., Any], changes: dict[str, Any]
) -> None:
    table = World().table(experiment(**changes))
    found, expected = answer(as_csv(table)), analyze(table)
    assert (found["verdict"], found["design"]) == (expected.verdict, expected.design)
    assert (found["effect"], found["low"]) == pytest.approx((expected.effect, expected.low), rel=1e-5)


@pytest.mark.parametrize("coin", ["matched", "independent"])
def test_blocks_that_treatment_lost_have_no_rows(answer: Callable[..., Any], coin: str) -> None:
    table = World().table(experiment(8, 60, coin=coin))
    lost = (np.random.default_rng(0).random((8, 120)) < 0.3) & (table.schedule.arms == 1)
    found = answer(as_csv(keeping(table, 1.0 - lost)))
    assert found["verdict"] == "withheld" and "Loss differs by arm" in found["reasons"][0]


def noted(notes: dict[int, str], rows: list[str] = ROWS) -> str:
    lines = (f"{row.strip()},{notes.get(at, '')}\n" for at, row in enumerate(rows))
    return HEADER.replace("\n", ",notes\n") + "".join(lines)


def renumbered(text: str, block: Callable[[int], object]) -> str:
    return re.sub(r"(?m)^([^,]+),(\d+),", lambda found: f"{found[1]},{block(int(found[2]))},", text)


def timed(text: str, spell: Callable[[datetime], str]) -> str:
    return renumbered(text, lambda block: spell(datetime(2027, 2, 1, tzinfo=UTC) + timedelta(hours=block)))


VARIANTS = {
    "excel": "\ufeff" + CLEAN.replace("\n", "\r\n"),
    "old mac": CLEAN.replace("\n", "\r"),
    "tabs": CLEAN.replace(",", "\t"),
    "decimal commas": CLEAN.replace(",", ";").replace(".", ","),
    "thousands": grouped(",", ".", ","),
    "german": grouped(".", ",", ";"),
    "french": grouped("\u202f", ",", ";"),
    "title": "sep=,\nMy cluster experiment,,,,,\n\n" + CLEAN,
    "blank rows": HEADER + "\n,,,,,\n" + "".join(ROWS) + "\n \n,,,,,\n",
    "spaces and capitals": CLEAN.replace(",", " , ").title().replace("Cache", "cache"),
    "extra columns": "".join(f"note,{line.strip()},,\n" for line in (HEADER, *ROWS)),
    "backwards": HEADER + "".join(reversed(ROWS)),
    "from one": as_csv(TABLE, first=1),
    "floats for integers": HEADER + "".join(re.sub(r",(\d+)(?=,)", r",\1.0", row) for row in ROWS),
    "arms as letters": CLEAN.replace("control", "C").replace("treatment", "T"),
    "notes over two lines": noted({5: '"a, b\n1, 2 ""c"""', 9: '5" disk'}),
    "iso times": timed(CLEAN, lambda time: time.isoformat()),
    "local times": timed(CLEAN, lambda time: f"{time:%Y-%m-%d %H:%M}").replace("block", "Timestamp"),
    "changing offsets": timed(
        CLEAN, lambda t: t.astimezone(timezone(timedelta(hours=t.hour % 2))).isoformat()
    ),
    "epoch seconds": timed(CLEAN, lambda time: f"{time.timestamp():.0f}"),
    "epoch nanoseconds": timed(CLEAN, lambda time: f"{time.timestamp():.0f}000000000"),
    "arms as numbers": CLEAN.replace("control", "0").replace("treatment", "1"),
}


@pytest.mark.parametrize("name", VARIANTS)
def test_spreadsheet_exports_give_the_clean_files_answer(answer: Callable[..., Any], name: str) -> None:
    hourly = *ANALYZE, "--block", "1h"
    assert answer(VARIANTS[name], *hourly) == answer(CLEAN, *hourly)


def test_counts_may_be_fractions_and_a_block_needs_no_slices(answer: Callable[..., Any]) -> None:
    def row(line: str) -> str:
        *labels, count, total = line.split(",")
        return ",".join([*labels, repr(int(count) / 7), repr(float(total) / 7)]) + "\n"

    assert answer(HEADER + "".join(map(row, ROWS)))["effect"] == pytest.approx(answer(CLEAN)["effect"])
    one_slice = "".join(row for row in (HEADER, *ROWS) if row.split(",")[2] in ("slice", "0"))
    whole = "analyze", "--washout-slices", "0", "--better", "lower", "--block", "20m"
    found = answer(re.sub(r"(?m)^([^,]+,[^,]+),[^,]+", r"\1", one_slice), *whole)
    assert found == answer(one_slice, *whole) and found["effect"] is not None


def test_parquet(answer: Callable[..., Any]) -> None:
    sink = pyarrow.BufferOutputStream()
    pyarrow.parquet.write_table(pyarrow.csv.read_csv(pyarrow.BufferReader(CLEAN.encode())), sink)
    assert answer(sink.getvalue().to_pybytes()) == answer(CLEAN)


@pytest.mark.parametrize("scale", [0, 3])
def test_parquet_decimals_are_numbers(answer: Callable[..., Any], scale: int) -> None:
    small = as_csv(keeping(TABLE, np.full(TABLE.schedule.arms.shape, 0.001)))
    kinds = dict.fromkeys(("block", "slice", "count"), pyarrow.decimal128(18, scale))
    options = pyarrow.csv.ConvertOptions(column_types=kinds | {"sum": pyarrow.decimal128(18, 3)})
    table = pyarrow.csv.read_csv(pyarrow.BufferReader(small.encode()), convert_options=options)
    pyarrow.parquet.write_table(table, sink := pyarrow.BufferOutputStream())
    assert answer(sink.getvalue().to_pybytes()) == answer(small)


BAD = {
    "is empty": "",
    "no rows": HEADER,
    "no column named `sum`": CLEAN.replace("sum", "total"),
    "two columns named `count`": "count," + CLEAN,
    "CSV UTF-8": CLEAN.encode("utf-16"),
    "not UTF-8": CLEAN.replace("cache", "caché").encode("latin-1"),
    "Cannot read": b"PAR1 and no more",
    "line 578: it repeats": CLEAN + ROWS[0],
    "line 579: `arm` 'B'": CLEAN + "\nx,0,0,B,1,1\n",
    "line 578: the empty `arm`": CLEAN + "Total,,,,5,5\n",
    "`sum` 'NaN' is not a finite": CLEAN + "x,0,0,control,1,NaN\n",
    "`sum` '#DIV/0!' is not a number": CLEAN + "x,0,0,control,1,#DIV/0!\n",
    "`count` '-1'": CLEAN + "x,0,0,control,-1,1\n",
    "`count` is 0": CLEAN + "x,0,0,control,0,1\n",
    "`block` '0.5'": CLEAN + "x,0.5,0,control,1,1\n",
    "differs from another slice": CLEAN + "x,0,0,control,1,1\nx,0,1,treatment,1,1\n",
    "has 7 fields": CLEAN + "x,0,0,control,1,1,5\n",
    "not by their times": CLEAN + "x,0,1800000000,control,1,1\n",
    "line 578: `block` '1800000000' lies beyond a gap": CLEAN + "x,1800000000,0,control,1,1\n",
    "`block` '49999990' lies beyond a gap": HEADER
    + "".join(f"x,{b},0,C,1,1\n" for b in (0, 1, 2, 49_999_990)),
    "has only 4,000 rows": HEADER + "".join(f"c{b // 4},{b},0,C,1,1\n" for b in range(4000)),
    "all blocks go in steps of 5": renumbered(CLEAN, lambda block: 5 * block),
    "line 202: a quotation mark opens 'slow'": noted({200: '"slow'}),
    "line 202: a quotation mark opens 'a'": noted({200: '"a', 300: '"b'}),
    "line 202: a quotation mark opens 'b'": noted({200: '"b', 300: 'a 5"'}),
    "line 576: a quotation mark opens 'c'": noted({574: '"c'}).strip(),
    "line 3: a quotation mark opens 'large'": noted({1: '"large'}, ROWS * 200),
    "`block` '01/02/2027 00:00' is not a block's number": timed(CLEAN, lambda time: f"{time:%d/%m/%Y %H:%M}"),
    "which are 1h apart": timed(CLEAN, datetime.isoformat).replace("T03:00:00", "T03:00:07"),
    "has no offset": timed(CLEAN, datetime.isoformat).replace("T03:00:00+00:00", "T03:00:00"),
    "decimal or thousands": "cluster;block;slice;arm;count;sum\nx;0;0;control;5;1,234\n",
    "leaves nothing to measure": HEADER + "x,0,0,control,1,1\n",
    "ever changes arm": CLEAN.replace("treatment", "control"),
}


@pytest.mark.parametrize("message", BAD)
def test_bad_files_are_refused_with_the_cause(run: Callable[..., Result], message: str) -> None:
    result = run(BAD[message])
    assert result.exit_code == 1 and message in result.stderr and not result.stdout


@pytest.mark.parametrize("blocks", [1, 2, 11])
def test_too_few_blocks_give_no_numbers(answer: Callable[..., Any], blocks: int) -> None:
    found = answer(HEADER + "".join(ROWS[: 12 * blocks]))
    assert (found["verdict"], found["effect"]) == ("undecided", None)


def test_the_words_keep_users_text_as_text(run: Callable[..., Result]) -> None:
    text = run(CLEAN.replace("cache-00", "\x1b[31m[red]"), *ANALYZE, "--detail").stdout
    assert text.startswith("Ship it. Treatment is better") and "\\x1b[31m[red]" in text and "\x1b" not in text


HISTORY = re.sub(",(arm|control|treatment)", "", as_csv(World(effect=0).table(experiment(4, 100))))
PLAN = ("plan", "--history-block", "1h")


@pytest.mark.parametrize("spell", [datetime.isoformat, lambda time: f"{time.timestamp() * 1000:.0f}"])
def test_a_history_may_give_times(answer: Callable[..., Any], spell: Callable[[datetime], str]) -> None:
    assert (
        answer(timed(HISTORY, spell), *PLAN)
        == answer(timed(HISTORY, spell), "plan")
        == answer(HISTORY, *PLAN)
    )


def test_a_block_length_that_the_times_contradict_is_refused(run: Callable[..., Result]) -> None:
    result = run(timed(HISTORY, datetime.isoformat), "plan", "--history-block", "5m")
    assert result.exit_code == 1 and "are 1h apart" in result.stderr


def test_a_plan_covers_whole_days_and_makes_room_for_holds(answer: Callable[..., Any]) -> None:
    plan = answer(HISTORY, *PLAN, "--effect", "0.08")
    assert (plan["block_us"], plan["washout_us"]) == (3600 * 10**6, 1800 * 10**6)
    assert plan["duration_us"] % (86_400 * 10**6) == 0 and plan["hold_us"] > 0 and plan["power"] >= 0.8
    assert plan["shortest_us"] <= plan["duration_us"]


def test_the_planned_length_has_the_planned_power() -> None:
    verdicts = []
    question = planning.Question(HOUR_US, HOUR_US // 2, 0.05, coin="matched", settles_within_us=0)
    for seed in range(0, 400, 40):
        record = World(effect=0).table(experiment(4, 168, seed)).series["latency_ms"]
        columns = (each.reshape(4, -1) for each in (record.counts, record.sums))
        pairs = planning.plan(*columns, HOUR_US // 12, question).pairs
        verdicts += [
            analyze(World(-0.05).table(experiment(4, pairs, seed + i))).verdict for i in range(1, 40)
        ]
    assert 0.75 < verdicts.count("better") / len(verdicts) < 0.9


def test_a_plan_for_a_duration_gives_the_smallest_effect_and_the_disk(answer: Callable[..., Any]) -> None:
    week, month = (answer(HISTORY, *PLAN, "--hold", "0", "--duration", days) for days in ("7d", "28d"))
    assert 1.9 < week["detectable"] / month["detectable"] < 2.5  # The shorter run also has less freedom.
    assert week["measurements"] == pytest.approx(
        7 * 24 * 12 * 20_000 * (1 + 1 / 2 + 1 / 3 + 1 / 4), rel=0.001
    )
    assert week["disk_bytes"] == pytest.approx(7.3 * week["measurements"])
    assert week["disk_bytes_with_precision"] == pytest.approx(2 * week["measurements"])


@pytest.mark.parametrize("name", ["Total", "cahce-01"])
def test_a_stray_row_is_not_taken_for_a_cluster(name: str, run: Callable[..., Result]) -> None:
    result = run(f"{HISTORY}{name},{HISTORY.splitlines()[-1].partition(',')[2]}\n", *PLAN)
    assert result.exit_code == 1 and f"`cluster` {name!r} has only this row" in result.stderr


def test_coins_and_memory_are_priced(answer: Callable[..., Any], run: Callable[..., Result]) -> None:
    quick = (*PLAN, "--settles-within", "1m")
    default, declared = answer(HISTORY, *PLAN), answer(HISTORY, *quick)
    matched = answer(HISTORY, *quick, "--coin", "matched")
    assert default["detectable"] > declared["detectable"] > matched["detectable"]
    assert "clusters share" in matched["notes"][-1] and not default["short_run_only"]
    assert "`undecided`" in answer(HISTORY, *PLAN, "--duration", "1d")["notes"][1]
    assert 'coin = "fleet"' in run(HISTORY, *PLAN, "--coin", "fleet", "--effect", "1%").stdout


@pytest.mark.parametrize(
    ("world", "minutes"),
    [(World(lag=6), (180, 120)), (World(noise=0.01), (60, 10)), (World(effect=0), (60, 30))],
)
def test_a_pilot_sets_the_lengths(answer: Callable[..., Any], world: World, minutes: tuple[int, int]) -> None:
    plan = answer(as_csv(world.table(experiment(4, 60))), *PLAN, "--washout-slices", "6")
    assert (plan["block_us"] / 60e6, plan["washout_us"] / 60e6) == minutes


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (("plan",), "--history-block"),
        ((*PLAN, "--effect", "1e-9"), "No experiment could"),
        ((*PLAN, "--effect", "nan"), "not a size"),
        ((*PLAN, "--block", "7m"), "do not make up a block"),
        ((*PLAN, "--block", "0"), "do not make up a block"),
        ((*PLAN, "--block", "1d"), "more history"),
        ((*PLAN, "--washout", "2h"), "shorter than the block"),
        ((*PLAN, "--duration", "1h"), "duration must be"),
    ],
)
def test_impossible_plans_are_refused(
    run: Callable[..., Result], arguments: tuple[str, ...], message: str
) -> None:
    result = run(HISTORY, *arguments)
    assert result.exit_code == 1 and message in result.stderr


def test_a_plan_prints_only_cluster_names_that_an_experiment_may_have(run: Callable[..., Result]) -> None:
    names = {"cache-00": "eu west/1", "cache-01": "eu-west-1", "cache-02": "-" + "\u00fc" * 200}
    text = HISTORY
    for old, new in names.items():
        text = text.replace(old, new)
    shown = run(text, *PLAN).stdout
    clusters = tomllib.loads(next(line for line in shown.splitlines() if line.startswith("clusters")))[
        "clusters"
    ]
    assert len(clusters) == 4 and clusters["eu-west-1"] == pytest.approx(0.24, abs=0.01)
    assert all(re.match(NAME_PATTERN, name) for name in clusters)
    assert "'eu west/1' is eu-west-1-2" in shown


def test_running_totals_are_no_history(run: Callable[..., Result]) -> None:
    hours = np.random.default_rng(0).integers(900, 1100, 200).cumsum()
    hours[150:] -= hours[149]
    rows = "".join(f"a,{block},{count},{20 * count}\n" for block, count in enumerate(hours))
    result = run(f"cluster,block,count,sum\n{rows}", *PLAN)
    assert result.exit_code == 1 and "running total" in result.stderr


def test_a_plan_for_a_share_refuses_an_effect_that_was_meant_as_a_percentage(
    run: Callable[..., Result],
) -> None:
    cells = enumerate(np.random.default_rng(1).binomial(5000, 0.9, 400))
    history = "cluster,block,count,sum\n" + "".join(f"a,{block},5000,{hits}\n" for block, hits in cells)
    quick = *PLAN, "--settles-within", "0s", "--effect"
    assert "0.02 for that many percentage points, or 2%" in run(history, *quick, "2").stderr
    assert [run(history, *quick, each).exit_code for each in ("2%", "0.02")] == [0, 0]
