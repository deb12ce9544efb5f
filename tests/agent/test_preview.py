"""`create --check` on metrics that agents make from series, against a service with the stock clients."""

import re

import pytest

from tests.agent.rig import Agent, free_port
from tests.agent.series.targets import Target
from tests.agent.series.test_totals import Service
from tests.agent.test_blindness import check
from verification.harness.waiting import until

NO_SETTINGS = "control = {}\ntreatment = {}"
LATENCY = (
    'ms = { better = "lower", unit = "ms", series = "request_seconds", scale = 1000, quantiles = [0.99] }'
)


def errors(selector):
    per = "per = 'request_seconds_count', counter = 'added'"
    return f"error = {{ better = 'lower', series = '{selector}', {per} }}"


@pytest.mark.parametrize("way", ["scrape", "otlp"])
def test_check_shows_what_the_selectors_read_and_refuses_those_that_cannot(rig, way):
    def said_of(*metrics):
        return check(rig, arms=NO_SETTINGS, metrics="\n".join(metrics))

    if way == "scrape":
        service = Service(rig)
        Agent(rig, "--cluster", "a", "--scrape", service.address)
    else:
        Agent(rig, "--cluster", "a", "--otlp", port := free_port())
        service = Service(rig, f"http://127.0.0.1:{port}/v1/metrics", "CUMULATIVE", "Explicit")
    good = LATENCY, errors('request_seconds_count{code=~"5.."}')
    ok, said = until(lambda: "1 sampled source" in (found := said_of(*good))[1] and found)
    means = dict(re.findall(r"(\w+): Mean ([0-9.]+)", said))
    assert ok and 30 < float(means["ms"]) < 300 and float(means["error"]) < 0.5, said
    assert "Not checked" not in said

    ok, said = said_of(LATENCY, errors('request_seconds_count{status=~"5.."}'))
    assert (
        not ok and "error reads nothing in a: No series of request_seconds_count has the label status" in said
    )
    ok, said = said_of(LATENCY, errors("request_erors_total"))
    assert not ok and "No series is named request_erors_total" in said
    ok, said = said_of(LATENCY.replace("request_seconds", "request_second"))
    assert not ok and "ms reads nothing in a: No series is named request_second" in said
    if way == "scrape":
        ok, said = said_of('files = { better = "lower", series = "process_max_fds", gauge = "mean" }')
        assert ok and "files: Mean " in said
        bare = Target(lambda _: (b"request_seconds_count 5\nrequest_seconds_sum 1\n", "text/plain"))
        Agent(rig, "--cluster", "a", "--name", "second", "--scrape", bare.address)
        said = until(lambda: not (found := said_of(LATENCY))[0] and found[1])
        bare.stop()
        assert "ms cannot be counted in a" in said and "Export process_start_time_seconds" in said
