"""Apprise, in its own process, against stand-ins for Slack and PagerDuty."""

import subprocess
import sys

import pytest
from msgspec.structs import replace

from switchback.schedule.versions import Trip
from switchback.server.halting import services
from switchback.server.halting.events import WebhookEvent
from tests.halting import mock_services
from tests.halting.listener import listening

SLACK, PAGER = "slack://T000/B000/XXXX", "pagerduty://routing@u+a_b?region=eu"
PAGE = "https://s1.example:7401/#/experiments/e"
TRIP = Trip(metric="ms", rule="twice_as_bad")
EVENT = WebhookEvent(
    id="e/1/1",
    event="suspended",
    experiment="e",
    at="",
    verdict="undecided",
    trip=TRIP,
    by="switchback",
    page=PAGE,
    text=f"&lt;!channel&gt; a &amp; b {PAGE}",
)


@pytest.fixture
def listener(monkeypatch):
    with listening() as listener:
        monkeypatch.setenv("NO_PROXY", "*")
        monkeypatch.setattr(services, "COMMAND", [sys.executable, mock_services.__file__, listener.url])
        yield listener


async def test_a_channel_gets_users_text_as_text_and_a_refusal_is_a_failure(listener):
    assert await services.send(SLACK, replace(EVENT, event="paused", by="ada"), 60) == ""
    (message,) = listener.taken
    assert message["attachments"][0]["text"] == f"&lt;!channel&gt; a &amp; b {PAGE}"
    listener.status = 500
    assert await services.send(SLACK, EVENT, 60) == "the service refused it, or did not answer"


async def test_a_pager_gets_one_incident_for_harm_which_a_resume_resolves(listener):
    quiet = [
        replace(EVENT, event=kind, by="ada") for kind in ("started", "paused", "resumed", "halted", "verdict")
    ]
    resumed = replace(EVENT, event="resumed")
    for event in *quiet, EVENT, resumed, replace(resumed, trip=None), replace(EVENT, event="halted"):
        assert await services.send(PAGER, event, 60) == ""
    assert [(each["event_action"], each.get("payload", {}).get("severity")) for each in listener.taken] == [
        ("trigger", "warning"),
        ("resolve", None),
        ("trigger", "critical"),
    ]
    assert {(each["routing_key"], each["dedup_key"]) for each in listener.taken} == {
        ("routing", "switchback/e")
    }
    first = listener.taken[0]
    assert (first["payload"]["summary"], first["links"]) == ("<!channel> a & b", [{"href": PAGE}])


async def test_a_sender_that_hangs_is_ended(listener, monkeypatch):
    monkeypatch.setattr(services, "COMMAND", [sys.executable, "-c", "import time; time.sleep(600)"])
    assert await services.send(SLACK, EVENT, 0.2) == "TimeoutError"


@pytest.mark.wall_clock
def test_no_process_of_a_server_starts_with_these_libraries():
    modules = ", ".join(f"switchback.server.{name}" for name in ("app", "owner_process", "reader_process"))
    script = (
        f"import sys, {modules}; print(sorted({{'apprise', 'requests'}} & sys.modules.keys()))"
    )
    assert subprocess.check_output([sys.executable, "-c", script], text=True) == "[]\n"
