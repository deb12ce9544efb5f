"""One app or cache process. It writes down each request in a mapped file, which outlives SIGKILL."""

import heapq
import json
import math
import mmap
import os
import random
import resource
import signal
import struct
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import switchback

from .diary import Diary
from .plan import ARMS, EXPERIMENTS, IDS_PER_NODE, ROUGH_TIMES, ROW_FIELDS, ROW_HEAD, SECOND, now, sleep_until

ROW = struct.Struct(f"{len(ROW_FIELDS)}d")
RETURNED = 8 * ROW_HEAD.index("returned")
HARMING = ROW_FIELDS.index("halted.handed")
CHOOSING = [ROW_FIELDS.index(f"{name}.setting") for name in ("hasty", "halted")]
NAMES = [experiment.name for experiment in EXPERIMENTS]
TICK_US = 5000
LOOK_US = 100_000  # At whether it is connected. That excuses nothing, but helps to explain a finding.
DRAINED = 7  # The exit status of a process that handled SIGTERM.
JOBS_PER_S, ROWS_PER_JOB = 20, 40


class WrongClock:
    """A wall clock that is off, and steps to the opposite error every 7 s."""

    def __init__(self, skew_us: int) -> None:
        self.skew_us = skew_us

    def monotonic_us(self) -> int:
        return time.clock_gettime_ns(time.CLOCK_BOOTTIME) // 1000

    def wall_us(self) -> int:
        return now() + self.skew_us * (1 if now() // (7 * SECOND) % 2 else -1)


class LyingClock:
    """A monotonic clock that others can set back while the process is stopped, and that is slewed a while."""

    def __init__(self, file: Path, since: int, until: int, slew: float) -> None:
        file.write_bytes(bytes(8))
        with file.open("r+b") as opened:
            self.behind_us = memoryview(mmap.mmap(opened.fileno(), 8)).cast("q")
        self.since, self.until, self.slew = since, until, slew
        self.booted = now() - time.clock_gettime_ns(time.CLOCK_BOOTTIME) // 1000

    def monotonic_us(self) -> int:
        while True:  # A freeze may come between two readings.
            behind_us, true_us = self.behind_us[0], time.clock_gettime_ns(time.CLOCK_BOOTTIME) // 1000
            if behind_us == self.behind_us[0]:
                slewed_us = min(max(self.booted + true_us, self.since), self.until) - self.since
                return true_us - behind_us + int(slewed_us * self.slew)

    def wall_us(self) -> int:
        return self.booted + self.monotonic_us()


class Worker:
    def __init__(self, spec: dict[str, Any]) -> None:
        self.spec = spec
        self.folder = Path(spec["folder"])
        self.diary, self.stop = Diary(self.folder), self.folder / "stop"
        self.applied: dict[str, int] = {}
        self.recorded_us = 0.0
        self.random = random.Random(spec["seed"])
        options: dict[str, Any] = {}
        if spec["skew_us"]:
            options["clock"] = WrongClock(spec["skew_us"])
        if spec["lying_clock"]:
            options["clock"] = LyingClock(self.folder / f"lag-{spec['number']}", *spec["slew"])
        if spec["relay"]:
            options["name"] = str(spec["number"])
        if spec["cache"] or spec["applies"]:
            self.applied = dict.fromkeys(NAMES, 0)
            options.update(role="cache" if spec["cache"] else "app", on_flip=self.apply, shared=False)
        if spec["small_spool"]:
            options["spool_bytes"] = 256 * 1024
        if spec["ending"]:  # A shell's background job, or `nohup`, inherits them as ignored.
            signal.signal(signal.SIGINT, signal.default_int_handler)
            signal.signal(signal.SIGHUP, signal.SIG_DFL)
        if spec["drains"]:
            signal.signal(signal.SIGTERM, lambda *_: spec.update(until=now() + SECOND // 2, status=DRAINED))
        lone = spec["lone_spool"] or spec["small_spool"]  # The nodes of one folder share one bound.
        spool = self.folder / (f"spool-{spec['number']}" if lone else spec["spool"])
        spool.mkdir(exist_ok=True)
        options.update(cluster=spec["cluster"], config=spec["config"], spool_dir=str(spool))
        if spec.get("region"):
            self.note_intervals()
        connect = switchback.connect  # This loads the SDK, which must not delay the birth.
        sleep_until(spec["connect_at"])
        self.node = connect(**options)
        self.crowd = [switchback.connect(**options) for _ in range(spec["crowd"])]

    def note_intervals(self) -> None:
        """How well it knows fleet time, which the SDK does not show."""
        from switchback.node.spool.spool import Spool  # Earlier releases run this file too, and lack it.

        see_time_bounds = Spool.see_time_bounds

        def noting(spool: Spool, time_bounds: Any) -> None:
            self.diary.note(
                "interval",
                node=self.spec["number"],
                width_us=time_bounds.then.high_us - time_bounds.then.low_us,
            )
            see_time_bounds(spool, time_bounds)

        Spool.see_time_bounds = noting  # type: ignore[method-assign,assignment]

    def apply(self, experiment: str, arm: str, settings: Any) -> None:
        time.sleep(self.random.random() / 10)
        if self.random.random() < 0.3:
            raise RuntimeError("the cache did not take the setting")
        if experiment in self.applied:
            self.applied[experiment] = ARMS.index(arm)

    def begin(self) -> tuple[Any, list[float]]:
        before = dict(self.applied)
        asked = now()
        request = self.node.begin()
        row: list[float] = [0, 0, asked, now(), 0, 0]
        stamps = {stamp.experiment: stamp for stamp in request.stamps}
        for name in NAMES:
            s = stamps.get(name)
            steady = before.get(name, -1) == self.applied.get(name) and now() - asked < 1000
            row.append(ARMS.index(request.arm(name)))
            row += (s.version, s.block, s.arm, s.status) if s else (-1, -1, -1, -1)
            row += (request.settings(name).get(name, -1), before[name] if steady else -1, 0)
        return request, row

    def merge(self, request: Any, row: list[float], reply: Any) -> None:
        """An earlier request stands in for the reply of a cache that may be behind.

        A cache that read a token would stop vouching, so it merges one that is unreadable.
        """
        ours, theirs = ({s.experiment: s for s in r.stamps} for r in (request, reply))
        if self.spec["vouches"]:
            theirs = {}
        for name in NAMES:
            row[ROW_FIELDS.index(f"{name}.foreign")] = 1 if ours.get(name) != theirs.get(name) else 2
        request.merge(b"" if self.spec["vouches"] else reply.token)

    def finish(self, request: Any, row: list[float]) -> None:
        value = self.random.uniform(-10, 1000)
        value += self.spec["worse_by"] * row[HARMING]
        if adds := self.spec["adds"]:
            value += adds[max(0, *(row[field] for field in CHOOSING))]
        if self.random.random() < 0.001:
            value = self.random.choice([math.nan, math.inf, -math.inf])
        row[0], row[1], row[4] = self.spec["number"] * IDS_PER_NODE + self.count, value, now()
        ROW.pack_into(self.rows, self.count * ROW.size, 0, *row[1:])
        struct.pack_into("d", self.rows, self.count * ROW.size, row[0])  # Last, so a kill leaves no half row.
        more = {}
        if span := self.spec["harm"]:
            more["harm"] = row[HARMING] * (span[0] < row[4] < span[1])
        request.record(id=row[0], value=value, rough=ROUGH_TIMES * value, **more)
        struct.pack_into("d", self.rows, self.count * ROW.size + RETURNED, now())
        self.count += 1
        self.recorded_us = row[4]

    def leave_open(self, request: Any, row: list[float]) -> Any:
        if self.spec["leaks"]:
            blocks = {stamp.experiment: stamp.block for stamp in request.stamps}
            self.diary.note("open", node=self.spec["number"], asked=row[2], blocks=blocks)
        return request

    def stand_in(self) -> Any:
        """For a cache's reply. It is never recorded."""
        return self.node.peek() if self.spec["leaks"] else self.node.begin()

    def leak(self) -> None:
        luck = self.random.random()
        if luck < 0.02:
            self.leave_open(*self.begin())
        elif luck < 0.04:
            self.node.begin().discard()
        elif luck < 0.06:
            self.node.peek()

    def end(self, how: str) -> None:
        self.diary.note("ending", node=self.spec["number"], how=how, recorded_us=self.recorded_us)
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        if how == "raise":
            raise RuntimeError("this node ends on an uncaught exception")
        if how == "exec":
            os.execv("/bin/true", ["true"])
        if how.startswith("_exit"):
            os._exit(int(how.split()[1]))
        if how.startswith("exit"):
            sys.exit(int(how.split()[1]))
        os.kill(os.getpid(), signal.Signals[how])

    def flush(self, timeout: float) -> None:
        before, since = self.count, now()
        ok = self.node.flush(timeout=timeout)
        stats = self.node.stats()
        counts = {key: getattr(stats, key) for key in ("recorded", "acknowledged", "late", "dropped")}
        self.diary.note("flush", node=self.spec["number"], ok=ok, before=before, since=since, **counts)

    def keep_flushing(self, until: int) -> None:
        while now() < until and not self.stop.exists():
            self.flush(3)
            time.sleep(1.5)

    def fork(self) -> None:
        self.spec["fork_at"] = None
        if os.fork() == 0:
            self.spec.update(
                parent=self.spec["number"],
                number=self.spec["number"] + 500,
                until=min(self.spec["until"], now() + 9 * SECOND),
            )
            self.random.seed(self.spec["seed"] + 1)
            try:
                self.serve()
            finally:
                os._exit(0)

    def map_rows(self, number: int, rate: int) -> mmap.mmap:
        with open(self.folder / f"rows-{number}", "w+b") as file:
            file.truncate(ROW.size * rate * (max(0, self.spec["until"] - now()) // SECOND + 2))
            return mmap.mmap(file.fileno(), 0)

    def fork_jobs(self) -> None:
        """All the children write to one file, under one number. Each has its own range of ids."""
        spec = self.spec | {"parent": self.spec["number"], "number": self.spec["number"] + 500}
        rows = self.map_rows(spec["number"], JOBS_PER_S * ROWS_PER_JOB)
        self.diary.note("born", stream=f"children of {spec['parent']}", **spec | {"short_lived": True})
        pids: list[int] = []
        while now() < spec["until"] - 4 * SECOND:
            if (pid := os.fork()) == 0:
                try:
                    self.spec, self.rows, self.count = spec, rows, len(pids) * ROWS_PER_JOB
                    self.do_job()
                except Exception as error:
                    self.diary.note("error", text=f"a child raised {error!r}")
                finally:
                    os._exit(0)
            pids.append(pid)
            time.sleep(1 / JOBS_PER_S)
        for pid in pids:
            os.waitpid(pid, 0)

    def do_job(self) -> None:
        """Most end at once, and some live for 2.5 s. They exit, or die of SIGTERM or SIGKILL."""
        self.random.seed(self.spec["seed"] * 10**6 + self.count)
        lasting = self.random.random() < 0.15
        for _ in range(ROWS_PER_JOB if lasting else self.random.randint(1, 5)):
            time.sleep(lasting * 2.5 / ROWS_PER_JOB)
            self.finish(*self.begin())
            if self.spec["leaks"]:
                self.leak()
        if how := self.random.choice(["", "", "SIGTERM", "SIGKILL"]):
            self.end(how)

    def serve(self) -> None:
        spec = self.spec
        self.count, self.rows = 0, self.map_rows(spec["number"], spec["rate"])
        self.diary.note("born", stream=self.node.stats().stream, **spec)
        sleep_until(spec["from"])
        beside = self.fork_jobs if spec["jobs"] else lambda: self.keep_flushing(spec["until"])
        helper = threading.Thread(target=beside, daemon=True)
        if not (spec["unaware"] or spec["quiet"]):
            helper.start()
        slow: list[tuple[float, float, Any, list[float]]] = []
        reply, looked, link = self.stand_in(), 0, (True, "")
        while (tick := now()) < spec["until"] and not self.stop.exists():
            if spec["fork_at"] and tick > spec["fork_at"]:
                self.fork()
            for _ in range(spec["rate"] * TICK_US // SECOND):
                request, row = self.begin()
                luck = 1 if spec["plain"] else self.random.random()
                if luck < 0.01:
                    heapq.heappush(
                        slow, (tick + luck * 300 * SECOND, luck, self.leave_open(request, row), row)
                    )
                    continue
                if luck < 0.05:
                    self.merge(request, row, reply)
                elif luck < 0.052:
                    reply = self.stand_in()
                self.finish(request, row)
                if spec["leaks"]:
                    self.leak()
            while slow and slow[0][0] < tick:
                self.finish(*heapq.heappop(slow)[2:])
            if tick > looked + LOOK_US and not spec["parent"]:  # A child that asks would start a stream.
                looked, stats = tick, self.node.stats()
                if link != (link := (stats.connected, stats.problem)):
                    self.diary.note("link", node=spec["number"], connected=stats.connected, why=stats.problem)
            sleep_until(tick + TICK_US)
        if spec["ending"]:
            self.end(spec["ending"])
            time.sleep(60)  # The signal's handler may take a while.
        if spec["unaware"]:
            sys.exit(spec.get("status", 0))
        if not spec["quiet"]:
            helper.join()
        with ThreadPoolExecutor(1 + len(self.crowd) // 4) as pool:
            pool.map(lambda node: node.close(timeout=45), self.crowd)
        self.flush(45)
        self.diary.note("closed", node=spec["number"], ok=self.node.close(timeout=45))


if __name__ == "__main__":
    Worker(json.loads(sys.argv[1])).serve()
