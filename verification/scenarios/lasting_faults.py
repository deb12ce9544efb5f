"""Machines that fail in part, and stay so: a bad link, a closed firewall, a slow disk.

Each fault outlasts the time after which a launcher takes a member for dead.
"""

from switchback.deploy.etcd.lookout import LOOK_EVERY_S
from switchback.deploy.etcd.placeholder_members import DEAD_AFTER_S
from verification.harness import etcd, network
from verification.harness.network import others
from verification.scenarios.findings import none_of
from verification.scenarios.server_faults import RESUME_S, endure, recover, start, victim
from verification.scenarios.stage import Stage

OUTLAST_S = DEAD_AFTER_S + 4 * LOOK_EVERY_S
SLOW_SYNC_MS = 700
"""Too quick for etcd to choose another leader by itself."""


def bad_link(stage: Stage) -> None:
    """etcd's leader loses one link, and later dies. Then a follower with such a link is stopped."""
    start(stage)
    servers = stage.servers
    name = victim(stage)
    ids = _member_ids(stage, others(name))
    stage.phase("etcd's leader loses one link", limit_s=RESUME_S)
    with network.dropping(network.between([name], others(name)[:1])):
        stage.sleep(OUTLAST_S)
        stage.wait("the server that reaches both leads etcd", lambda: servers.leads_etcd(others(name)[1]))
        stage.phase("the machine with the bad link dies", limit_s=RESUME_S)
        servers.kill(name)
        endure(stage)
    servers.start(name)
    recover(stage, "the bad link and the kill")
    replaced = _member_ids(stage, others(name)) - ids

    stopped, healthy = others(victim(stage))
    ids = _member_ids(stage, [healthy])
    stage.phase("a follower loses its link to the other, and is stopped", limit_s=RESUME_S)
    with network.dropping(network.between([stopped], [healthy])):
        stage.sleep(2 * LOOK_EVERY_S)
        servers.stop(stopped)
        endure(stage)
    servers.start(stopped)
    recover(stage, "the bad link and the stop")
    replaced |= _member_ids(stage, [healthy]) - ids
    stage.findings.append(none_of("healthy etcd members that were replaced", sorted(replaced)))
    stage.finish()


def slow_disk(stage: Stage) -> None:
    """Every sync of etcd's leader takes 0.7 s."""
    servers = stage.servers
    servers.use_disks_that_can_slow()
    start(stage)
    name = victim(stage)
    stage.phase("the disk of etcd's leader is slow")
    with servers.slow_disks(SLOW_SYNC_MS, name):
        stage.wait("another server leads etcd", lambda: any(map(servers.leads_etcd, others(name))))
        endure(stage)
    recover(stage, "the slow disk")
    stage.finish()


def _member_ids(stage: Stage, names: list[str]) -> set[str]:
    return {f"{name} as {etcd.member_id(stage.servers, name)}" for name in names}
