"""A stored headline stands for a verdict only while nothing has changed that could change the verdict."""

from unittest.mock import AsyncMock

import msgspec
import pytest

from switchback.server.halting.announcements import Announced
from switchback.server.results import verdicts
from switchback.server.results.briefs import Briefs, Judged
from tests.reports.logs import new_record


@pytest.mark.parametrize(("stored_by", "shown"), [("0.6.0", "Anew."), (verdicts.RELEASE, "Stored.")])
async def test_a_headline_that_another_release_stored_is_not_reused(
    reader, a, b, monkeypatch, stored_by, shown
):
    """0.7.0 called itself 0.6.0 too."""
    await a.run(4)
    await b.run(4)
    with monkeypatch.context() as earlier:
        earlier.setattr(verdicts, "RELEASE", stored_by)
        stored = Announced(
            verdict="better", headline="Stored.", judged=(await verdicts.basis_of(new_record(), reader)).key
        )
    findings = AsyncMock()
    findings.basis.return_value = await verdicts.basis_of(new_record(), reader)
    findings.verdict.return_value = Judged("withheld", "Anew.", None)
    assert (await Briefs(findings, lambda _: stored).of([new_record()], 60))["e"].headline == shown


def test_a_server_of_0_8_0_can_read_a_verdict():
    sent = msgspec.json.encode(Judged("withheld", "Anew.", None))
    assert msgspec.json.decode(sent, type=tuple[str, str, None]) == ("withheld", "Anew.", None)
