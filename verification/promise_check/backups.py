"""Compares a restored install with what clients saw of the one that was backed up."""

from pathlib import Path

import pyarrow.parquet as pq

from .canary import Canary
from .diary import Diary, Event
from .plan import EXPERIMENTS
from .readers import among, prints
from .servers import Servers


def compare_seals(diary: Diary, name: str, restored: list[Event], lost: list[Event], shown: set[str]) -> None:
    """`lost` are the old install's last seals, and `shown` those seen before the backup began."""
    ours, theirs = prints(restored), prints(lost)
    changed = [key for key in ours if ours[key] != theirs.get(key)]
    diary.expect("backups", f"{name}: restored seals that differ", changed, [])
    diary.expect(
        "backups", f"{name}: seals from before the backup that are gone", sorted(shown - set(ours)), []
    )


def counted_rows(export: Path, name: str, seals: dict[str, str]) -> list[object]:
    tables = []
    for path in sorted(export.glob(f"raw/{name}@*.parquet")):
        blocks = [int(key.split("/")[1]) for key in seals if path.stem == f"{name}@{key.split('/')[0]}"]
        columns = ["stream", "seq", "row", "block", "time", "tally", "stamp_arm", "metrics.id"]
        wanted = [("block", "<=", max(blocks, default=-1)), ("late", "=", False)]
        table = pq.read_table(path, columns=columns, filters=wanted)
        if table.num_rows:
            tables.append(table.sort_by([(key, "ascending") for key in columns[:3]]))
    return tables


def restore_elsewhere(folder: Path, diary: Diary, count: int) -> None:
    """Restores the last backup of a run into a new install of the other kind."""
    events = diary.read()
    since = max(event["since"] for event in events if event["kind"] == "backup" and event["ok"])
    (home := folder / "restored").mkdir()
    servers = Servers(home, count)
    try:
        servers.ask("restore", str(folder / "archive"), str(servers.folder), "--servers", str(count), tries=1)
        for name in (experiment.name for experiment in EXPERIMENTS):
            ours = [event for event in events if event.get("experiment") == name]
            shown = {key for e in ours if e["kind"] == "blocks" and e["at"] < since for key in e["seals"]}
            lost = next(event["blocks"] for event in ours if event["kind"] == "final")
            compare_seals(diary, name, seals := servers.ask("blocks", name), lost, shown)
            diary.expect("backups", f"{name}: audit", servers.run("audit", name).returncode, 0)
            servers.ask("export", name, str(home / "export"), tries=1)
            before, after = (counted_rows(place / "export", name, prints(seals)) for place in (folder, home))
            diary.expect("backups", f"{name}: the same rows", bool(before) and before == after, True)
        *kept, last = servers.ask("history")
        acts = next(event["entries"] for event in events if event["kind"] == "acts")
        wrong = [act for act in kept if not among(act, acts)]
        wrong += [act for act in acts if not among(act, kept) and act["at_us"] < since - 10**7]
        diary.expect("backups", "the restored history", [wrong, last["action"]], [[], "restore"])
        Canary(servers, diary).sweep_all(is_restored=True)
    finally:
        servers.down()
