"""Every server is killed and loses its metadata, twice, under load. Each time `rebuild` makes it anew."""

import shutil
from collections.abc import Callable
from dataclasses import replace
from functools import wraps

from .checks import Findings, recovery
from .plan import CLUSTERS, HALTED, Experiment, now
from .read_checks import judged
from .record import Record
from .stage import Stage


class Rebuild(Stage):
    experiments = (
        Experiment("patient", 20, 60, 1800),
        Experiment("hasty", 2, 8, 60),
        Experiment("halted", 5, 30, 60),
    )
    seconds = 160

    def lanes(self) -> list[Callable[[], object]]:
        for place, cluster in enumerate(CLUSTERS * 2):
            self.nodes.start(cluster, quiet=place < len(CLUSTERS))
        return [self.story, lambda: self.wait_until(self.seconds)]

    def story(self) -> None:
        """Each loss comes as soon as a change has been confirmed."""
        self.wait_until(20, 10)
        since, text = now(), self.experiments[1].toml(self.start, self.seconds, self.seed, 1)
        self.diary.note("edit", since=since, answer=self.servers.ask("edit", "-", stdin=text))
        self.lose_metadata()
        self.wait_until(90, 10)
        since = now()
        self.diary.note("halt", answer=self.servers.halt(HALTED.name), since=since)
        self.lose_metadata()

    def lose_metadata(self) -> None:
        servers = self.servers
        with self.faults.fault("metadata lost", servers=servers.names):
            servers.kill(*servers.names)
            for data in map(servers.data, servers.names):
                for path in [*data.glob("etcd*"), *data.glob("server/metadata.sqlite*")]:
                    shutil.rmtree(path) if path.is_dir() else path.unlink()
                (data / "await-rebuild").touch()
            servers.wait_ready(servers.names, start=True)
            for verb, *options in ("rebuild", "--disks-are-current"), ("wait", "--timeout", "100s"):
                done = servers.run(verb, str(servers.folder), *options)
                self.diary.expect(
                    "rebuilds", f"`{verb}` says {done.stdout + done.stderr}", done.returncode, 0
                )
        self.diary.expect("rebuilds", "it ended under load", now() < self.faults.at(0.95), True)


@wraps(recovery)
def recovery_once_rebuilt(r: Record) -> Findings:
    """Until then the install is empty, so readers are told of no such experiment."""
    spans = [(fault["since"], fault["at"]) for fault in r.of("fault") if fault["what"] == "metadata lost"]
    empty = [e for e in r.of("error") if " with 404 " in e["text"] and any(a < e["at"] < b for a, b in spans)]
    return recovery(replace(r, events=[event for event in r.events if event not in empty]))


def rebuilds(r: Record) -> Findings:
    """3, 4. A rebuilt install goes on with no loss, and keeps a halt that came just before"""
    yield from judged(r, "rebuilds")
    for halt in r.of("halt"):
        if (kept := r.final[HALTED.name]["schedule"]["halted_us"]) != halt["answer"]["halted_us"]:
            yield f"the halt at {halt['answer']['halted_us']} became {kept}"
