"""One run: servers, nodes, readers and faults, then the export. It leaves the record in a folder."""

import threading
import time
import traceback
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path

from switchback.errors import UnavailableError

from .backups import restore_elsewhere
from .canary import Canary
from .diary import Diary
from .faults import Faults
from .guards import Guards
from .nodes import Nodes
from .plan import CREATE_US, EXPERIMENTS, SECOND, now, sleep_until
from .readers import start_reading
from .servers import Servers


def together(diary: Diary, *jobs: Callable[[], object]) -> None:
    """A job that fails makes the run fail, but the rest of the record is still judged."""
    with ThreadPoolExecutor(len(jobs)) as pool:
        for future in [pool.submit(job) for job in jobs]:
            if error := future.exception():
                diary.note("error", text="".join(traceback.format_exception(error, limit=-3)))


def is_all_sealed(servers: Servers, name: str) -> bool:
    """`waiting` is not enough: it drops a block just before its seal is committed."""
    server = servers.names[0]
    waits, schedule = (servers.get(server, f"experiments/{name}/{part}") for part in ("waiting", "schedule"))
    if not (waits and schedule) or waits["blocks"] or waits["unknown"]:
        return False
    with suppress(UnavailableError):
        shown = len(servers.api.seals(servers.url(server), name))
        return bool(schedule["loss"]) or shown >= schedule["blocks"] * schedule["clusters"]
    return False


def await_seals(servers: Servers) -> None:
    deadline = now() + 30 * SECOND
    while now() < deadline and not all(is_all_sealed(servers, e.name) for e in EXPERIMENTS):
        time.sleep(0.5)


def collect(servers: Servers, diary: Diary, folder: Path, name: str, **known: object) -> None:
    def ask(*words: str) -> object:
        """A first try that fails is a finding. It is tried again, so that the rest can be judged."""
        try:
            return servers.ask(*words, tries=1)
        except RuntimeError as error:
            diary.note("error", text=str(error))
            return servers.ask(*words)

    ask("export", name, str(folder / "export"))
    answers = {verb: ask(verb, name) for verb in ("blocks", "schedule", "results")}
    audit = servers.run("audit", name, "--json")
    diary.note("final", experiment=name, audit=[audit.returncode, audit.stdout[-800:]], **answers | known)


def run(folder: Path, seed: int, seconds: int, count: int, rate: int) -> None:
    diary, servers, stop = Diary(folder), Servers(folder, count), threading.Event()
    nodes = None
    try:
        servers.boot()
        guards = Guards(servers, diary)
        start = now() // SECOND * SECOND + CREATE_US
        texts = [experiment.toml(start, seconds, seed) for experiment in EXPERIMENTS]
        together(diary, *(partial(servers.ask, "create", "-", stdin=text) for text in texts))
        sleep_until(start - 5 * SECOND)
        nodes = Nodes(
            folder, servers.config_path, seed, rate, start + SECOND // 2, start + (seconds - 1) * SECOND
        )
        faults = Faults(servers, nodes, diary, seed, start, seconds)
        faults.populate()
        stop = start_reading(servers.api, diary, EXPERIMENTS, start)
        sleep_until(start - 3 * SECOND)
        refusals = partial(guards.refusals, start, seconds)
        canary = Canary(servers, diary)
        first = guards.doors, guards.credentials, guards.limits, guards.retries, guards.sdk
        together(diary, *first, refusals, canary.plant)
        sweeps = partial(canary.keep_sweeping, faults.at(1))
        lanes = faults.server_lane, faults.partition_lane, faults.node_lane, faults.edit_lane
        together(diary, *lanes, faults.clock_lane, faults.backup_lane, guards.names, sweeps)
        diary.note("exits", codes=list(nodes.wait().items()))
        sleep_until(start + (seconds + -seconds % 20 + 1) * SECOND)
        await_seals(servers)
        faults.kill(servers.names)
        finals = [partial(collect, servers, diary, folder, e.name) for e in EXPERIMENTS]
        together(diary, guards.fields)
        together(diary, guards.retries_after_the_faults, canary.sweep_all, *finals)
        diary.note("acts", entries=servers.ask("history"))
    finally:
        stop.set()
        if nodes:
            nodes.kill_all()
        servers.down()
    together(diary, partial(restore_elsewhere, folder, diary, 3 if count == 1 else 1))
