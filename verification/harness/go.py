"""Building this repository's Go programs."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]


def go_program() -> str:
    found = shutil.which("go", path=f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}")
    if not found:
        raise RuntimeError("Go is not installed. Run `make go`.")
    return found


def build_go(package: str, folder: Path) -> Path:
    """`package` is a path in the repository. Returns the program, which is put in `folder`."""
    program = folder / Path(package).name
    command = [go_program(), "build", "-buildvcs=false", "-o", str(program)]
    subprocess.run(command, cwd=ROOT / package, env=os.environ | {"CGO_ENABLED": "0"}, check=True)
    return program
