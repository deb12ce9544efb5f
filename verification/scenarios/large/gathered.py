"""A run's files, found under one folder. What is absent or unreadable is named, and the rest is kept."""

import contextlib
from collections.abc import Iterator
from pathlib import Path

from switchback.errors import InputError
from verification.scenarios import outside
from verification.scenarios.large import records
from verification.scenarios.large.plan import Plan


class Gathered:
    def __init__(self, plan: Plan, folder: Path) -> None:
        self._files = {file.name: file for file in folder.rglob(f"{plan.name}.*")}
        if not self._files:
            raise InputError(f"No file under {folder} is of the run {plan.name}. Gather each --out there.")
        self.problems: list[str] = []
        self.machines: dict[int, records.Machine] = {}
        self.observed: records.Observed | None = None
        self.sightings: list[outside.Sighting] = []
        self.samples: dict[str, list[records.Sample]] = {}
        for index, address in enumerate(plan.machines):
            with self._naming(f"machine {index} ({address})"):
                machine = records.read(self._find(records.machine_file(plan.name, index)), records.Machine)
                if machine.problem:
                    raise InputError(machine.problem)
                self.machines[index] = machine
        with self._naming("the observer"):
            self.sightings = outside.sightings(plan.name, self._find(records.watch_file(plan.name)))
            self.observed = records.read(self._find(records.observer_file(plan.name)), records.Observed)
        before, after = records.samples_file(plan.name, "*").split("*")
        for name, file in sorted(self._files.items()):
            if name.startswith(before):
                server = name.removeprefix(before).removesuffix(after)
                with self._naming(f"server {server}"):
                    self.samples[server] = outside.lines(file, records.Sample)

    def _find(self, name: str) -> Path:
        if name not in self._files:
            raise InputError("it left no record")
        return self._files[name]

    @contextlib.contextmanager
    def _naming(self, who: str) -> Iterator[None]:
        try:
            yield
        except InputError as error:
            self.problems.append(f"{who}: {error}")
