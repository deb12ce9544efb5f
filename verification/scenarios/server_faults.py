"""Servers that die, pause, are cut off or lose the time, one fault after another under one load.

The victim is always the owner of the busiest cluster, etcd's leader and the assigner. A fault lasts until
answers have resumed and a block has sealed everywhere in spite of it.
"""

from collections.abc import Callable

from switchback.clock import SECOND_US
from verification.harness import network
from verification.harness.network import NODES, SERVERS, others
from verification.scenarios.clock import steady_us
from verification.scenarios.findings import Finding, seconds
from verification.scenarios.stage import Stage

RESUME_S = 5
STEP_S = 3600

_CUTS: dict[str, Callable[[str], list[str]]] = {
    "is cut off from everything": lambda s: network.between([s], [*others(s), NODES]),
    "is cut off from the other servers": lambda s: network.between([s], others(s)),
    "is cut off from one other server": lambda s: network.between([s], others(s)[:1]),
    "is cut off from the nodes": lambda s: network.between([s], [NODES]),
}
_ONE_WAY_CUTS: dict[str, Callable[[str], list[str]]] = {
    "hears the servers, and is not heard": lambda s: network.packets([s], others(s)),
    "is heard by the servers, and hears none": lambda s: network.packets(others(s), [s]),
    "can be called by servers, and cannot call": lambda s: network.calls([s], others(s)),
    "can call servers, and cannot be called": lambda s: network.calls(others(s), [s]),
    "hears the nodes, and is not heard": lambda s: network.packets([s], [NODES]),
}


def start(stage: Stage) -> None:
    """At full size a block is longer than the nodes' interval, so that they speak as in production."""
    stage.begin(stage.size.pick(ci=2, full=20))
    stage.load()
    stage.warm_up()


def victim(stage: Stage) -> str:
    stage.phase("choosing the next victim", measure=False)
    name = stage.wait("the busiest cluster has an owner", stage.servers.worst_to_lose)
    stage.settle()
    return name


def endure(stage: Stage) -> None:
    block = stage.experiment.block_at(steady_us())
    stage.settle()
    stage.wait_sealed(block)


def recover(stage: Stage, fault: str, limit_s: float | None = RESUME_S, since_us: int = 0) -> None:
    """The fault is over. Nobody does anything but wait."""
    healed_us = stage.phase(f"after {fault}", limit_s=limit_s)
    healed_us = since_us or healed_us
    stage.settle()
    stage.wait("every pack has three copies, and every etcd member votes", stage.servers.redundant, 0.5)
    stage.findings.append(seconds(f"after {fault}: full redundancy", (steady_us() - healed_us) / SECOND_US))
    stage.settle()


def crashes(stage: Stage) -> None:
    """A kill, a paused owner that wakes, a stepped clock, and all servers killed at once."""
    start(stage)
    servers = stage.servers

    name = victim(stage)
    stage.phase("a server is killed", limit_s=RESUME_S)
    servers.kill(name)
    endure(stage)
    servers.start(name)
    recover(stage, "the kill")

    name = victim(stage)
    stage.phase("an owner is paused", limit_s=RESUME_S)
    with servers.paused(name):
        endure(stage)
    recover(stage, "the pause")

    stage.phase("each server's clock in turn steps by an hour", limit_s=RESUME_S)
    steps_s = []
    for name, offset_s in zip(SERVERS, (STEP_S, -STEP_S, STEP_S), strict=True):
        servers.set_clock(name, offset_s)
        endure(stage)
        reading = stage.wait("it tells its time", lambda: servers.clocks(name))  # noqa: B023
        steps_s.append(abs(reading.wall_us - steady_us()) / SECOND_US)
        servers.set_clock(name, 0)
        stage.sleep(3)  # Or the keeper could hold two wrong readings at once.
    stage.findings.append(Finding("smallest step that a server saw", min(steps_s), "s", STEP_S - 60))

    stage.phase("all servers are killed, and one's clock goes back an hour", measure=False)
    servers.kill(*SERVERS)
    servers.set_clock(SERVERS[0], -STEP_S)
    stage.sleep(stage.size.pick(ci=3, full=15))
    servers.start(*SERVERS)
    recover(stage, "all were killed", limit_s=None)
    stage.finish()


def partitions(stage: Stage) -> None:
    """A server is cut off from everything, from the servers, from one of them, and from the nodes."""
    _cut(stage, _CUTS)


def one_way(stage: Stage) -> None:
    """Packets, or connections, pass in only one direction."""
    _cut(stage, _ONE_WAY_CUTS)


def _cut(stage: Stage, cuts: dict[str, Callable[[str], list[str]]]) -> None:
    start(stage)
    for text, rules in cuts.items():
        name = victim(stage)
        began_us = stage.phase(f"a server {text}", limit_s=RESUME_S)
        with network.dropping(rules(name)):
            endure(stage)
            stage.sleep_until(began_us + stage.size.pick(ci=0, full=15) * SECOND_US)
        recover(stage, f'"{text}"')
    stage.finish()
