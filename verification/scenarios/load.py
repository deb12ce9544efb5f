"""One part of the stand-in fleet, running on a host of the scenario's network."""

import threading
from concurrent.futures import Future
from functools import partial

from switchback.cli.fleet import read_histories
from switchback.config import ClientConfig
from switchback.fleet.report import FleetReport
from switchback.fleet.spec import FleetSpec
from switchback.fleet.supervisor import Fleet
from verification.harness import network


class Load:
    def __init__(self, spec: FleetSpec, config: ClientConfig, host: str) -> None:
        self.fleet = Fleet(spec, config, partial(read_histories, config))
        self.report: Future[FleetReport] = Future()
        self.flowing = False
        self.handed_over = False
        """Its unanswered measurements were left in spools, for other nodes to deliver."""
        threading.Thread(target=self._run, args=(host,), daemon=True).start()

    def _run(self, host: str) -> None:
        try:
            network.enter(host)
            with self.fleet:
                report = self.fleet.run(lambda progress: setattr(self, "flowing", progress.recorded > 0))
        except Exception as error:
            self.report.set_exception(error)
        else:
            self.report.set_result(report)
