"""Time and memory of `restore` and `backup`, by the number of commits and links of reports.

python -m benchmarks.backup_growth --commits 1600000 --links 160000

Weeks of commits are written straight into a backup's folder. The commands then run on a real server.
"""

import argparse
import os
import random
import subprocess
import tempfile
import time
from pathlib import Path

import msgspec

from benchmarks.backup import run
from benchmarks.main_job import COMMAND
from switchback.api.backup import Snapshot
from switchback.backup.folder import BackupFolder
from switchback.backup.manifest import Contents
from switchback.ledger.ledger import Ledger
from switchback.ledger.records import Step
from switchback.ledger.seal import LateNote, Report
from switchback.log.chain import Head, LogWriter
from switchback.segments import pack as packs
from switchback.segments.store import Ref, SegmentKind


class Packer:
    def __init__(self, folder: BackupFolder, kind: SegmentKind, pack_bytes: int) -> None:
        self._folder, self._kind, self._pack_bytes = folder, kind, pack_bytes
        self._name, self._frames = packs.new_name(kind, random.Random()), bytearray()

    def put(self, segments: list[bytes]) -> list[Ref]:
        if len(self._frames) > self._pack_bytes:
            self.flush()
        frames, refs = packs.encode(self._name, len(self._frames), segments)
        self._frames += frames
        return refs

    def flush(self) -> None:
        if self._frames:
            self._folder.write(self._name, [(0, bytes(self._frames))])
        self._name, self._frames = packs.new_name(self._kind, random.Random()), bytearray()


def fill(folder: BackupFolder, options: argparse.Namespace) -> None:
    raw, kept = Packer(folder, "raw", options.pack_bytes), Packer(folder, "kept", options.pack_bytes)
    at_us = time.time_ns() // 1000
    logs = [LogWriter(f"cache-{number}", Head(), 0) for number in range(options.clusters)]
    for number in range(options.commits):
        log = random.choice(logs)
        reports: list[Report] = [LateNote(log.cluster, "e", number, "", "", 1)]
        state = Ledger.empty(log.cluster).checkpoint() if log.wants_checkpoint else None
        draft = log.draft(
            Step(at_us, 0, []), reports * (number % (options.commits // options.links) == 0), state
        )
        log.committed(log.next_head(draft, raw.put(draft.raw), kept.put(draft.kept)), 0, at_us)
    raw.flush()
    kept.flush()
    heads = {log.key: msgspec.msgpack.encode(log.head) for log in logs}
    snapshot = Snapshot(install="", restored_us=0, revision=1, at_us=at_us, entries=heads)
    folder.publish(Contents(snapshot, folder.sizes()), ())


def timed(what: str, *arguments: object) -> None:
    """The peak is read from /proc, since `ru_maxrss` begins at the parent's."""
    began_s, peak_kb = time.monotonic(), 0
    with subprocess.Popen([*COMMAND, *map(str, arguments)], stdout=subprocess.DEVNULL) as command:
        while command.poll() is None:
            lines = Path(f"/proc/{command.pid}/status").read_text().splitlines()
            peak_kb = max([peak_kb, *(int(line.split()[1]) for line in lines if line.startswith("VmHWM"))])
            time.sleep(0.05)
    assert command.returncode == 0
    print(f"{what}: {time.monotonic() - began_s:.1f} s, {peak_kb >> 10} MB", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--commits", type=int, default=160_000)
    parser.add_argument("--links", type=int, default=16_000)
    parser.add_argument("--clusters", type=int, default=40)
    parser.add_argument(
        "--pack-bytes", type=int, default=32 << 20, help="0 makes each write a pack, as on S3"
    )
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        made, copied, install = (
            BackupFolder(Path(name, "made")),
            BackupFolder(Path(name, "copied")),
            Path(name, "sb"),
        )
        with made.locked(write=True):
            fill(made, options)
        os.environ["SWITCHBACK_CONFIG"] = str(install / "client.toml")
        try:
            timed("restore", "restore", made.path, install)
            timed("first backup", "backup", copied.path)
            timed("repeat", "backup", copied.path)
            assert all(
                made.read(pack, 0, size) == copied.read(pack, 0, size) for pack, size in made.sizes().items()
            )
        finally:
            run("down", install)


if __name__ == "__main__":
    main()
