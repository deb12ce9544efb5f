"""`python -m switchback.deploy BUNDLE DATA BIND`: the launcher, as `up` and `server` start it."""

import logging
import os
import sys
from pathlib import Path

import uvloop

from switchback.deploy.bundle import Bundle
from switchback.deploy.launcher import Launcher
from switchback.errors import SwitchbackError
from switchback.service.logs import add_fields, start_logging

if __name__ == "__main__":
    start_logging("launcher")
    os.umask(0o077)
    bundle, data, bind = sys.argv[1:]
    try:
        add_fields(server=Bundle(Path(bundle)).machine().server.name)
        uvloop.run(Launcher(Bundle(Path(bundle)), Path(data), bind).run())
    except (SwitchbackError, OSError) as error:
        logging.getLogger("switchback").critical("%s", error)
        sys.exit(1)
