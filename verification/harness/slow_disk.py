"""A disk whose syncs can be slowed under running programs, etcd included."""

import struct
import subprocess
from pathlib import Path


class SlowDisk:
    def __init__(self, file: Path) -> None:
        self._file, program = file, file.with_name("slow_disk")
        file.write_bytes(bytes(8))
        if not program.exists():
            source = Path(__file__).with_suffix(".c")
            subprocess.run(["cc", "-O2", "-pthread", "-o", program, source], check=True)
        self.prefix = [str(program), str(file)]
        """For the command that is to have this disk."""

    def set(self, sync_ms: int) -> None:
        with self._file.open("r+b") as file:
            file.write(struct.pack("q", sync_ms))
