#!/usr/bin/env python3
"""pgbouncer.py apply|read DATABASE INCLUDED_FILE: PgBouncer's `default_pool_size`, as `pool_size`.

psql finds the console by PGHOST, PGPORT, PGUSER and ~/.pgpass.
"""

import csv
import json
import subprocess
import sys
from pathlib import Path


def console(command: str) -> list[dict[str, str]]:
    printed = subprocess.check_output(["psql", "-Xq", "--csv", "-c", command, "pgbouncer"], text=True)
    return list(csv.DictReader(printed.splitlines()))


if sys.argv[1] == "apply":
    # Anybody's RELOAD would undo a SET.
    size = int(json.load(sys.stdin)["pool_size"])
    (new := Path(f"{sys.argv[3]}.new")).write_text(f"default_pool_size = {size}\n")
    new.replace(sys.argv[3])
    console("RELOAD")
else:
    (database,) = (each for each in console("SHOW DATABASES") if each["name"] == sys.argv[2])
    size = int(database["pool_size"])
    pools = (each for each in console("SHOW POOLS") if each["database"] == sys.argv[2])
    # A smaller pool keeps its old connections for a while.
    held = [sum(int(pool[f"sv_{state}"]) for state in ("active", "idle", "used", "tested")) for pool in pools]
    print(json.dumps({"pool_size": size, "converging": max(held, default=0) > size}))
