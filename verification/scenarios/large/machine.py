"""One machine's part of the fleet, boiled down to a record of a few kB."""

import contextlib
import multiprocessing
import tempfile
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import pairwise
from pathlib import Path

import psutil
from msgspec.structs import replace

from switchback.cli.fleet import on_interrupt, read_histories
from switchback.clock import SECOND_US, SystemClock, TimeBounds
from switchback.config import ClientConfig, load_config
from switchback.errors import InputError, SwitchbackError, UnavailableError
from switchback.fleet import layout, replay
from switchback.fleet.cache import parse_policy
from switchback.fleet.recorder import Diary
from switchback.fleet.report import rows
from switchback.fleet.spec import FleetSpec, split_address
from switchback.fleet.supervisor import Fleet
from switchback.schedule.versions import ExperimentRecord
from switchback.wire.stamp import Status
from verification.scenarios.large import records, reference
from verification.scenarios.large.plan import CONTROL, LOAD_TO, TREATMENT, Plan
from verification.scenarios.large.records import Flip, Joiner, Machine, Replay
from verification.scenarios.waits import answer_waits

ASK_TIME_EVERY_S = 1.0
ASK_SERVERS_EVERY_S = 0.5
FIRST_FIXES = 3
RETRY_S = 3.0
_CLOCK = SystemClock()


def run(plan: Plan, index: int, out: Path) -> None:
    """A failure is written to the record too."""
    spec, file = plan.machine(index), out / records.machine_file(plan.name, index)
    if file.exists():
        raise InputError(f"{file} holds an earlier run. Make a new plan for a new one.")
    try:
        with tempfile.TemporaryDirectory(prefix="switchback-keys-") as keys_dir:
            spec = replace(spec, keys_dir=keys_dir)
            records.write(record := _serve(plan, spec, load_config()), file)
            records.write(replace(record, replays=_replays(spec)), file)
    except (SwitchbackError, OSError) as error:
        if not file.exists():
            records.write(Machine(problem=str(error)), file)
        raise


def _serve(plan: Plan, spec: FleetSpec, config: ClientConfig) -> Machine:
    host, port = split_address(plan.observer)
    samplers = [(split_address(server)[0], port) for server in config.ingest]
    with contextlib.ExitStack() as stack:
        clock = stack.enter_context(reference.Probe([(host, port)], ASK_TIME_EVERY_S))
        record = _await_observer(plan, clock, config)
        now_us = _CLOCK.monotonic_us()
        offset_us = reference.dated(clock.fixes, now_us).middle_us - now_us
        spec = replace(spec, true_offset_us=offset_us)
        answers: list[TimeBounds] = []
        if spec.index < spec.busiest_machines:
            answers = stack.enter_context(reference.Probe(samplers, ASK_SERVERS_EVERY_S)).fixes
        experiment_records, gauges = [record], _Gauges(plan, spec)
        fleet = Fleet(spec, config, lambda: experiment_records)
        with on_interrupt(fleet.stop), fleet:
            report = fleet.run(gauges.read)
    heard_us = [time_bounds.monotonic_us + offset_us for time_bounds in answers]
    return Machine(
        report=replace(report, accounts=[]),
        rows=rows(fleet.tally),
        flips=[flip for diary in fleet.diaries for flip in _flips(plan, diary, clock.fixes, offset_us)],
        joiners=list(_joiners(fleet)),
        stalls=[w for d in fleet.diaries for w in answer_waits(d) if w.to_us - w.from_us > records.STALL_US],
        cut=max(pairwise(heard_us), key=lambda span: span[1] - span[0], default=None),
        wall_error_us=gauges.wall_error_us,
        cpu_percents=gauges.cpu_percents[1:],
        memory_bytes=gauges.memory_bytes,
    )


def _await_observer(plan: Plan, clock: reference.Probe, config: ClientConfig) -> ExperimentRecord:
    """The schedule is read once, because a thousand machines that polled it would load the servers."""
    while _CLOCK.wall_us() < plan.at_us(plan.blocks):
        if len(clock.fixes) < FIRST_FIXES:
            time.sleep(ASK_TIME_EVERY_S / 10)
            continue
        with contextlib.suppress(UnavailableError):
            for record in read_histories(config):
                if record.name == plan.name:
                    return record
        time.sleep(RETRY_S)
    silent = "the servers did not show it" if clock.fixes else f"no observer answered at {plan.observer}"
    raise UnavailableError(f"The time for {plan.name} is over, and {silent}. Make a new plan.")


class _Gauges:
    def __init__(self, plan: Plan, spec: FleetSpec) -> None:
        self.cpu_percents: list[int] = []
        self.memory_bytes = self.wall_error_us = 0
        self._plan, self._spec = plan, spec

    def read(self, _: object) -> None:
        if (now_us := self._spec.true_us()) < self._plan.at_us(self._plan.blocks / 2):
            self.wall_error_us = _CLOCK.wall_us() - now_us
        if now_us < self._plan.event_us(LOAD_TO) - SECOND_US:
            memory = psutil.virtual_memory()
            self.memory_bytes = max(self.memory_bytes, memory.total - memory.available)
            self.cpu_percents.append(round(psutil.cpu_percent()))


def _flips(plan: Plan, diary: Diary, fixes: Sequence[TimeBounds], offset_us: int) -> Iterator[Flip]:
    """A diary's times rest on the first few round trips. Each is dated again by those nearest to it."""
    for before, change in pairwise(diary.with_status(Status.CONFIRMED)):
        old, new = before.stamps[0], change.stamps[0]
        if old.arm != new.arm and change.lag_us is not None:
            seen = reference.dated(fixes, change.by_us - offset_us)
            yield Flip(
                block=new.block,
                cache=diary.role == "cache",
                due_us=change.lag_us + seen.middle_us - change.by_us,
                seen_us=seen.middle_us - plan.at_us(new.block),
                poll_us=change.by_us - change.after_us,
                error_us=seen.high_us - seen.middle_us,
            )


def _joiners(fleet: Fleet) -> Iterator[Joiner]:
    for diary in fleet.diaries:
        confirmed = next(diary.with_status(Status.CONFIRMED), None)
        if confirmed and fleet.late_spawn_us and diary.opened_us > fleet.late_spawn_us:
            yield Joiner(confirmed.by_us - fleet.late_spawn_us, confirmed.by_us - diary.opened_us)


def _replays(spec: FleetSpec) -> list[Replay]:
    with ProcessPoolExecutor(mp_context=multiprocessing.get_context("spawn")) as pool:
        return list(pool.map(partial(_replay, spec), layout.local_caches(spec)))


def _replay(spec: FleetSpec, cache: layout.CachePlan) -> Replay:
    control, requests = replay.served_hits(spec, cache, parse_policy(CONTROL))
    return Replay(requests, control, replay.served_hits(spec, cache, parse_policy(TREATMENT))[0])
