#!/usr/bin/env python3
"""memcached.py apply|read HOST PORT: how memcached evicts, as `lru`, which is "segmented" or "flat"."""

import json
import socket
import sys

action, host, port = sys.argv[1:]


def ask(command: str) -> list[list[str]]:
    with socket.create_connection((host, int(port)), timeout=2) as connection:
        connection.sendall(f"{command}\r\nquit\r\n".encode())
        return [line.split() for line in connection.makefile()]


if action == "apply":
    if (mode := json.load(sys.stdin)["lru"]) not in ("segmented", "flat") or ask(f"lru mode {mode}") != [
        ["OK"]
    ]:
        sys.exit(f"memcached did not take the mode {mode!r}")
else:
    stats = {line[1]: line[2] for line in ask("stats") + ask("stats settings") if len(line) > 2}
    mode = "segmented" if stats["lru_segmented"] == "yes" else "flat"
    print(json.dumps({"lru": mode, "converging": False, "instance": stats["pid"]}))
