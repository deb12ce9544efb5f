"""Find etcd, and build its command line."""

import math
import os
import re
import shutil
import subprocess
import sys
from collections.abc import Mapping
from pathlib import Path
from typing import NamedTuple

from switchback.deploy.bundle import Bundle
from switchback.deploy.processes import etcd_mark
from switchback.errors import InputError
from switchback.wire.addresses import address_of

ETCD_VARIABLE = "SWITCHBACK_ETCD"
HEARTBEAT_MS = 200
ELECTION_MS = 1000
QUOTA_BYTES = 2 << 30
LEAST_PATCH = {(3, 4): 22, (3, 5): 6, (3, 6): 0, (3, 7): 0}
"""The least that etcd's makers advise for production. A newer series may change the log that `wal` reads."""
SUPPORTED = "etcd 3.4 from 3.4.22, or 3.5 from 3.5.6"
"""Those that have been run. The later ones in `LEAST_PATCH` have only been read."""
_GO_RUNTIME = {"GOMAXPROCS": "1", "GOMEMLIMIT": "1GiB"}
"""A few dozen transactions a second need one thread. With more, etcd spends its time waking them."""
_OF_FIVE_MEMBERS = {"GOMAXPROCS": "4"}
"""With 27 servers, a member used a whole core for ten seconds at a time after a fault."""
TIMER_SLACK_NS = 40_000_000
"""Go's monitor thread naps for 20 µs at a time while anything runs. This lets Linux lengthen its naps, and
fire etcd's many timers together. It is a fifth of a heartbeat, and no message waits for a timer."""


class Etcd(NamedTuple):
    path: str
    version: tuple[int, int]

    def misfit(self, cluster: tuple[int, int]) -> str | None:
        """Why it cannot be a member of a cluster of that version, or None if it can."""
        major, minor = cluster
        if self.version in (cluster, (major, minor + 1)):
            return None
        return (
            f"{self.path} is etcd {self.version[0]}.{self.version[1]}, but this install's etcd cluster runs "
            f"{major}.{minor}. Name etcd {major}.{minor} or {major}.{minor + 1} in {ETCD_VARIABLE}, or put "
            "it on PATH. This member's data is untouched"
        )

    def command(
        self, bundle: Bundle, data_dir: Path, bind: str, peers: Mapping[str, str], token: str
    ) -> list[str]:
        """Only a member with no log reads `peers` (comma-separated URLs by name). With a token, it founds."""
        me = bundle.machine().server
        experimental = "experimental-" if self.version < (3, 6) else ""
        certificate = key = bundle.identity_file
        flags = {
            "name": me.name,
            "data-dir": data_dir,
            "listen-client-urls": f"https://{address_of(bind, me.port + 3)}",
            "listen-peer-urls": f"https://{address_of(bind, me.port + 4)}",
            "advertise-client-urls": me.etcd_url,
            "initial-advertise-peer-urls": peers.get(me.name, me.etcd_peer_url),
            "initial-cluster": ",".join(f"{name}={url}" for name in peers for url in peers[name].split(",")),
            "initial-cluster-state": "new" if token else "existing",
            "initial-cluster-token": token,
            "trusted-ca-file": bundle.admitted_file,  # It overrides the one in `etcd_mark`.
            "client-cert-auth": "true",
            "cert-file": certificate,
            "key-file": key,
            "peer-client-cert-auth": "true",
            "peer-trusted-ca-file": bundle.admitted_file,
            "peer-cert-file": certificate,
            "peer-key-file": key,
            # Only servers hold certificates, and their calls may leave from any of their addresses.
            f"{experimental}peer-skip-client-san-verification": "true",
            "heartbeat-interval": HEARTBEAT_MS,
            "election-timeout": ELECTION_MS,
            "pre-vote": "true",
            # The guard proves a quorum itself. etcd's check would refuse a learner while any member is down.
            "strict-reconfig-check": "false",
            "backend-batch-interval": "1s",  # Of the database file. The log is synced before every answer.
            "quota-backend-bytes": QUOTA_BYTES,
            "auto-compaction-mode": "periodic",
            "auto-compaction-retention": "1m",
            "snapshot-count": 1000,  # It keeps this many entries in memory, beside 5,000 for laggards.
            "max-wals": 2,
            "logger": "zap",
            "log-level": "error",
        }
        return [self.path, etcd_mark(bundle), *(f"--{flag}={value}" for flag, value in flags.items())]


def find_etcd() -> Etcd:
    search = os.pathsep.join([*os.get_exec_path(), str(Path(sys.executable).parent)])
    name = os.environ.get(ETCD_VARIABLE) or "etcd"
    if not (path := shutil.which(name, path=search)):
        raise InputError(
            f"Three or more servers need etcd, and {name!r} was not found. Install {SUPPORTED} "
            f"(Debian's package is etcd-server), and put it on PATH or name it in {ETCD_VARIABLE}."
        )
    answer = subprocess.run([path, "--version"], capture_output=True, text=True, env=environment())
    if not (match := re.search(r"etcd Version: ((\d+)\.(\d+)\.(\d+))", answer.stdout)):
        raise InputError(f"{path} is not etcd. Name {SUPPORTED}, in {ETCD_VARIABLE}.")
    if int(match[4]) < LEAST_PATCH.get(version := (int(match[2]), int(match[3])), math.inf):
        raise InputError(
            f"{path} is etcd {match[1]}, which is not known to keep data safe here. "
            f"Name {SUPPORTED}, in {ETCD_VARIABLE}."
        )
    return Etcd(os.path.abspath(path), version)


def environment(members: int = 1) -> dict[str, str]:
    """Ours, without what would override etcd's flags or send its calls through a proxy."""
    runtime = _GO_RUNTIME | (_OF_FIVE_MEMBERS if members >= 5 else {})
    kept = runtime | {
        name: value
        for name, value in os.environ.items()
        if not name.startswith("ETCD_") and not name.lower().endswith("_proxy")
    }
    return kept | {"ETCD_UNSUPPORTED_ARCH": "arm64"} if os.uname().machine == "aarch64" else kept
