"""Loads what the clients wrote down and what the servers exported."""

from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from numpy.typing import NDArray

from .diary import Diary, Event
from .plan import ARMS, CLUSTERS, IDS_PER_NODE, JOB_FIELDS, ROW_FIELDS, SECOND, STATUSES

Array = NDArray[Any]
Columns = dict[str, Array]
TALLIES = ("included", "washout", "excluded")
REASONS = (*STATUSES, "no_stamp", "wrong_stamp", "late", "unscheduled", "cache_unconfirmed", "lost_block")


@dataclass
class Record:
    events: list[Event]
    nodes: dict[int, Event]
    sent: Columns  # In order of id. Also has `node`, `index` and `cluster`.
    stored: dict[str, Columns]  # By experiment. `sent` is each row's place in `sent`.
    final: dict[str, Event]  # By experiment: `blocks`, `schedule`, `results` and `audit`.
    rosters: dict[tuple[str, str, int], set[str]]
    gone: dict[tuple[str, str, int], set[str]]
    died: dict[tuple[str, str, int], list[Event]]
    jobs: dict[int, Columns] = field(default_factory=dict)  # By the node that started them, then by index.

    def of(self, kind: str) -> list[Event]:
        return [event for event in self.events if event["kind"] == kind]

    def stamp(self, name: str, field: str) -> Array:
        return self.sent[f"{name}.{field}"]

    def setting(self, name: str, key: str) -> int:
        """One that no edit of a run changes."""
        return int(self.final[name]["schedule"]["versions"][0]["experiment"][key])

    def lying(self, nodes: Array) -> Array:
        """Which of these have a monotonic clock that lies."""
        return np.isin(nodes, [number for number, node in self.nodes.items() if node["lying_clock"]])

    def span(self, node: int) -> slice:
        return slice(*np.searchsorted(self.sent["node"], [node, node + 1]))

    def arms(self, name: str, cluster: Array, block: Array) -> Array:
        """As places in ARMS."""
        rows = self.final[name]["schedule"]["arms"]
        table = np.array([[self._arm(name, *each) for each in enumerate(rows[c])] for c in CLUSTERS])
        return np.asarray(table[cluster, np.clip(block, 0, table.shape[1] - 1)])

    def _arm(self, name: str, block: int, letter: str) -> int:
        """In a screen, a digit is a place among that version's candidates, and T is the only one left."""
        version = self.final[name]["schedule"]["versions"][self.versions(name, np.array(block)) - 1]
        screen = version["experiment"].get("screen")
        names = [ARMS[0], *screen["steps"][-1]["running"]] if screen else ARMS[:2]
        return ARMS.index(names[int(letter) if letter.isdigit() else "CT".index(letter)])

    def settings(self, name: str, block: Array, arm: Array) -> Array:
        """Of the setting that has the experiment's name. It is NaN for an arm that the version lacks."""
        experiments = [version["experiment"] for version in self.final[name]["schedule"]["versions"]]
        by_arm = [each | each.get("candidates", {}) for each in experiments]
        table = np.array([[each.get(arm, {}).get(name, np.nan) for arm in ARMS] for each in by_arm])
        return np.asarray(table[self.versions(name, block) - 1, arm])

    def versions(self, name: str, block: Array) -> Array:
        firsts = [version["first_block"] for version in self.final[name]["schedule"]["versions"]]
        return np.searchsorted(firsts, block, side="right")

    def by_version(self, name: str, block: Array, *path: str) -> Array:
        values = [version["experiment"] for version in self.final[name]["schedule"]["versions"]]
        for key in path:
            values = [value[key] for value in values]
        return np.asarray(np.array(values)[self.versions(name, block) - 1])

    def blocks_at(self, name: str, time_us: Array) -> Array:
        schedule = self.final[name]["schedule"]
        return np.asarray((time_us - schedule["start_us"]) // schedule["block_us"], int)

    def guard_start(self, name: str, block: Array) -> Array:
        schedule = self.final[name]["schedule"]
        length = schedule["block_us"]
        return np.asarray(schedule["start_us"] + (block + 1) * length - min(SECOND, length // 20))


def _codes(column: Any, words: Any) -> Array:
    return np.array(pc.index_in(column, pa.array(list(words))).fill_null(-1)).copy()


def _load_sent(folder: Path, nodes: dict[int, Event]) -> Columns:
    parts = [np.fromfile(folder / f"rows-{n}").reshape(-1, len(ROW_FIELDS)) for n in sorted(nodes)]
    table = np.concatenate([part[part[:, 0] > 0] for part in parts])
    sent = {f: table[:, i].astype(np.int32 if "." in f else float) for i, f in enumerate(ROW_FIELDS)}
    sent["node"], sent["index"] = np.divmod(sent["id"].astype(int), IDS_PER_NODE)
    clusters = np.zeros(max(nodes) + 1, int)
    clusters[list(nodes)] = [CLUSTERS.index(node["cluster"]) for node in nodes.values()]
    sent["cluster"] = clusters[sent["node"]]
    return sent


def _load_stored(folder: Path, name: str, sent: Columns, nodes: dict[int, Event]) -> Columns:
    paths = sorted(folder.glob(f"export/raw/{name}@*.parquet"))
    wanted = ["cluster", "block", "time", "tally", "reason", "late", "stream", "metrics"]
    wanted += [f"stamp_{field}" for field in ("version", "block", "arm", "status")]
    table = pa.concat_tables([pq.read_table(path, columns=wanted) for path in paths]).flatten()
    metrics = (column for column in table.column_names if column.startswith("metrics."))
    stored = {column.removeprefix("metrics."): np.array(table[column]).copy() for column in metrics}
    stored |= {
        key: np.array(table[key].fill_null(-1)).copy() for key in ("block", "stamp_version", "stamp_block")
    }
    for key, words in (
        ("cluster", CLUSTERS),
        ("tally", TALLIES),
        ("reason", REASONS),
        ("stamp_arm", ARMS),
        ("stamp_status", STATUSES),
    ):
        stored[key] = _codes(table[key], words)
    stored["node"] = np.array([*nodes, -1])[_codes(table["stream"], (n["stream"] for n in nodes.values()))]
    stored["speaker"] = stored["node"].copy()
    stored["late"] = np.array(table["late"])
    stored["time"] = np.array(table["time"].cast(pa.int64()))
    stored["sent"] = np.minimum(np.searchsorted(sent["id"], stored["id"]), len(sent["id"]) - 1)
    for number, node in nodes.items():
        if node[
            "parent"
        ]:  # A child first runs under its parent's stream. A short-lived one's own is not known.
            streams = [node["parent"], -1] if node["short_lived"] else [node["parent"]]
            stored["node"][(sent["node"][stored["sent"]] == number) & np.isin(stored["node"], streams)] = (
                number
            )
    senders = sent["node"][stored["sent"]]  # A relay's stream does not say which client a row is from.
    relayed = np.isin(senders, [number for number, node in nodes.items() if node.get("relay")])
    stored["node"] = np.where(relayed & (stored["node"] < 0), senders, stored["node"])
    return stored


def load(folder: Path) -> Record:
    events = sorted(Diary(folder).read(), key=lambda event: event["at"])
    nodes = {event["number"]: event for event in events if event["kind"] == "born"}
    final = {event["experiment"]: event for event in events if event["kind"] == "final"}
    sent = _load_sent(folder, nodes)
    seals = [
        seal
        for path in folder.glob("export/sealed/*.parquet")
        for seal in pq.read_table(
            path, columns=["experiment", "cluster", "block", "roster", "gone", "died"]
        ).to_pylist()
    ]
    rosters, gone = (
        {(s["experiment"], s["cluster"], s["block"]): {each["stream"] for each in s[key]} for s in seals}
        for key in ("roster", "gone")
    )
    died = {(s["experiment"], s["cluster"], s["block"]): s["died"] or [] for s in seals}
    stored = {name: _load_stored(folder, name, sent, nodes) for name in final if (folder / "export").exists()}
    tables = {n: np.fromfile(folder / f"jobs-{n}") for n in sorted(nodes) if nodes[n].get("starts")}
    jobs = {
        n: dict(zip(JOB_FIELDS, t.reshape(-1, len(JOB_FIELDS)).T, strict=True)) for n, t in tables.items()
    }
    return Record(events, nodes, sent, stored, final, rosters, gone, died, jobs)
