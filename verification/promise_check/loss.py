"""Loses every server's data under load, and restores a backup beneath nodes that live on."""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import switchback
from verification.harness import disks

from .backups import compare_seals
from .diary import Diary, Event
from .nodes import HOSTS, Nodes, cut_off
from .plan import CLUSTERS, HALTED, HASTY, PATIENT, SECOND, Experiment, now, sleep_until
from .read_checks import digest_of
from .readers import prints
from .run import await_seals, collect, together
from .servers import Servers

SECONDS = 600  # Of the experiments that the restore ends.
LONG_LEASE = HALTED._replace(lease_s=120)  # So that a cut-off node holds a grant across the restore.
# It soon has thousands of seals, so that `results` works from summaries.
WIDE = Experiment("wide", 1, 4, 600, tuple(f"w{i:02}" for i in range(100)))


class Loss:
    def __init__(self, folder: Path, seed: int, count: int) -> None:
        self.folder, self.seed, self.random = folder, seed, random.Random(seed)
        self.diary, self.servers = Diary(folder), Servers(folder, count)
        self.stop = threading.Event()

    def run(self) -> None:
        servers, nodes = self.servers, None
        try:
            servers.boot()
            self.start = start = (now() // SECOND + 6) * SECOND
            texts = [e.toml(start, SECONDS, self.seed) for e in (HASTY, LONG_LEASE, WIDE)]
            texts[2] = texts[2].replace('"1s"', '"500ms"').replace('"300ms"', '"50ms"')
            together(self.diary, *(partial(servers.ask, "create", "-", stdin=text) for text in texts))
            nodes = Nodes(self.folder, servers.config_path, self.seed, 400, start, start + SECONDS * SECOND)
            for cluster in CLUSTERS:
                nodes.start(cluster, skew_us=self.random.choice([0, 3600 * SECOND]))
                nodes.start(cluster, cache=True)
            together(self.diary, self.feed_wide, partial(self.story, nodes))
        finally:
            if nodes:
                nodes.kill_all()
            servers.down()

    def feed_wide(self) -> None:
        config, spool = str(self.servers.config_path), str(self.folder / "spool-wide")
        Path(spool).mkdir()
        nodes = [switchback.connect(cluster=c, config=config, spool_dir=spool) for c in WIDE.clusters]
        while not self.stop.wait(0.1):
            for node in nodes:
                node.begin().record(value=random.random(), id=0)
        with ThreadPoolExecutor(len(nodes)) as pool:
            pool.map(lambda node: node.close(), nodes)

    def story(self, nodes: Nodes) -> None:
        servers, diary, old = self.servers, self.diary, (HASTY.name, HALTED.name, WIDE.name)
        try:
            while len(servers.ask("blocks", WIDE.name, "--cluster", WIDE.clusters[-1])) < 46:
                time.sleep(2)
            shown = {name: set(prints(servers.ask("blocks", name))) for name in old}
            together(diary, partial(servers.ask, "backup", str(self.folder / "archive")), self.kill_one)
            servers.ask("edit", "-", stdin=HASTY.toml(self.start, SECONDS, self.seed, 1))
            time.sleep(9)  # The edit takes effect, in a history that will be lost.
            self.wide_results()
            lost = {name: servers.ask("blocks", name) for name in old}
            schedules = {name: servers.ask("schedule", name) for name in old[:2]}
            with cut_off(HOSTS[cut := self.random.choice(CLUSTERS)]):
                since = now()
                time.sleep(1.5)
                servers.down()
                down = now()
                (servers.folder / "data").rename(self.folder / "lost-data")
                servers.up(await_restore=True)  # Or `restore` would start them, and not on their hosts.
                servers.ask("restore", str(self.folder / "archive"), str(servers.folder), tries=1)
                restored = now()
                seals = {name: servers.ask("blocks", name) for name in old}
                ended = servers.ask("schedule", HASTY.name)["loss"]["restored_us"]
                rival = LONG_LEASE.toml(now() + 9 * SECOND, 60, 1).replace('"halted"', '"rival"')
                code = servers.run("create", "-", stdin=rival).returncode
                diary.expect("backups", "a setting that a cut-off node may still drive", code, 1)
                time.sleep(2)
            diary.note("loss", cut=cut, since=since, down=down, restored=restored, healed=now(), ended=ended)
            start = now() + 6 * SECOND
            servers.ask("create", "-", stdin=PATIENT.toml(start, 20, self.seed))
            sleep_until(start + 2 * SECOND)
            self.saved_results(seals[WIDE.name])
            sleep_until(start + 21 * SECOND)
        finally:
            self.stop.set()
            (self.folder / "stop").touch()
        nodes.wait()
        await_seals(servers)
        for name in old:
            compare_seals(diary, name, last := servers.ask("blocks", name), lost[name], shown[name])
            diary.expect("backups", f"{name}: nothing is sealed or late since", last == seals[name], True)
        jobs = [partial(collect, servers, diary, self.folder, n, schedule=s) for n, s in schedules.items()]
        together(diary, *jobs, partial(collect, servers, diary, self.folder, PATIENT.name))

    def kill_one(self) -> None:
        time.sleep(self.random.uniform(0.3, 1.5))
        since, name = now(), self.random.choice(self.servers.names)
        self.servers.kill(name)
        time.sleep(1)
        self.servers.up()
        self.diary.note("fault", what="kill", since=since, servers=[name])

    def wide_results(self) -> list[Any]:
        return [self.servers.await_index(n, f"experiments/{WIDE.name}/results") for n in self.servers.names]

    def saved_results(self, seals: list[Event]) -> None:
        """The answer after a restore is made from the seals. Those after each restart, from summaries."""
        truth = self.wide_results()[0]
        used, expect = truth["seals"], partial(self.diary.expect, "saved_results")
        expect("the seals that results used", [used["count"], used["digest"]], digest_of(seals, used))
        expect("results have an effect", truth["effect"] is None, False)
        names = self.servers.names
        for kind in ("sound", "damaged", "empty") if len(names) > 1 else ("sound", "sound"):
            time.sleep(6)  # For repair, and for summaries to be stored.
            since = now()
            self.servers.kill(*names)
            segments = self.servers.data(names[self.seed % len(names)]) / "server" / "segments"
            if kind == "damaged":
                disks.corrupt(segments, self.random, lambda last: range(0, last, 4096))
            elif kind == "empty":
                disks.replace(segments)
            self.servers.up()
            self.diary.note("fault", what="kill", since=since, servers=names)
            expect(
                f"servers that differ, with one {kind} disk", sum(r != truth for r in self.wide_results()), 0
            )
            expect(f"blocks, with one {kind} disk", self.servers.ask("blocks", WIDE.name) == seals, True)
