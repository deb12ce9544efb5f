"""What needs someone's attention: the cause, and the command that mends it."""

import re
import shlex
from collections.abc import Iterator, Sequence

from switchback.api.blocks import Node, WaitingBlock
from switchback.api.status import Concern, ServerStatus
from switchback.wording.format import count, listed, size, span


def sentence(concern: Concern) -> str:
    return f"{concern.text} Run `{concern.command}`." if concern.command else concern.text


def of_servers(servers: Sequence[ServerStatus]) -> Iterator[Concern]:
    down, working = [s for s in servers if not s.up], [s for s in servers if s.up and not s.problem]
    if down:
        names = listed(server.name for server in down)
        text = (
            f"The servers {names} are down."
            if down[1:]
            else f"The server {names} is down: {down[0].problem}."
        )
        text += (
            " The others carry on, with less to spare."
            if working
            else " Too few are left to acknowledge or seal anything. Nodes spool their measurements, and run "
            "control when their lease ends."
        )
        command = _restart(down[0])
        text += "" if command else " Start `switchback server` again on each machine that is down."
        yield Concern("server", text, command, urgent=True)
    for server in servers:
        if server.up and server.problem and (working or not down):
            yield Concern("server", f"The server {server.name} cannot work: {server.problem}.", urgent=True)
        if not (storage := server.storage):
            continue
        if storage.failure:
            yield Concern("server", f"The server {server.name} cannot store: {storage.failure}", urgent=True)
        if storage.lost_bytes:
            text = f"The server {server.name} knows of {size(storage.lost_bytes)} with no good copy."
            yield Concern("server", f"{text} Bring back any server that is down.", urgent=True)
    if not down and (short := max((s.storage.short_packs or 0 for s in servers if s.storage), default=0)):
        yield Concern("server", f"Repair is under way for {count(short, 'pack')} that lack a copy.")


def of_wait(block: WaitingBlock, experiments: Sequence[str], now_us: int) -> Concern:
    """`block` is the oldest that waits in its cluster, and waits for at least one node."""
    first = block.waiting_for[0]
    state = f"has been silent for {span(first.silent_us)}" if not first.connected else "is behind"
    more = f", and for {count(block.awaited - 1, 'more node')}" if block.awaited > 1 else ""
    text = (
        f"Block {block.block:,} of {block.cluster} has waited {span(max(now_us - block.end_us, 0))} for "
        f"{first.node}, which {state}{more}. That holds up {listed(experiments)} until the node reports, "
        "`missing_after` runs out, or you mark it missing."
    )
    return Concern("wait", text, mark_command(block.cluster, first), True, list(experiments))


def mark_command(cluster: str, node: Node) -> str:
    plain = node.node.isprintable() and not re.search(r"\A-|`|\A\Z", node.node)
    return shlex.join(["switchback", "mark", cluster, node.node if plain else node.stream])


def _restart(server: ServerStatus) -> str:
    """Only for an install that `up` made, whose servers are all on one machine."""
    folder = re.fullmatch(rf"(.+)/data/{re.escape(server.name)}(?:/server)?", server.dir)
    local = not server.api or "//127.0.0.1:" in server.api
    return shlex.join(["switchback", "up", folder[1]]) if folder and local else ""
