"""Building this repository's Java programs."""

import subprocess
from pathlib import Path

from verification.harness.go import ROOT

SMALL_JVM = "-XX:+UseSerialGC", "-Xmx512m", "-XX:-UsePerfData"
"""For many on one machine."""


def _tool(name: str) -> Path:
    if not (path := ROOT / ".tools" / name).exists():
        raise RuntimeError(f"{name} is not installed. Run `make java newest-java tomcat`.")
    return path.resolve()


def build_java(sources: str, folder: Path, *, servlets: bool = False) -> Path:
    """Compile the client and that folder of the repository. Returns the class path, which is in `folder`."""
    files = [*ROOT.glob("clients/java/src/main/java/switchback/*.java"), *(ROOT / sources).rglob("*.java")]
    path = folder / "classes"
    if servlets:
        files += (ROOT / "clients/java/servlet/src").rglob("*.java")
        path = Path(f"{path}:{_tool('tomcat')}/*")
    subprocess.run(
        [_tool("javac"), "-encoding", "UTF-8", "-cp", path, "-d", folder / "classes", *files], check=True
    )
    return path


def java_command(classes: Path, *arguments: str, virtual: bool = False) -> list[str]:
    """It runs on Java 17, or else with virtual threads on the newest Java."""
    java = [_tool("java"), "-Dvirtual=true"] if virtual else [_tool("javac").with_name("java")]
    return [*map(str, java), "-cp", str(classes), *arguments]
