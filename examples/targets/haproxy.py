#!/usr/bin/env python3
"""haproxy.py apply|read CONFIG MASTER_SOCKET BACKEND: that backend's `balance`, which takes a reload."""

import csv
import json
import re
import socket
import sys
from pathlib import Path

action, config, master, backend = sys.argv[1:]


def ask(command: str) -> str:
    with socket.socket(socket.AF_UNIX) as connection:
        connection.connect(master)
        connection.sendall(f"{command}\n".encode())
        connection.shutdown(socket.SHUT_WR)
        return connection.makefile().read()


if action == "apply":
    balance = json.load(sys.stdin)["balance"]
    if not re.fullmatch(r"[\w()-]+", balance):
        sys.exit(f"{balance!r} is no algorithm")
    line = rf"(^backend {re.escape(backend)}\n(?:[ \t].*\n)*?[ \t]+balance ).*"
    text, found = re.subn(line, rf"\g<1>{balance}", Path(config).read_text(), count=1, flags=re.MULTILINE)
    if not found:
        sys.exit(f"The backend {backend} has no `balance` line")
    (new := Path(f"{config}.new")).write_text(text)
    new.replace(config)
    ask("reload")
else:
    # Old workers serve their open connections by the old rule.
    processes = [line.split() for line in ask("show proc").splitlines() if line[:1].isdigit()]
    (pid,) = (each[0] for each in processes if each[1] == "master")
    rows = csv.DictReader(ask("@1 show stat").removeprefix("# ").splitlines())
    (balance,) = (row["algo"] for row in rows if (row["pxname"], row["svname"]) == (backend, "BACKEND"))
    print(json.dumps({"balance": balance, "converging": len(processes) > 2, "instance": pid}))
