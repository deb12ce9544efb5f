"""A pod may have only an IPv6 address, or only an IPv4 one."""

import subprocess
import sys

BOTH = """
import socket
from switchback.service.sockets import bind

with bind("::", 0) as listener:
    for host in ["127.0.0.1"] + ["::1"] * socket.has_dualstack_ipv6():
        socket.create_connection((host, listener.getsockname()[1]), 30).close()
"""


def test_the_wildcard_takes_callers_of_both_versions():
    """In a network of its own, so that nothing listens beyond loopback."""
    script = 'ip link set lo up && exec "$0" -c "$1"'
    subprocess.run(
        ["unshare", "--map-root-user", "--net", "sh", "-c", script, sys.executable, BOTH], check=True
    )
