"""A call of `on_flip` counts for no more, and no less, than it may have done."""

import json
from concurrent.futures import ThreadPoolExecutor

import pytest

import switchback
from switchback.wire.batch import decode_batch
from tests.waiting import until


@pytest.fixture(autouse=True)
def always_treatment(platform):
    platform.pattern = b"\1"


def settled_report(platform):
    """The first that fails or ignores, or vouches."""
    caches = (
        decode_batch(batch).cache
        for each in list(platform.streams.values())
        for batch in list(each.batches.values())
    )
    drivers = (cache.driver for cache in caches if cache and cache.driver)
    return next((each for each in drivers if each.failure or each.ignores or each.vouches), None)


def report_of(platform, on_flip):
    node = switchback.connect("cache-01", on_flip=on_flip)
    try:
        return until(lambda: settled_report(platform))
    finally:
        node.close(0.5)


@pytest.mark.parametrize(
    "read",
    [lambda s: s.items(), lambda s: s.values(), dict, lambda s: {**s}, json.dumps, lambda s: s.pop("policy")],
    ids=["items", "values", "dict", "stars", "json", "pop"],
)
def test_a_callback_that_has_read_its_settings_in_any_way_still_owes_control(platform, read):
    report = report_of(platform, lambda _, __, settings: (read(settings), settings["other"]))
    assert report.failure and not report.ignores and report.duties[0].owed


def test_a_callback_that_acts_on_the_arm_and_then_lacks_a_setting_is_left_on_control(platform):
    arms = []
    report = report_of(
        platform, lambda _, arm, settings: (arms.append(arm), str(settings), settings["other"])
    )
    assert (report.ignores, arms[0], arms[-1]) == (("eviction",), "treatment", "control")


def test_a_callback_that_lacks_a_setting_only_to_undo_its_treatment_still_owes_control(platform):
    node = switchback.connect(
        "cache-01", on_flip=lambda _, arm, settings: arm == "control" and settings["old"]
    )
    assert node.wait_ready(90)
    platform.halted = True
    platform.announce()

    def last():
        (stream,) = platform.streams.values()
        return decode_batch(list(stream.batches.values())[-1]).cache.driver

    until(lambda: last().failure or last().ignores)
    assert not last().ignores and last().duties[0].owed
    node.close(0.5)


async def apply_later():
    pass


@pytest.mark.parametrize("result", [apply_later, lambda: (yield)], ids=["coroutine", "generator"])
def test_a_callback_that_returns_its_work_undone_has_failed(platform, result):
    report = report_of(platform, lambda *_: result())
    assert "instead of applying" in report.failure and not report.vouches


@pytest.mark.parametrize("divisor", [0, 1])
def test_a_callback_that_returns_a_future_has_that_one_s_outcome(platform, divisor):
    with ThreadPoolExecutor() as pool:
        report = report_of(platform, lambda *_: pool.submit(lambda: 1 / divisor))
    assert (bool(report.vouches), "ZeroDivision" in report.failure) == (bool(divisor), not divisor)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="it reads just what one that applies them all does"
)
def test_a_callback_that_only_logs_its_settings_as_json_leaves_another_experiment_alone(platform):
    assert report_of(platform, lambda _, __, settings: (json.dumps(settings), settings["other"])).ignores
