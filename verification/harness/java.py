"""Building this repository's Java programs."""

import subprocess
from pathlib import Path

from verification.harness.go import ROOT

SMALL_JVM = "-XX:+UseSerialGC", "-Xmx512m", "-XX:-UsePerfData"
"""For many on one machine."""


def _tool(name: str) -> Path:
    if not (path := ROOT / ".tools" / name).exists():
        raise RuntimeError("Java is not installed. Run `make java newest-java`.")
    return path.resolve()


def build_java(sources: str, folder: Path) -> Path:
    """Compile the client and that folder of the repository. Returns the class path, which is in `folder`."""
    files = [*ROOT.glob("clients/java/src/main/java/switchback/*.java"), *(ROOT / sources).rglob("*.java")]
    subprocess.run([_tool("javac"), "-encoding", "UTF-8", "-d", folder / "classes", *files], check=True)
    return folder / "classes"


def java_command(classes: Path, *arguments: str, virtual: bool = False) -> list[str]:
    """It runs on Java 17, or else with virtual threads on the newest Java."""
    java = [_tool("java"), "-Dvirtual=true"] if virtual else [_tool("javac").with_name("java")]
    return [*map(str, java), "-cp", str(classes), *arguments]
