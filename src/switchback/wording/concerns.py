"""What needs someone's attention: the cause, and the command that mends it."""

import re
import shlex
from collections.abc import Iterable, Iterator, Sequence

from switchback.analysis.report import FIX_RECORDING, Verdict
from switchback.api.blocks import Node, WaitingBlock
from switchback.api.status import Concern, Phase, ServerStatus
from switchback.clock import SECOND_US
from switchback.schedule.views import Summary
from switchback.segments.layout import Layout
from switchback.wording.format import NAMED, count, listed, size, span
from switchback.wording.states import LIVE, is_dead, server_state, suspensions, ways_out

ALL_WELL = "Nothing needs attention."
LABELS = {
    "wait": "Stuck",
    "nodes": "No nodes",
    "blind": "Misconfigured",
    "denied": "Nodes refused",
    "exclusions": "Losing blocks",
}
"""For a list of experiments, by kind."""
_CATCHING_UP_US = 3 * SECOND_US
"""A node that delivers a backlog is heard more often."""
_STOPPED = (
    "Too few are left to acknowledge or seal anything. Nodes spool their measurements, and run control "
    "when their lease ends."
)


def sentence(concern: Concern) -> str:
    return f"{concern.text} Run `{concern.command}`." if concern.command else concern.text


def is_exposure(concern: Concern) -> bool:
    """Something may be on treatment that should not be. Nothing else is as urgent."""
    return concern.kind == "cache" and concern.urgent and " ON TREATMENT" in concern.text


def worst_first(concerns: Iterable[Concern]) -> list[Concern]:
    return sorted(concerns, key=lambda concern: (not is_exposure(concern), not concern.urgent))


def label_of(concern: Concern) -> str | None:
    return "May be on treatment" if is_exposure(concern) else LABELS.get(concern.kind)


def labelled(concern: Concern) -> str:
    return f"{'Urgent' if concern.urgent else 'Notice'}: {sentence(concern)}"


def of_busy(servers: Sequence[ServerStatus]) -> Iterator[Concern]:
    if busy := [server.name for server in servers if server_state(server) == "busy"]:
        yield Concern(
            "server", f"{_servers(busy)} alive, but did not answer in time, so this may not be all."
        )


def of_servers(servers: Sequence[ServerStatus]) -> Iterator[Concern]:
    down = [server for server in servers if server_state(server) == "down"]
    on_disks = not any(server.storage and server.storage.bucket for server in servers)
    layout = Layout({server.name: server.zone for server in servers if on_disks}, 1)
    stopped = not layout.is_safe([server.name for server in servers if server.works])
    if down:
        yield _of_down(down, stopped)
    if waiting := [server.name for server in servers if server.waits_for_quorum]:
        text = f"{_servers(waiting)} started, and can only take halts until etcd has a quorum."
        yield Concern("server", text, urgent=not down)
    yield from of_busy(servers)
    if without_etcd := [server for server in servers if server.up and server.etcd_problem]:
        yield from _of_etcd(without_etcd, stopped, others_down=bool(down or waiting))
    for server in servers:
        if server.up and server.problem and not (stopped and (down or waiting or without_etcd)):
            yield Concern("server", f"The server {server.name} cannot work: {server.problem}.", urgent=True)
        if not (storage := server.storage) or (stopped and down):
            continue
        if storage.failure:
            yield Concern("server", f"The server {server.name} cannot store: {storage.failure}", urgent=True)
    lost_bytes = max((s.storage.lost_bytes or 0 for s in servers if s.storage), default=0)
    if lost_bytes and not (stopped and down):
        text = f"The logs name {size(lost_bytes)} with no good copy on a server that answers."
        advice = (
            "Bring back those that are down."
            if down
            else "`switchback audit NAME` names the blocks, and `switchback give-up` goes on without it."
        )
        yield Concern("server", f"{text} {advice}", urgent=True)
    if not down and (short := max((s.storage.short_packs or 0 for s in servers if s.storage), default=0)):
        yield Concern("server", f"Repair is under way for at least {count(short, 'pack')}.")


def _servers(names: Sequence[str]) -> str:
    return f"The servers {listed(names)} are" if names[1:] else f"The server {names[0]} is"


def _of_down(down: Sequence[ServerStatus], stopped: bool) -> Concern:
    why = "" if down[1:] else f": {down[0].problem}"
    effect = _STOPPED if stopped else "The others carry on, with less to spare."
    command = _restart(down[0])
    step = "" if command else " Start `switchback server` again on each machine that is down."
    return Concern("server", f"{_servers([s.name for s in down])} down{why}. {effect}{step}", command, True)


def _of_etcd(servers: Sequence[ServerStatus], stopped: bool, others_down: bool) -> Iterator[Concern]:
    if stopped and others_down:
        return  # No member has a leader while too many are down.
    effect = _STOPPED if stopped else "The install works, but it has one server less to spare."
    for problem in sorted({server.etcd_problem for server in servers}):
        names = listed(server.name for server in servers if server.etcd_problem == problem)
        text = f"etcd on {names} does not vote: {problem}. {effect} If this lasts, restart that server."
        yield Concern("server", text, urgent=True)


def of_wait(block: WaitingBlock, experiments: Sequence[str], now_us: int) -> Concern:
    """`block` is the oldest that waits in its cluster, for each of `experiments`."""
    waited = f"Block {block.block:,} of {block.cluster} has waited {span(max(now_us - block.end_us, 0))}"
    holds_up = f"That holds up {listed(experiments)}"
    if not block.waiting_for:
        text = f"{waited} for its seal, though for no node. {holds_up}. The servers' logs have the cause."
        return Concern("wait", text, "", True, list(experiments))
    first = block.waiting_for[0]
    more = f", and for {count(block.awaited - 1, 'more node')}" if block.awaited > 1 else ""
    if command := mark_command(block.cluster, block.waiting_for, block.awaited):
        text = (
            f"{waited} for {first.node}, which has been silent for {span(first.silent_us)}{more}. "
            f"{holds_up} until {'they report' if more else 'it reports'} or `missing_after` runs out. "
            "Restart what has died. Mark a node missing only if it will not come back, since what it sends "
            "afterwards is late."
        )
    else:
        heard = first.silent_us < _CATCHING_UP_US
        state = "is catching up" if heard else f"was last heard {span(first.silent_us)} ago"
        if first.role == "source":  # It is the agent that is heard.
            state = "has had no later reading reported by its agent"
        text = f"{waited} for {first.node}, which {state}{more}. {holds_up}."
    return Concern("wait", text, command or f"switchback nodes {block.cluster}", True, list(experiments))


def mark_command(cluster: str, nodes: Sequence[Node], among: int) -> str:
    """For those that are dead, of `among` nodes of which these are the longest silent. Empty if none is."""
    if not (dead := [node for node in nodes if is_dead(node)]):
        return ""
    many = len(dead) > NAMED or len(dead) == len(nodes) < among
    many &= not any(node.connected for node in dead)  # `--silent` leaves those out.
    return shlex.join(["switchback", "mark", cluster, *(["--silent"] if many else map(_target, dead))])


def _target(node: Node) -> str:
    plain = node.node.isprintable() and not re.search(r"\A-|`|\A\Z", node.node)
    return node.node if plain else node.stream


def of_verdict(summary: Summary, phase: Phase, verdict: Verdict | None, headline: str) -> Concern | None:
    """For an experiment that has begun, and did not end long ago. `verdict` is None if it is not known."""
    name, look = summary.name, f"switchback results {summary.name}"
    if summary.halted_itself:
        return Concern("verdict", f"{name} halted itself: {summary.halted_itself}.", look, True, [name])
    if phase in ("halted", "restored", "taken_back"):
        return None
    if phase in LIVE and verdict in ("worse", "harmful"):
        state = "is still running" if phase == "running" else f"is {phase}, but may resume"
        return Concern("verdict", f"{name} {state}. {headline}", f"switchback halt {name}", True, [name])
    ways = "".join(f" {way.text} `{way.command}`." for way in ways_out(name, phase, verdict))
    if summary.suspended:
        return Concern("verdict", f"{name} is suspended. {suspensions(summary)}{ways}", "", True, [name])
    running = phase in LIVE
    if verdict is None:
        return Concern("verdict", f"The verdict of {name} is still being worked out.", experiments=[name])
    if verdict == "withheld" or headline.startswith(FIX_RECORDING):
        state = "is running, but cannot give a verdict" if running else "has ended with no verdict"
        return Concern("verdict", f"{name} {state}. {headline}{ways}", look, running, [name])
    return None


def _restart(server: ServerStatus) -> str:
    """Only for an install that `up` made, whose servers are all on one machine."""
    folder = re.fullmatch(rf"(.+)/data/{re.escape(server.name)}(?:/server)?", server.dir)
    local = not server.api or "//127.0.0.1:" in server.api
    return shlex.join(["switchback", "up", folder[1]]) if folder and local else ""
