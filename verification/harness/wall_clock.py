"""A wall clock that can be stepped under running programs. etcd ignores it, having no C library."""

import struct
import subprocess
from pathlib import Path


class WallClock:
    def __init__(self, file: Path) -> None:
        self._file, library = file, file.with_name("wall_clock.so")
        file.write_bytes(bytes(8))
        if not library.exists():
            source = Path(__file__).with_suffix(".c")
            subprocess.run(["cc", "-shared", "-fPIC", "-O2", "-o", library, source, "-ldl"], check=True)
        self.environment = {"LD_PRELOAD": str(library), "WALL_CLOCK_OFFSET": str(file)}
        """For the programs that are to have this clock."""

    def set(self, ahead_s: int) -> None:
        with self._file.open("r+b") as file:
            file.write(struct.pack("q", ahead_s))
