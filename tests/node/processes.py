import subprocess
import sys
import textwrap
import time

from switchback.cli.client import Client
from switchback.deploy.install import Install
from verification.harness.creating import create_now

PRELUDE = "import os, signal, subprocess, sys, time, switchback\n"


def python(program: str) -> list[str]:
    return [sys.executable, "-c", PRELUDE + textwrap.dedent(program)]


def run(program: str, returncode: int = 0) -> subprocess.CompletedProcess[str]:
    result = subprocess.run(python(program), capture_output=True, text=True, timeout=120)
    assert result.returncode == returncode, result.stderr
    return result


def create_and_await_start(install: Install, template: str, **fields: object) -> int:
    start_s = create_now(template.format(**fields), Client(install.config))
    time.sleep(max(0, start_s - time.time()))
    return start_s
