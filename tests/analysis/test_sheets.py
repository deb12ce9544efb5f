"""What real spreadsheets add to a table gives the clean table's answer, or a refusal if it is ambiguous."""

# ruff: noqa: DTZ001, F811

import gzip
from datetime import UTC, datetime, timedelta
from zoneinfo import ZoneInfo

import numpy as np
import pytest

from switchback.analysis_files import formats
from tests.analysis.test_file_lengths import UNDECLARED, held
from tests.analysis.test_files import ANALYZE, BY_TIMES, CLEAN, HEADER, PLAN, answer, as_csv, renumbered, run  # noqa: F401
from tests.analysis.worlds import World, experiment

pytestmark = pytest.mark.filterwarnings("error")
TABLE = World().table(experiment(4, 20, coin="fleet"))
FLEET, SERIES, ARMS = as_csv(TABLE), TABLE.series[TABLE.primary], TABLE.schedule.arms[0]
COUNTS, SUMS = SERIES.counts.round(), SERIES.sums.round(2)


def rows(name, counts, sums, end=""):
    return "".join(
        f"{name},{b},{s},{'CT'[ARMS[b]]},{counts[b, s]:.0f},{sums[b, s]:.2f}{end}\n"
        for b, s in np.ndindex(counts.shape)
    )


def total(name, members=slice(None), parts=1):
    return rows(name, COUNTS[members].sum(axis=0) / parts, SUMS[members].sum(axis=0) / parts)


TOTALS = {
    "named": total("Total"),
    "in another language": total("Gesamt"),
    "by region": total("eu", [0, 3]) + total("us", [1, 2]) + total("Grand Total"),
    "once a block": rows("All", *(each.sum(axis=(0, 2))[:, None] for each in (COUNTS, SUMS))),
}


@pytest.mark.parametrize("name", TOTALS)
def test_totals_are_left_out_and_named(answer, run, name):
    assert answer(FLEET + TOTALS[name]) == answer(FLEET)
    assert "add up other rows, so they are left out" in run(FLEET + TOTALS[name]).stderr


def test_a_plan_leaves_totals_out(answer):
    untreated = FLEET.replace("treatment", "C"), total("Total").replace(",T,", ",C,")
    question = (*PLAN, "--hold", "0")
    assert answer("".join(untreated), *question) == answer(untreated[0], *question)


def test_the_total_of_one_cluster_is_left_out(answer):
    one = HEADER + total("a", [0])
    assert answer(one + total("Total", [0])) == answer(one)


def test_a_total_among_the_values_of_a_label_is_left_out(answer):
    parts = {"get": [0], "put": [1], "all": [0, 1]}
    text = [rows("a", COUNTS[m].sum(axis=0), SUMS[m].sum(axis=0), f",{name}") for name, m in parts.items()]
    header, by = HEADER.replace("\n", ",kind\n"), (*ANALYZE, "--by", "kind")
    assert answer(header + "".join(text), *by) == answer(header + "".join(text[:2]), *by)


@pytest.mark.parametrize(
    "extra", [total("Average", parts=4), total("EU Total", [0, 1], 0.9), total("All", parts=0.9)]
)
def test_a_total_that_does_not_add_up_is_refused(run, extra):
    result = run(FLEET + extra)
    assert result.exit_code == 1 and "sounds like a total" in result.stderr


@pytest.mark.parametrize("name", ["total-recall", "all", "sum", "Cache-00"])
def test_a_real_cluster_keeps_its_rows_whatever_its_name(answer, name):
    assert (
        answer(FLEET.replace("cache-03", name))["metrics"][0]["count"] == answer(FLEET)["metrics"][0]["count"]
    )


def test_clusters_under_fixed_loads_that_add_up_all_count(answer):
    means = 1 - 1e-5 * np.random.default_rng(0).random(COUNTS.shape)
    loads = 1e6 * np.array([1, 2, 3])[:, None, None] * np.ones(COUNTS.shape[1:])
    text = HEADER + "".join(rows(f"c{at}", load, load * means[at]) for at, load in enumerate(loads))
    assert answer(text)["metrics"][0]["count"] == loads[..., 6:].sum()


@pytest.mark.parametrize("axis", ["run", "block"])
def test_running_totals_are_refused(run, axis):
    shape = (4, -1) if axis == "run" else COUNTS.shape
    counts, sums = (each.reshape(shape).cumsum(axis=-1).reshape(COUNTS.shape) for each in (COUNTS, SUMS))
    result = run(HEADER + "".join(rows(f"c{at}", counts[at], sums[at]) for at in range(4)))
    assert result.exit_code == 1 and "running total" in result.stderr


def test_a_load_that_grows_steadily_is_no_running_total(answer):
    counts = 1000 + np.arange(COUNTS[0].size).reshape(COUNTS.shape[1:])
    assert answer(HEADER + rows("a", counts, counts * SUMS[0] / COUNTS[0]))["effect"] < 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It looks like a running total.")
def test_a_load_that_steps_up_throughout_every_block_is_no_running_total(run):
    counts = 1000 * np.arange(1, 13) * np.ones(COUNTS.shape[1:])
    assert run(HEADER + rows("a", counts, counts * SUMS[0] / COUNTS[0])).exit_code == 0


def test_one_cluster_under_two_spellings_is_refused(run):
    result = run(FLEET.replace("cache-00", "Cache-00", 100))
    assert result.exit_code == 1 and "seem to be one cluster" in result.stderr


def test_a_file_that_a_spreadsheet_has_cut_off_is_refused(run, monkeypatch):
    monkeypatch.setattr(formats, "SHEET_ROWS", CLEAN.count("\n"))
    assert "cuts a file off" in run(CLEAN).stderr and run(CLEAN + "\n").exit_code == 0


def with_time(text, cell):
    header, *lines = text.splitlines()
    return f"{header},time\n" + "".join(f"{each},{cell(*map(int, each.split(',')[1:3]))}\n" for each in lines)


def test_times_beside_the_blocks_numbers_bound_their_length(answer, run):
    text = held(40, 400)
    dated = with_time(text, lambda b, s: datetime(2027, 2, 1) + timedelta(seconds=60 * b + 5 * s + b % 3 / 9))
    assert "--block is too long" in run(dated, *UNDECLARED, "--block", "2m").stderr
    assert answer(dated, *UNDECLARED, "--block", "1m") == answer(text, *UNDECLARED, "--block", "1m")


def test_they_bound_a_plan_s_history_too(run):
    dated = with_time(CLEAN, lambda b, s: datetime(2027, 2, 1) + timedelta(minutes=5 * b))
    result = run(dated, "plan", "--history-block", "1h", "--effect", "2%")
    assert "are 5m apart, so --history-block is too long" in result.stderr


def test_times_beside_the_numbers_never_lengthen_a_block(answer, run):
    nightly = with_time(CLEAN, lambda b, s: datetime(2027, 2, 1) + timedelta(days=b))
    assert "Give --block" in run(nightly, *BY_TIMES).stderr
    assert answer(nightly, *ANALYZE, "--block", "10m") == answer(CLEAN, *ANALYZE, "--block", "10m")
    assert "--block is too long" in run(nightly, *ANALYZE, "--block", "2d").stderr


@pytest.mark.parametrize("cell", ["2027-02-01", "12:30", "1.5", "soon", ""])
def test_a_time_column_that_dates_no_block_is_ignored(answer, cell):
    assert answer(with_time(CLEAN, lambda *_: cell) + ",,,,,,note\n") == answer(CLEAN)


@pytest.mark.parametrize(("spelling", "hours"), [("%Y%m%d", 24), ("%Y%m%d%H", 1), ("%Y%m%d%H%M", 1)])
def test_dates_without_dashes_are_dates(answer, spelling, hours):
    text = renumbered(FLEET, lambda b: f"{datetime(2027, 1, 31) + timedelta(hours=hours * b):{spelling}}")
    assert answer(text, *BY_TIMES) == answer(FLEET, *ANALYZE, "--block", f"{hours}h")


@pytest.mark.parametrize(
    ("zone", "day"),
    [
        ("America/New_York", (3, 13)),
        ("Australia/Sydney", (10, 2)),
        ("Asia/Jerusalem", (3, 25)),
        ("Africa/Cairo", (4, 29)),
    ],
)
def test_local_times_that_skip_an_hour_are_refused_wherever_and_whenever_clocks_do_so(run, zone, day):
    def times(block):
        return (datetime(2027, *day, tzinfo=UTC) + timedelta(hours=block)).astimezone(ZoneInfo(zone))

    assert "change of clocks" in run(renumbered(FLEET, lambda b: times(b).replace(tzinfo=None))).stderr
    assert run(renumbered(FLEET, times), *BY_TIMES).exit_code == 0


@pytest.mark.parametrize("day", [15, 6], ids=["tuesday", "sunday"])
def test_a_lost_hour_that_no_clocks_skipped_is_no_change_of_clocks(run, day):
    text = renumbered(FLEET, lambda b: datetime(2027, 3, day) + timedelta(hours=b + (b >= 26)))
    assert "change of clocks" not in run(text).stderr


def test_german_sums_on_both_sides_of_a_thousand_are_refused(run):
    def sheet(episode):
        cells = np.ndenumerate((990 * SUMS[0] / COUNTS[0] / (SUMS[0].sum() / COUNTS[0].sum())).round())
        return HEADER + "".join(f"a,{b},{s},{'CT'[ARMS[b]]},50,{episode(each)}\n" for (b, s), each in cells)

    assert "decimal or thousands" in run(sheet(lambda each: f"{each:,.0f}".replace(",", "."))).stderr
    assert run(sheet(lambda each: f"{each / 7:.3f}")).exit_code == 0
    assert run(sheet(lambda each: f"{each / 8:g}")).exit_code == 0


def one_cluster(counts, sums, episode):
    cells = (f"a,{b},{s},{'CT'[ARMS[b]]},{counts},{episode(each)}\n" for (b, s), each in np.ndenumerate(sums))
    return HEADER + "".join(cells)


@pytest.mark.parametrize("form", ["{:g}", "{:.3f}", "{!r}"])
@pytest.mark.parametrize(("control", "treatment"), [(920, 1100), (990, 1300), (5, 3200), (900, 60_000)])
def test_thousands_that_were_read_as_decimals_and_saved_again_are_refused(run, form, control, treatment):
    noise = np.random.default_rng(0).normal(1, 0.03, COUNTS.shape[1:])
    sums = (np.where(ARMS, treatment, control)[:, None] * noise).round()
    assert run(one_cluster(50, sums, int)).stdout.startswith("Do not ship")
    resaved = one_cluster(50, sums, lambda each: form.format(float(each / 1000 if each >= 1000 else each)))
    assert "decimal or thousands" in run(resaved).stderr
    assert "decimal or thousands" in run(resaved.replace(",", ";").replace(".", ",")).stderr


@pytest.mark.parametrize(("step", "form"), [(0.1, "{:g}"), (0.01, "{:g}"), (0.1, "{:.1f}"), (0.5, "{:.4f}")])
def test_small_sums_that_are_whole_now_and_then_are_read(answer, step, form):
    sums = (5 * SUMS[0] / COUNTS[0] / step).round() * step
    found = answer(one_cluster(5, sums, form.format))
    assert found["verdict"] == "better" and found["metrics"][0]["control"] == pytest.approx(20, abs=1)


def with_one_fraction(usual, fraction):
    sums = np.random.default_rng(0).poisson(usual, COUNTS.shape[1:]) * 1.0
    sums[ARMS.argmax(), 8] = fraction
    return one_cluster(5000, sums, "{:g}".format)


@pytest.mark.parametrize(
    ("usual", "fraction", "code"), [(60, 60.5, 1), (60, 0.5, 0), (60, 60.512, 1), (3, 1.2, 1)]
)
def test_a_lone_fraction_among_whole_numbers_is_refused_if_it_could_well_be_a_burst(
    run, usual, fraction, code
):
    assert run(with_one_fraction(usual, fraction)).exit_code == code


def test_a_decimal_that_could_be_a_round_burst_saved_again_is_refused(run, answer):
    text = with_one_fraction(12, 12_500 / 1000)
    assert ",12.5\n" in text
    assert "decimal or thousands" in run(text).stderr
    decimal, burst = (answer(text.replace(",12.5\n", f",{each}\n")) for each in ("12.5000", "12500"))
    assert decimal["effect"] != burst["effect"]


def test_a_file_that_is_cut_inside_its_last_number_is_refused(run, answer):
    whole = FLEET.rstrip()
    assert answer(whole) == answer(FLEET)
    cut = whole[: whole.rindex(".") - 1]
    assert "may be cut short" in run(cut).stderr
    assert answer(cut + "\n")["effect"] != answer(FLEET)["effect"]


@pytest.mark.parametrize(
    ("content", "cause"),
    [
        (gzip.compress(FLEET.encode()), "is compressed"),
        (b"PK\x03\x04\x14\x00", "is a workbook"),
        ('[\n {"cluster": "a", "block": 0}]', "is JSON"),
        ('{"cluster": "a"}\n{"cluster": "b"}\n', "is JSON"),
    ],
    ids=["gzip", "xlsx", "json", "json lines"],
)
def test_another_format_is_refused_by_its_name(run, content, cause):
    assert cause in run(content).stderr


def test_a_title_in_brackets_is_no_json(answer):
    assert answer("[Draft] results\n" + FLEET) == answer(FLEET)
