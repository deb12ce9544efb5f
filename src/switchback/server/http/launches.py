"""Routes that launch a winner, and hand it over."""

from collections.abc import Sequence

from aiohttp import web

from switchback.analysis.report import SHIP
from switchback.api.launches import Launched, LaunchRequest
from switchback.clock import SECOND_US
from switchback.errors import InputError, UnavailableError
from switchback.schedule import launching
from switchback.schedule.versions import ExperimentRecord
from switchback.schedule.views import Summary
from switchback.server.catalog.catalog import Catalog
from switchback.server.http.base import caller
from switchback.server.http.routes import post
from switchback.server.placement.shares import check_share
from switchback.server.results.briefs import Findings
from switchback.server.results.owners import Owners, SelfReport, served_clusters
from switchback.wording.format import listed

_NOT_KNOWN_TO_HAVE_IT = "left_on_treatment", "unconfirmed", "converging"
_REPORTED_WITHIN_US = 2 * SECOND_US
"""A watchdog may have put control back so long before a handover, and not yet have said so."""


def routes(catalog: Catalog, findings: Findings, owners: Owners) -> list[web.RouteDef]:
    def now_us() -> int:
        return catalog.known_now().high_us

    async def launch(request: web.Request, body: LaunchRequest) -> Launched:
        """After "Ship it", put a tenth, half and then all of the traffic on treatment, and leave it on."""
        record = catalog.record_of(request.match_info["name"])
        if record.launch and record.halted_us is None:
            return Launched(Summary.of(record, now_us()), changed=False)
        launching.check_launchable(record, now_us())
        check_share(caller(request).scope, catalog.records, record.experiment, now_us())
        judged = await findings.verdict(record)
        if not (judged.verdict == "better" and judged.headline.startswith(SHIP)):
            raise InputError(f'Only "{SHIP}" allows a launch, and {record.name} says: {judged.headline}')
        verdict = launching.ShipIt(record, judged.headline, judged.end_block)
        launched = await catalog.launch(verdict, body.stage_us, caller(request).id, body.guard_us)
        return Launched(Summary.of(launched, now_us()), changed=True)

    async def hand_over(request: web.Request) -> Launched:
        """Treatment is the default now. End the launch, and restore nothing. Safe to repeat."""
        record = catalog.record_of(request.match_info["name"])
        is_new = launching.hand_over(record, now_us(), "") is not record
        reports = await owners.reports()
        if now_us() < record.end_us and (
            unheard := record.experiment.weights.keys() - served_clusters(reports)
        ):
            raise UnavailableError(f"No server can tell of the agents in {listed(unheard)}. Try again.")
        if is_new:
            _check_on_treatment(record, reports)
            record = await catalog.hand_over(record.name, caller(request).id)
        summary = Summary.of(record, now_us())
        return Launched(summary, is_new, _holding(record, reports), _restored(record, reports))

    return [
        post("/v1/experiments/{name}/launch", launch),
        post("/v1/experiments/{name}/hand-over", hand_over),
    ]


def _check_on_treatment(record: ExperimentRecord, reports: Sequence[SelfReport]) -> None:
    """A target that is on somebody else's value may be handed over. That is often the new default."""
    for each in (each for report in reports for each in report.caches):
        if each.cluster in record.experiment.weights and each.trouble in _NOT_KNOWN_TO_HAVE_IT:
            remedy = "No agent is connected. Start it again, or retire it with `switchback agent --retire`."
            raise InputError(
                f"{each.cache}, in the cluster {each.cluster}, is not confirmed on treatment, so a handover "
                f"could leave it on control. {each.detail if each.has_agent else remedy}"
            )


def _restored(record: ExperimentRecord, reports: Sequence[SelfReport]) -> list[str]:
    return sorted(
        f"{target} in {status.cluster}"
        for report in reports
        for status in report.halt_statuses
        if status.cluster in record.experiment.weights
        for target, at_us in status.undone_us.items()
        if (record.handed_over_us or 0) - _REPORTED_WITHIN_US < at_us < record.end_us
    )


def _holding(record: ExperimentRecord, reports: Sequence[SelfReport]) -> list[str]:
    """The targets with a pending restore of one of its settings, unless another experiment has that now."""
    settings = set(record.experiment.changed_settings)
    return sorted(
        f"{target.cache} in {status.cluster}"
        for report in reports
        for status in report.halt_statuses
        if status.cluster in record.experiment.weights
        for target in status.owing
        if any(target.served.get(each, record.name) == record.name for each in settings & {*target.settings})
    )
