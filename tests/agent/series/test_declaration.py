"""Where a file must say how its counters count, and what becomes of one that was stored without that."""

import pytest
from msgspec.structs import replace

from switchback.errors import InputError
from switchback.schedule import changes
from switchback.schedule.files import parse_experiment
from switchback.schedule.versions import ExperimentRecord, decode_record

PLAIN = 'series = "errors_total", per = "asked_total"'


def text(fields):
    return (
        'name = "e"\nclusters = ["a"]\nstart = 2030-01-01T00:00:00Z\nduration = "14d"\nseed = 1\n'
        f'primary = "m"\n[metrics]\nm = {{ better = "lower", {fields} }}'
    )


def parsed(fields):
    return parse_experiment(text(fields).encode(), "e.toml").experiment


def created(fields):
    return changes.create({}, parsed(fields), 0, "", "")[0].experiment


@pytest.mark.parametrize("fields", [PLAIN, 'series = "cpu_seconds", per = "took_count"'])
def test_a_new_metric_of_plain_counters_must_say_how_they_count(fields):
    with pytest.raises(InputError, match=r'metrics\.m\.counter.*"added" if .*"observed" if '):
        created(fields)
    for kind in "added", "observed":
        assert [each.counter for each in created(f'{fields}, counter = "{kind}"').series_rules] == [kind]


@pytest.mark.parametrize(
    "fields", ['series = "took"', 'series = "took_sum", per = "took_count"', 'series = "up", gauge = "sum"']
)
def test_histograms_and_gauges_need_not(fields):
    assert b"counter" not in created(fields).canonical()


def test_check_says_so_too(cli, tmp_path):
    (file := tmp_path / "e.toml").write_text(text(PLAIN))
    assert 'counter = "added"' in cli("create", "--check", "--offline", file, check=False).stderr


def test_a_stored_experiment_loads_and_can_be_edited_until_its_series_change():
    stored = decode_record(ExperimentRecord.begin(old := parsed(PLAIN), 0, "", "").encode())
    assert b"counter" not in stored.encode() and stored.experiment.series_rules[0].counter == ""

    def edited(experiment):
        return changes.edit({"e": stored}, experiment, 0, "", "")[0]

    for new in replace(old, lease_us=2 * old.lease_us), parsed(f'{PLAIN}, counter = "added"'):
        assert edited(new).versions[1].previous == stored.versions[0].digest
    with pytest.raises(InputError, match="say how"):
        edited(parsed(PLAIN.replace("errors", "faults")))


@pytest.mark.parametrize("unit", ['unit = "s"', "scale = 1.0"])
def test_experiments_that_run_together_cannot_give_one_metric_two_units(unit):
    first, _ = changes.create({}, parsed('series = "took", unit = "ms"'), 0, "", "")
    changes.create({"e": first}, replace(first.experiment, name="same"), 0, "", "")
    with pytest.raises(InputError, match="in another way"):
        changes.create({"e": first}, replace(parsed(f'series = "took", {unit}'), name="other"), 0, "", "")
