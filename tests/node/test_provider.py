"""The OpenFeature provider beside the middleware, and with numbers that are not Python's own."""

from decimal import Decimal

import numpy as np
import pytest
from openfeature import api
from openfeature.evaluation_context import EvaluationContext
from openfeature.track import TrackingEventDetails

import switchback
from switchback.agent.middleware import WsgiMiddleware
from switchback.agent.openfeature import SwitchbackProvider
from switchback.wire.labels import labels_in


def evaluate_and_track(provider, **attributes):
    flag = provider.resolve_string_details("eviction", "control")
    context = EvaluationContext(attributes={"stamp": flag.flag_metadata["stamp"]})
    provider.track("n", context, TrackingEventDetails(1, attributes))


def test_under_another_node_s_middleware_it_uses_its_own_node(platform):
    with switchback.connect("web") as web, switchback.connect("cache-01") as cache:
        assert web.wait_ready(90) and cache.wait_ready(90)
        provider = SwitchbackProvider(cache)

        def app(environ, start_response):
            evaluate_and_track(provider)
            return []

        list(WsgiMiddleware(app, web)({}, None))
        list(WsgiMiddleware(WsgiMiddleware(app, web), cache)({}, None))
    metrics = {
        each.hello.cluster: [set(row.values) for row in each.rows] for each in platform.streams.values()
    }
    assert metrics["web"] == [{"latency_ms", "error", "abandoned"}] * 2 and provider.untracked == 0
    assert sorted(metrics["cache-01"], key=len) == [{"n"}, {"n", "latency_ms", "error", "abandoned"}]


def test_numbers_of_any_type_are_metrics_and_whole_ones_are_labels(platform):
    numbers = {"a": np.True_, "b": np.int64(1), "c": np.float32(1), "d": Decimal(1)}
    with switchback.connect("cache-01", labels={"zone": 7}) as node:
        assert node.wait_ready(90)
        evaluate_and_track(SwitchbackProvider(node), **numbers, text="1", labels={"tier": np.int64(2)})
    ((_, _, values),) = platform.rows()
    assert [values[name] for name in numbers] == [1] * 4 and "text" not in values
    assert labels_in(values) == {"tier": "2", "zone": "7"}


@pytest.mark.parametrize(
    ("failure", "statuses"), [("no grant", []), ("no such flag", ["confirmed"]), ("another type", ["mixed"])]
)
def test_a_request_whose_evaluation_failed_is_stored(platform, failure, statuses):
    platform.refuses, platform.pattern = failure == "no grant", b"\1"
    with switchback.connect("cache-01") as node:
        assert platform.refuses or node.wait_ready(90)
        api.set_provider_and_wait(provider := SwitchbackProvider(node), "failing")
        client = api.get_client("failing")
        flag = client.get_integer_details("absent" if failure == "no such flag" else "eviction", 7)
        assert flag.value == 7 and flag.error_code
        context = EvaluationContext(attributes={"stamp": flag.flag_metadata.get("stamp")})
        client.track("n", context, TrackingEventDetails(1))
        platform.refuses = False
        assert node.flush(90) and provider.untracked == 0
    (row,) = platform.rows()
    assert [stamp.status.label for stamp in row.stamps] == statuses


@pytest.mark.parametrize("first", ["eviction", "absent"])
def test_other_providers_flags_push_out_no_request_that_found_one(platform, monkeypatch, first):
    monkeypatch.setattr("switchback.agent.openfeature.MAX_PINNED", 3)
    with switchback.connect("cache-01") as node:
        assert node.wait_ready(90)
        provider = SwitchbackProvider(node)
        stamp = provider.resolve_string_details(first, "control").flag_metadata["stamp"]
        context = EvaluationContext(attributes={"stamp": stamp})
        assert provider.resolve_string_details("eviction", "", context).flag_metadata["stamp"] == stamp
        for _ in range(10):
            provider.resolve_boolean_details("new-checkout", False)
        provider.track("n", context, TrackingEventDetails(1))
    assert platform.values() == [1]
