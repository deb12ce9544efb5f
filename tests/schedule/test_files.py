import contextlib
import re
from pathlib import Path

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from switchback.errors import InputError
from switchback.schedule.durations import format_duration, parse_duration_us
from switchback.schedule.experiment import Metric
from switchback.schedule.files import MAX_FILE_BYTES, parse_experiment
from switchback.schedule.versions import ExperimentRecord, decode_record
from tests.schedule.world import T0, S

TEXT = Path(__file__).with_name("eviction.toml").read_text()
CLUSTERS = '["cache-01", "cache-02"]'
START = "2027-02-01T00:00:00Z"
MINUTE = 60 * S


def parse(text):
    return parse_experiment(text.encode(), "my.toml")[:2]


def changed(old, new):
    assert old in TEXT
    return TEXT.replace(old, new, 1)


def test_the_usual_file():
    read, notes = parse(TEXT)
    assert (read.start_us, read.block_us, read.washout_us, read.blocks) == (T0, 20 * MINUTE, 5 * MINUTE, 1008)
    assert (read.lease_us, read.missing_after_us, read.guard_us) == (15 * MINUTE, 30 * MINUTE, S)
    assert read.weights == {"cache-01": 1, "cache-02": 1}
    assert read.treatment == {"policy": "allkeys-lfu"}
    assert read.metrics == {"latency_ms": Metric("lower", (0.5, 0.99)), "hit": Metric("higher")}
    assert notes == []


def test_every_example_in_the_manual_is_valid():
    root = Path(__file__).parents[2]
    manual = "".join(page.read_text() for page in [root / "README.md", *root.glob("docs/**/*.md")])
    examples = re.findall(r"```toml\n(name = .*?)```", manual, re.DOTALL)
    assert examples and all(parse(example)[1] == [] for example in examples)


def test_default_lengths():
    read, _ = parse(changed('block = "20m"\nwashout = "5m"\n', ""))
    assert (read.block_us, read.washout_us) == (60 * MINUTE, 30 * MINUTE)
    assert parse(changed('washout = "5m"\n', ""))[0].washout_us == 10 * MINUTE


def test_optional_fields():
    text = changed(CLUSTERS, '{ a = 3, "eu.b" = 0.5 }\ncoin = "fleet"\nhold = "12h"')
    read, _ = parse(text.replace('"higher"', '"higher", margin = 1'))
    assert (read.weights, read.coin, read.design.hold_blocks) == ({"a": 3, "eu.b": 0.5}, "fleet", 36)
    assert read.metrics["hit"].margin == 1
    assert parse('hold = "none"\n' + TEXT)[0].design.hold_blocks == 0


@pytest.mark.parametrize(
    "text",
    [
        "\ufeff" + TEXT,
        TEXT.replace("\n", "\r\n"),
        TEXT.rstrip(),
        changed(START, f'"{START}"'),
        changed(START, '"2027-02-01 01:00+01:00"'),
        changed(START, "2027-01-31T19:00:00-05:00"),
        changed('"20m"', '"20 min"'),
        changed('"14d"', '"2w"'),
        changed('"14d"', '"13d 24h"'),
        changed('"lower"', '"Lower"'),
        changed("[0.5, 0.99]", "[0.99, 0.5, 0.5]"),
        changed(CLUSTERS, "{ cache-02 = 1, cache-01 = 1.0 }"),
    ],
)
def test_other_spellings_mean_the_same(text):
    assert parse(text)[0].canonical() == parse(TEXT)[0].canonical()


def test_a_part_of_a_pair_is_left_out_and_the_user_is_told():
    read, (note,) = parse(changed('"14d"', '"1h50m"'))
    assert read.blocks == 4
    assert "1h20m" in note and "2027-02-01T01:20:00Z" in note and "use 2h" in note


def test_fields_for_the_verdict_and_for_halting():
    text = (
        'settles_within = "2m"\nauto_halt = false\nwebhook = "https://example.com/secret"\n'
        + changed('"latency_ms"', '"latency_ms.p99.9"').replace('"higher"', '"higher", halt_below = 0.5')
        + 'cost = { better = "lower", numerator = "usd", denominator = "hit", margin = "2.5 %", unit = "$" }'
    )
    file = parse_experiment(text.encode(), "my.toml")
    read = file.experiment
    assert (read.settles_within_us, read.auto_halt) == (2 * MINUTE, False)
    assert file.webhook == "https://example.com/secret" and b"secret" not in read.canonical()
    assert (read.primary_metric, read.primary_quantile) == ("latency_ms", 0.999)
    assert read.metrics["latency_ms"].quantiles == (0.5, 0.99, 0.999)
    assert read.metrics["hit"] == Metric("higher", halt_below=0.5)
    assert read.metrics["cost"] == Metric("lower", margin_percent=2.5, unit="$", ratio=("usd", "hit"))
    assert read.metrics["cost"].margin_at(-200) == 5
    assert read.recorded_metrics == ("hit", "latency_ms", "usd")
    assert decode_record(ExperimentRecord.begin(read).encode()).experiment == read


def test_a_metric_may_be_named_like_a_quantile():
    read, _ = parse(changed('"latency_ms"', '"db.p99"') + '"db.p99" = { better = "lower" }')
    assert (read.primary_metric, read.primary_quantile) == ("db.p99", None)


def test_a_file_keeps_the_digest_that_earlier_releases_gave_it():
    assert ExperimentRecord.begin(parse('coin = "matched"\n' + TEXT)[0]).versions[0].digest == (
        "a1779e0d41f5a9e8b86dc9d27841e27484867ac809307f63859e4322054f5635"
    )


@pytest.mark.parametrize(
    ("old", "new", "field", "says"),
    [
        ("washout", "washuot", "washuot", "Did you mean `washout`?"),
        ("washout", "zzz", "zzz", "The fields here are name, clusters"),
        ("seed = 8271\n", "", "seed", "Add it: seed = 8271"),
        ("8271", "true", "seed", "expected a whole number"),
        ("8271", "-1", "seed", "from 0"),
        ("8271", "9" * 30, "seed", "from 0"),
        ('"eviction"', '"../x"', "name", "not a valid name"),
        (START, START[:-1], "start", "no UTC offset"),
        (START, f'"{START[:-1]}"', "start", "no UTC offset"),
        (START, "2027-02-01", "start", "a date with no time"),
        (START, '"01/02/2027"', "start", "ISO 8601"),
        (START, "9999-12-31T23:59:59-05:00", "start", "out of range"),
        ('"20m"', "20", "block", "with a unit"),
        ('"20m"', '"20"', "block", "not a duration"),
        ('"20m"', '"-20m"', "block", "not a duration"),
        ('"20m"', '"499ms"', "block", "from 500ms"),
        ('"20m"', "0", "block", "from 500ms"),
        ('"5m"', '"20m"', "washout", "nothing to measure"),
        ('"5m"', '"19m59s"', "washout", "guard window"),
        ('"14d"', '"30m"', "duration", "less than one pair"),
        ('"14d"', '"1M"', "duration", "not a duration"),
        ('"14d"', '"999999999999d"', "duration", "out of range"),
        ('"20m"\nwashout = "5m"', '"1s"', "duration", "1,000,000"),
        ("seed", 'lease = "0s"\nseed', "lease", "from 1s"),
        ("seed", 'coin = "matchd"\nseed', "coin", "Did you mean `matched`?"),
        ("seed", 'hold = "30m"\nseed', "hold", "even number of blocks"),
        (CLUSTERS, "[]", "clusters", "from 1"),
        (CLUSTERS, '"a, b"', "clusters", "a list of names"),
        (CLUSTERS, '["a", "a"]', "clusters", "listed 2 times"),
        (CLUSTERS, '["a b"]', "clusters", "not a valid name"),
        (CLUSTERS, str([f"c{i}" for i in range(2001)]), "clusters", "2000"),
        (CLUSTERS, "{ a = 0 }", "clusters.a", "above 0"),
        (CLUSTERS, "{ a = nan }", "clusters.a", "finite"),
        (CLUSTERS, "{ eu.a = 1 }", "clusters.eu", "quotes"),
        ('"latency_ms"', '"latency"', "primary", "Did you mean `latency_ms`?"),
        ("treatment =", "treatmnet =", "arms.treatmnet", "Did you mean `treatment`?"),
        ("treatment =", "#", "arms.treatment", "missing"),
        ('"allkeys-lru"', "2027-01-01", "arms.control.policy", "quotes"),
        ('"allkeys-lru"', "inf", "arms.control.policy", "finite"),
        ('"allkeys-lru"', f'"{"x" * 5000}"', "arms.control", "4096 bytes"),
        ('better = "higher"', "", "metrics.hit.better", "missing"),
        ('"higher"', '"up"', "metrics.hit.better", '"lower" or "higher"'),
        ('"higher"', '"higher", precision = 0.001', "metrics.hit.precision", '"0.1%"'),
        ('"higher"', '"higher", precision = "0%"', "metrics.hit.precision", "exact values"),
        ('"higher"', '"higher", precision = "50%"', "metrics.hit.precision", "10%"),
        (
            '"higher"',
            '"higher", numerator = "a", denominator = "b", precision = "1%"',
            "metrics.hit.precision",
            "two parts",
        ),
        ('"higher"', '"higher", margin = -1', "metrics.hit.margin", "above 0"),
        ('"higher"', '"higher", margin = "0%"', "metrics.hit.margin", "above 0"),
        ('"higher"', '"higher", margin = "two"', "metrics.hit.margin", '"2%"'),
        ('"higher"', '"higher", halt_above = nan', "metrics.hit.halt_above", "finite"),
        ('"higher"', '"higher", halt_above = "five"', "metrics.hit.halt_above", "halt_above = 0.05"),
        ('"higher"', '"higher", halt_above = 0.5', "metrics.hit.halt_above", "Write `halt_below`"),
        ('"lower"', '"lower", halt_below = 1', "metrics.latency_ms.halt_below", "Write `halt_above`"),
        ('"lower"', '"lower", halt_above = "5%"', "metrics.latency_ms.halt_above", "a plain number"),
        ('"higher"', '"higher", halt_above = 1, halt_below = 2', "metrics.hit.halt_below", "within both"),
        ('"higher"', '"higher", unit = "a\\nb"', "metrics.hit.unit", "one line"),
        ('"higher"', '"higher", numerator = "a"', "metrics.hit.denominator", "needs it too"),
        ('"higher"', '"higher", numerator = "hit", denominator = "a"', "metrics.hit.numerator", "is a ratio"),
        ('"lower"', '"lower", numerator = "a", denominator = "b"', "metrics.latency_ms.quantiles", "ratio"),
        ('"latency_ms"', '"latency_ms.p999"', "primary", "p99.9"),
        ('"latency_ms"', '"latency.p99"', "primary", "Did you mean `latency_ms`?"),
        ("seed", 'auto_halt = "no"\nseed', "auto_halt", "true or false"),
        ("seed", "settles_within = 2\nseed", "settles_within", "with a unit"),
        ("seed", 'webhook = "example.com"\nseed', "webhook", "https://"),
        ("0.99", "99", "metrics.latency_ms.quantiles", "0.99 for the p99"),
        ("hit =", "db.ms =", "metrics.db", "Quote a name"),
        ("hit =", 'lease = "5m"\nhit =', "lease", "Move it above"),
    ],
    ids=lambda value: value[:24],
)
def test_errors_name_the_file_the_field_and_the_fix(old, new, field, says):
    with pytest.raises(InputError) as caught:
        parse(changed(old, new))
    assert str(caught.value).startswith(f"my.toml: `{field}`") and says in str(caught.value)


@pytest.mark.parametrize(
    ("content", "says"),
    [
        (changed('"20m"', "20m").encode(), "line 4, column 11), in 'block = 20m'"),
        (changed("seed ", "seed\xa0").encode(), "seed\\xa0"),
        (TEXT.encode("utf-16"), "Save the file as UTF-8"),
        (b"", "`name`: it is missing"),
        (b"#" * (MAX_FILE_BYTES + 1), "512 KiB"),
        (b"a = " + b"[" * 100_000, "nest too deep"),
    ],
    ids=["unquoted", "nbsp", "utf-16", "empty", "large", "deep"],
)
def test_files_that_are_not_experiments(content, says):
    with pytest.raises(InputError, match=re.escape(says)):
        parse_experiment(content, "my.toml")


VALUES = [
    *('""', '"0"', '"none"', '"1s"', '"a"', "0", "-1", "1.5", "1e400", "nan", "9" * 400, "true", "12:00:00"),
    *("[]", "[[]]", "[{}]", '["a"]', "[0.5]", "{}", "{ a = 1 }", "{ a = {} }", "0001-01-01T00:00:00+23:59"),
]


@settings(max_examples=400)
@given(st.lists(st.tuples(st.integers(0, 16), st.sampled_from(VALUES)), min_size=1, max_size=2))
def test_any_value_anywhere_is_refused_or_can_be_stored(edits):
    lines = ('coin = "fleet"\nhold = "4h"\nlease = "1m"\n' + TEXT).splitlines()
    places = [number for number, line in enumerate(lines) if " = " in line]
    for place, value in edits:
        number = places[place % len(places)]
        lines[number] = f"{lines[number].split(' = ')[0]} = {value}"
    with contextlib.suppress(InputError):
        record = ExperimentRecord.begin(parse("\n".join(lines))[0])
        assert decode_record(record.encode()) == record


@pytest.mark.parametrize(
    ("text", "us"),
    [("500ms", S // 2), ("2s", 2 * S), ("1h30m", 90 * MINUTE), ("1.5h", 90 * MINUTE), ("0", 0)],
)
def test_durations(text, us):
    assert parse_duration_us(text) == us


@given(st.integers(0, 10**14))
def test_a_printed_duration_reads_back(us):
    assert parse_duration_us(format_duration(us)) == us
