"""A limit in a file means what its writer meant, or is refused."""

from itertools import product

import pytest

from switchback.errors import InputError
from switchback.schedule.files import parse_experiment

FILE = """
name = "x"
clusters = ["a"]
start = 2100-01-01T00:00:00Z
duration = "14d"
seed = 1
primary = "error"
metrics.error = {{ better = "lower", {} }}
"""
RATE = """series = 'requests_total{code=~"5.."}', per = "requests_total", """


def parsed(fields, name="error"):
    return parse_experiment(FILE.replace("error", name).format(fields).encode(), "x.toml")


@pytest.mark.parametrize(
    ("fields", "limit"),
    [
        ('halt_above = "5%"', 0.05),
        (RATE + 'halt_above = "5%"', 0.05),
        (RATE + 'scale = 100, halt_above = "5%"', 5),
        (RATE + "scale = 100, halt_above = 5", 5),
        ('unit = "percent", halt_above = 5', 5),
        ('unit = "retries", halt_above = 5', 5),
    ],
)
def test_a_limit_is_read_in_the_metrics_units(fields, limit):
    file = parsed(fields)
    assert file.experiment.metrics["error"].halt_above == limit and not file.notes


def test_a_rate_cannot_have_a_limit_that_it_never_reaches():
    for source, limit in product((RATE, ""), (1, 5)):
        with pytest.raises(InputError, match=f'write halt_above = "{limit}%"'):
            parsed(f"{source}halt_above = {limit}")
    (note,) = parsed("halt_above = 5", "failed").notes
    assert 'write halt_above = "5%"' in note


def test_a_limit_in_percent_is_refused_on_what_middlewares_record_as_0_or_1():
    assert parsed('unit = "%", halt_above = "5%"', "failed").experiment.metrics["failed"].halt_above == 5
    for fields in 'halt_above = "5%"', "margin = 1":
        with pytest.raises(InputError, match="middlewares record error as 0 or 1"):
            parsed(f'unit = "%", {fields}')
