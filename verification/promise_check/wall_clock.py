"""A wall clock for one server, which can be stepped while it runs. Its etcd member keeps the true time."""

import struct
import subprocess
from pathlib import Path


class WallClock:
    def __init__(self, folder: Path) -> None:
        self.offset, library = folder / "wall-clock-offset", folder / "wall_clock.so"
        self.offset.write_bytes(bytes(8))
        source = Path(__file__).with_suffix(".c")
        subprocess.run(["cc", "-shared", "-fPIC", "-O2", "-o", library, source, "-ldl"], check=True)
        self.prefix = ["env", f"LD_PRELOAD={library}", f"WALL_CLOCK_OFFSET={self.offset}"]

    def set(self, seconds: int) -> None:
        with open(self.offset, "r+b") as file:
            file.write(struct.pack("q", seconds))
