"""What ingest counts as it works. Everything else is read from its state when Prometheus asks.

No counter has a cluster or an arm, so none says anything about a block that is not sealed.
"""

from collections.abc import Iterable
from typing import get_args

from prometheus_client import CollectorRegistry, Counter, Histogram

from switchback.clock import SECOND_US
from switchback.ledger.seal import Seal
from switchback.server.ingest.step import Intake
from switchback.wire.messages import Refuse

_COMMIT_BUCKETS_S = (0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5, 10)


class Meters:
    def __init__(self) -> None:
        self.registry = CollectorRegistry()
        answers = self._counter(
            "measurements", "Measurements that were committed, by the node's answer.", "answer"
        )
        self._acknowledged, self._late = answers.labels("acknowledged"), answers.labels("late")
        self._commit_s = Histogram(
            "switchback_commit_duration_seconds",
            "From storing a cycle's segments to moving its heads, retries included.",
            buckets=_COMMIT_BUCKETS_S,
            registry=self.registry,
        )
        failures = self._counter("commit_failures", "Attempts that failed and were repeated.", "store")
        self.segment_failures, self.metadata_failures = map(failures.labels, ("segments", "metadata"))
        self.refusals = self._counter("refusals", "Nodes' connections that were ended by a refusal.", "code")
        for code in get_args(Refuse.__annotations__["code"]):
            self.refusals.labels(code)
        self._seals = self._counter("seals", "Blocks that were sealed.")
        self._missing = self._counter("missing_streams", "Streams named missing, once for each seal.")
        self._sealed = self._counter(
            "sealed_measurements", "Measurements in those seals, once for each experiment.", "tally"
        )
        for tally in "included", "washout", "excluded":
            self._sealed.labels(tally)

    def committed(self, intakes: Iterable[Intake], took_us: int) -> None:
        delivered = late = 0
        for intake in intakes:
            delivered += intake.delivered
            late += intake.late
            for report in intake.reports:
                if isinstance(report, Seal):
                    self._count_seal(report)
        self._acknowledged.inc(delivered - late)
        self._late.inc(late)
        self._commit_s.observe(took_us / SECOND_US)

    def _count_seal(self, seal: Seal) -> None:
        self._seals.inc()
        self._missing.inc(len({gap.stream for gap in seal.missing if gap.stream}))
        for tally, count in seal.counts.items():
            self._sealed.labels(tally).inc(count)

    def _counter(self, name: str, meaning: str, *labels: str) -> Counter:
        return Counter(f"switchback_{name}_total", meaning, labels, registry=self.registry)
