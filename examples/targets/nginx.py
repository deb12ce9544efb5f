#!/usr/bin/env python3
"""nginx.py apply|read INCLUDED_FILE PID_FILE URL: nginx's `gzip_comp_level`, as `gzip_level`.

For another directive, change the two lines that name this one.
"""

import json
import os
import signal
import sys
from pathlib import Path
from urllib.request import urlopen

action, included, pid_file, url = sys.argv[1:]
master = int(Path(pid_file).read_text())
children = set(Path(f"/proc/{master}/task/{master}/children").read_text().split())
before = Path(f"{included}.workers")

if action == "apply":
    level = int(json.load(sys.stdin)["gzip_level"])
    before.write_text(" ".join(children))
    (new := Path(f"{included}.new")).write_text(
        f"gzip_comp_level {level};\nlocation = /serving {{ return 200 '{{\"gzip_level\": {level}}}'; }}\n"
    )
    new.replace(included)
    os.kill(master, signal.SIGHUP)
else:
    # Workers from before the reload serve their open connections with the old value.
    old = children & set(before.read_text().split()) if before.exists() else set()
    print(json.dumps({**json.load(urlopen(url, timeout=2)), "converging": bool(old), "instance": master}))
