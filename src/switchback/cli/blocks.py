"""`blocks`, `nodes` and `mark`: what is sealed, whom the rest waits for, and how to stop waiting."""

from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from copy import copy
from functools import cache
from itertools import chain
from queue import SimpleQueue

import click
import msgspec

from switchback.api.blocks import (
    BlockPage,
    Marked,
    MarkRequest,
    Node,
    SealedBlock,
    Story,
    WaitingBlock,
    Waits,
)
from switchback.cli.client import Client, segment
from switchback.cli.options import BLOCK, clusters_option
from switchback.cli.output import clean, json_option, print_json, print_table, say
from switchback.clock import SECOND_US
from switchback.errors import InputError, NotFoundError
from switchback.schedule.durations import format_duration, format_instant
from switchback.schedule.views import Summary
from switchback.wire.limits import MAX_LABEL_CHARACTERS
from switchback.wording.states import is_dead, node_state, tell

_NAMES_SHOWN = 3
_CLUSTERS_A_CALL, _CALLS_AT_ONCE = 16, 6


def sealed_blocks(
    client: Client,
    name: str,
    clusters: Sequence[str] = (),
    first_block: int = 0,
    end_block: int | None = None,
) -> Iterator[SealedBlock]:
    """In order of cluster and block. It has every block that was sealed before the call."""
    for page in _pages(client, name, clusters, first_block, end_block):
        yield from page.blocks


def all_sealed_blocks(
    client: Client, name: str, clusters: Sequence[str], first_block: int, end_block: int | None
) -> list[SealedBlock]:
    """As `sealed_blocks`. The clusters of a long run are dealt to all the servers, which answer at once."""
    pages = _pages(client, name, clusters, first_block, end_block)
    first = next(pages)
    if first.next is None or len({each.cluster for each in first.blocks}) > _CLUSTERS_A_CALL:
        return [each for page in (first, *pages) for each in page.blocks]
    names = client.get(f"/v1/experiments/{segment(name)}/clusters", type=list[str], cluster=clusters)
    names = [each for each in names if each >= first.blocks[-1].cluster]
    free = SimpleQueue[Client]()
    for _ in range(_CALLS_AT_ONCE):
        free.put(client := copy(client))
        client.turn()

    def fetch(at: int) -> list[SealedBlock]:
        own, some = free.get(), names[at : at + _CLUSTERS_A_CALL]
        try:
            rest = _pages(own, name, some, first_block, end_block, first.next)
            return [each for page in rest for each in page.blocks]
        finally:
            free.put(own)

    with ThreadPoolExecutor(_CALLS_AT_ONCE) as pool:
        return list(chain(first.blocks, *pool.map(fetch, range(0, len(names), _CLUSTERS_A_CALL))))


def _pages(
    client: Client,
    name: str,
    clusters: Sequence[str],
    first_block: int,
    end_block: int | None,
    after: str | None = None,
) -> Iterator[BlockPage]:
    query = {"cluster": list(clusters), "first_block": first_block, "end_block": end_block}
    while True:
        yield (
            page := client.get(
                f"/v1/experiments/{segment(name)}/blocks", type=BlockPage, after=after, **query
            )
        )
        if (after := page.next) is None:
            return


_LOST = {
    "restore": "in a restore",
    "lost_segment": "with a segment that was given up",
    "rollback": "when the servers came back from older disks",
}


@click.command()
@click.argument("name")
@clusters_option
@click.option("--block", type=BLOCK, help="Only this block. With one --cluster, show its whole story.")
@click.option("--from-block", "first_block", type=BLOCK, help="Only this block and later ones.")
@json_option
def blocks(
    name: str, clusters: tuple[str, ...], block: int | None, first_block: int | None, as_json: bool
) -> None:
    """List the sealed blocks of experiment NAME, and those that wait."""
    if block is not None and first_block is not None:
        raise InputError("Give --block or --from-block, not both.")
    client, root = Client(), f"/v1/experiments/{segment(name)}"
    if block is not None and len(clusters) == 1:
        story = client.get(f"{root}/clusters/{segment(clusters[0])}/blocks/{block}", type=Story)
        return print_json(story) if as_json else _print_story(story)
    end_block = None if block is None else block + 1
    sealed = all_sealed_blocks(client, name, clusters, block or first_block or 0, end_block)
    if as_json:
        return print_json(sealed)
    if sealed:
        _print_sealed(sealed)
    else:
        say("No sealed blocks.")
    summary = client.get(root, type=Summary)
    for gap in summary.gaps:
        firsts = sorted(gap.first_blocks.items())
        if spans := [(c, first, gap.end_block - 1) for c, first in firsts if not clusters or c in clusters]:
            say(f"\nLost {_LOST[gap.cause]}:")
            print_table(("CLUSTER", "FROM BLOCK", "TO BLOCK"), spans)
    if loss := summary.loss:
        lost = {c: first for c, first in sorted(loss.first_blocks.items()) if not clusters or c in clusters}
        say(f"\nLost in the restore of {format_instant(loss.restored_us)}:")
        print_table(("CLUSTER", "FROM BLOCK"), lost.items())
    waits = client.get(f"{root}/waiting", type=Waits, cluster=clusters)
    print_waiting(waits.blocks, "Ended, and not sealed yet:")
    if waits.unknown:
        say(f"\nNo working owner answered for {', '.join(waits.unknown)}, so their blocks may be waiting.")


@click.command()
@click.argument("cluster")
@json_option
def nodes(cluster: str, as_json: bool) -> None:
    """List the streams on the roster of CLUSTER."""
    roster = Client().get(f"/v1/clusters/{segment(cluster)}/nodes", type=list[Node])
    if as_json:
        print_json(roster)
    elif roster:
        _print_nodes(roster)
    else:
        say(f"The roster of {cluster} is empty.")


@click.command()
@click.argument("cluster")
@click.argument("targets", metavar="[NODE_OR_STREAM]...", nargs=-1)
@click.option("--silent", is_flag=True, help="Every node that is not connected, and has been silent for 10s.")
@click.option("--gone", is_flag=True, help="Also take it off the roster, so that later seals do not name it.")
@json_option
def mark(cluster: str, targets: tuple[str, ...], silent: bool, gone: bool, as_json: bool) -> None:
    """Stop waiting for nodes of CLUSTER. Seals name them as missing, and what they send for those is late.

    A node that restarted has a stream for each life. Its name then stands for those that are not connected.
    """
    if bool(targets) == silent:
        raise InputError("Name the nodes to mark, or give --silent.")
    client, root = Client(), f"/v1/clusters/{segment(cluster)}"
    roster, look = client.get(f"{root}/nodes", type=list[Node]), f"`switchback nodes {cluster}` lists them."
    chosen = [node for node in roster if silent and is_dead(node) and not node.connected]
    ended: list[str] = []
    for target in dict.fromkeys(targets):
        named = [node for node in roster if target in (node.node, node.stream)]
        chosen += [node for node in named if not node.connected] or named
        ended += [] if named else [target]
    marked = Marked([], [], gone)
    if gone and ended and all(0 < len(name) <= MAX_LABEL_CHARACTERS for name in ended):
        marked = client.post(f"{root}/marks", MarkRequest([], gone, ended), type=Marked)
    if unknown := [name for name in ended if name not in marked.retired]:
        raise NotFoundError(f"No node or stream {unknown[0][:160]!r} is on the roster of {cluster}. {look}")
    if not (chosen or ended):
        raise NotFoundError(f"None of the nodes of {cluster} is silent. {look}")
    if chosen:
        request = MarkRequest([node.stream for node in chosen], gone)
        marked = msgspec.structs.replace(client.post(f"{root}/marks", request, type=Marked), retired=ended)
    if as_json:
        return print_json(marked)
    for name in ended:
        say(f"Marked {clean(name)} gone. Nothing is owed or excluded for its on_flip any more.")
    for node in chosen:
        undone = " It is connected, and the mark ends as soon as it reports." if node.connected else ""
        say(f"Marked {clean(node.node)} (stream {node.stream}) {'gone' if gone else 'missing'}.{undone}")


def print_waiting(waiting: Sequence[WaitingBlock], title: str) -> None:
    if not waiting:
        return
    say(f"\n{title}")
    rows = []
    for block in waiting:
        names = [f"{n.node} (silent {_seconds(n.silent_us)})" for n in block.waiting_for[:_NAMES_SHOWN]]
        names += [f"{block.awaited - len(names):,} more"] if block.awaited > len(names) else []
        numbers = f"{block.block} and {block.later:,} later" if block.later else str(block.block)
        whom = ", ".join(names) or "no node"
        rows.append((block.experiment, block.cluster, numbers, format_instant(block.end_us), whom))
    print_table(("EXPERIMENT", "CLUSTER", "BLOCK", "ENDED", "WAITING FOR"), rows)


def _seconds(duration_us: int) -> str:
    return format_duration(duration_us - duration_us % SECOND_US)


def _print_sealed(sealed: Sequence[SealedBlock]) -> None:
    instant = cache(format_instant)
    print_table(
        (
            "CLUSTER",
            "BLOCK",
            "ARM",
            "START",
            "INCLUDED",
            "WASHOUT",
            "EXCLUDED",
            "LATE",
            "NODES",
            "MISSING",
            "GONE",
            "DIGEST",
        ),
        (
            (
                *(b.cluster, b.block, b.arm, instant(b.start_us)),
                *(b.counts.included, b.counts.washout, b.counts.excluded, b.late),
                *(
                    b.roster_size,
                    len({gap.stream for gap in b.missing}) if b.missing else 0,
                    b.gone,
                    b.digest[:12],
                ),
            )
            for b in sealed
        ),
    )


def _print_nodes(roster: Sequence[Node]) -> None:
    print_table(
        ("NODE", "ROLE", "STREAM", "STATE", "SILENT", "REPORTED UP TO"),
        (
            (
                *(node.node, node.role, node.stream),
                node_state(node),
                *(_seconds(node.silent_us), format_instant(node.watermark_us)),
            )
            for node in roster
        ),
    )


def _print_story(story: Story) -> None:
    say(f"Block {story.block} of {story.cluster} in {story.experiment}")
    say(f"From {format_instant(story.start_us)} to {format_instant(story.end_us)}")
    say(tell(story).text)
    if not (story.seal and story.detail):
        if story.waiting_for:
            say("`switchback mark` stops the wait.\n")
            _print_nodes(story.waiting_for)
        return
    seal, counts = story.seal, story.seal.counts
    say(
        f"Arm {seal.arm}, version {seal.version}, sealed at {format_instant(seal.sealed_us)}\n"
        f"Digest {seal.digest}\n"
    )
    tallies = [("included", counts.included), ("washout", counts.washout)]
    tallies += [(f"excluded: {reason}", count) for reason, count in seal.excluded.items()]
    print_table(("TALLY", "MEASUREMENTS"), tallies)
    sections: dict[tuple[str, ...], Sequence[Sequence[object]]] = {
        ("METRIC", "INCLUDED", "SUM", "MEAN", "INVALID"): [
            (name, m.count, m.sum, m.sum / m.count if m.count else "-", m.invalid)
            for name, m in seal.metrics.items()
        ],
        ("MISSING NODE", "STREAM", "FROM", "TO", "REASON", "DROPPED"): [
            (g.node, g.stream, format_instant(g.from_us), format_instant(g.to_us), g.reason, g.count or "")
            for g in seal.missing
        ],
        ("DIED OR GOT STUCK", "STREAM", "LAST WELL"): [
            (d.node, d.stream, format_instant(d.alive_us)) for d in story.detail.died
        ],
        ("VANISHED OR BEGAN AGAIN", "SERIES", "LAST SAMPLE"): [
            (v.selector, v.series, format_instant(v.last_us)) for v in story.detail.vanishings
        ],
        ("GONE NODE", "STREAM", "SINCE"): [
            (g.node, g.stream, format_instant(g.since_us)) for g in story.detail.gone
        ],
        ("UNCONFIRMED CACHE OR SERVICE", "FROM", "TO"): [
            (
                f"{d.cache}, in shard {d.shard}" if d.shard else d.cache,
                format_instant(d.from_us),
                format_instant(d.to_us),
            )
            for d in story.detail.doubts
        ],
        ("TARGET", "FROM", "TO", "WAS"): [
            (c.target, format_instant(c.from_us), format_instant(c.to_us), c.cause)
            for c in story.detail.causes
        ],
        ("LATE NODE", "STREAM", "MEASUREMENTS"): [
            (late.node, late.stream, late.count) for late in story.late
        ],
        ("NODE", "STREAM", "ROLE"): sorted((m.node, m.stream, m.role) for m in story.detail.roster),
    }
    for headers, rows in sections.items():
        if rows:
            say()
            print_table(headers, rows)
    if story.detail.unlisted_gone:
        say(f"{story.detail.unlisted_gone:,} more streams are gone, and are not listed.")
    if story.detail.unlisted:
        say(f"{story.detail.unlisted:,} more streams reported everything, and are not listed.")


COMMANDS = [blocks, nodes, mark]
