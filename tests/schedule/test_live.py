"""Commands, real servers on etcd, and the SDK together."""

import json
import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import switchback
from switchback.wire.stamp import Arm, Status
from tests.waiting import until

FILE = """
name = "live"
clusters = ["eu-1", "us-1"]
start = "now"
block = "1s"
duration = "1h"
lease = "5s"
seed = {seed}
primary = "ms"
metrics.ms.better = "lower"
"""


def test_an_edit_a_halt_and_a_revocation_reach_a_node(three_servers, cli, tmp_path):
    file, config = tmp_path / "live.toml", tmp_path / "eu.toml"
    issued = json.loads(
        cli("credentials", "issue", "node", "--cluster", "eu-*", "--out", config, "--json").stdout
    )
    file.write_text(FILE.format(seed=1))
    cli("create", file)

    with ExitStack() as stack:
        node, stranger = (
            switchback.connect(cluster, config=config, spool_dir=tmp_path / "spool")
            for cluster in ("eu-1", "us-1")
        )
        stack.callback(node.close, timeout=0)
        stack.callback(stranger.close, timeout=0)

        def stamp(version, status):
            return next((s for s in node.begin().stamps if (s.version, s.status) == (version, status)), None)

        until(lambda: stamp(1, Status.CONFIRMED))
        assert not stranger.begin().stamps and not stranger.stats().connected
        file.write_text(FILE.format(seed=2))
        change = json.loads(cli("edit", file, "--json").stdout)
        edited = until(lambda: stamp(2, Status.CONFIRMED))
        shown = json.loads(cli("schedule", "live", "--json").stdout)
        assert (
            edited.block >= change["first_block"] and shown["arms"]["eu-1"][edited.block] == "CT"[edited.arm]
        )

        three_servers.send(signal.SIGSTOP, "s1")
        with ThreadPoolExecutor(1) as pool:  # The command can outlast the lease, and so the halted stamps.
            halted = pool.submit(until, lambda: stamp(2, Status.HALTED))
            cli("halt", "live")
            three_servers.send(signal.SIGCONT, "s1")
        assert halted.result().arm is Arm.CONTROL
        assert not stamp(2, Status.CONFIRMED)

        until(lambda: node.stats().connected)
        cli("credentials", "revoke", issued["id"])
        until(lambda: not node.stats().connected and "credential" in (node.stats().problem or ""))
