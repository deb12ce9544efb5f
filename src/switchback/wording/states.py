"""Where an experiment or a block stands.

The analysis knows only the seals, and the schedule only what was planned. These words go by the present:

1. No advice is to let a run go on that is not going on, and a live run in trouble says how to stop it.
2. A block is called by the arm that it was scheduled for only if nothing withdrew that arm.
3. Only receipts say that a fleet is back on control.
"""

from collections.abc import Sequence
from typing import NamedTuple

from msgspec.structs import replace

from switchback.analysis.report import (
    DO_NOT_SHIP,
    HALT,
    IF_HALTED,
    KEEP_RUNNING,
    PAUSED_NOW,
    SHIP,
    Results,
    Verdict,
)
from switchback.api.blocks import Node, Story
from switchback.api.status import Phase, ServerStatus
from switchback.schedule.pauses import Pause
from switchback.schedule.plan import KEPT
from switchback.schedule.suspensions import Suspension
from switchback.schedule.views import Summary
from switchback.timing import BATCH_INTERVAL_US
from switchback.wire.stamp import Arm, Status
from switchback.wording.format import NAMED, count, instant, span

LABELS: dict[Phase, str] = {
    "not_started": "Not started",
    "running": "Running",
    "suspended": "Suspended",
    "paused": "Paused",
    "sealing": "Waiting for seals",
    "finished": "Finished",
    "halted": "Halted",
    "restored": "Paused by a restore",
}
LIVE: tuple[Phase, ...] = "running", "suspended", "paused"
"""In these, a halt would stop something."""
_INSTEAD_OF_RUNNING: dict[Phase, str] = {
    "sealing": "Wait for its last seals.",
    "suspended": "Wait for the suspension to end, or halt it.",
    "paused": "Resume it, or halt it.",
}
_LET_IT_RUN = "Let the experiment run"


def server_state(server: ServerStatus) -> str:
    if not server.up:
        return "waiting" if server.waits_for_quorum else "busy" if server.busy else "down"
    if server.problem:
        return "cannot work"
    if server.storage and server.storage.full:
        return "full"
    return "no etcd" if server.etcd_problem else "up"


def is_dead(node: Node) -> bool:
    """One that has been away for less time may only be on its way to another server.

    A frozen process keeps its connection, but one that works speaks in every interval.
    """
    return node.silent_us > BATCH_INTERVAL_US * (2 if node.connected else 1)


def node_state(node: Node) -> str:
    if node.marked:
        return "marked"
    return "away" if not node.connected else "silent" if is_dead(node) else "connected"


def phase_of(summary: Summary, all_sealed: bool) -> Phase:
    if summary.state == "halted":
        return "restored" if summary.loss and summary.loss.can_resume else "halted"
    if summary.state == "finished":
        return "finished" if all_sealed else "sealing"
    if summary.state == "running":
        return "paused" if summary.paused else "suspended" if summary.suspended else "running"
    return "not_started"


def headline_in(phase: Phase, headline: str) -> str:
    """The analysis knows only the seals, so the clock may have to correct its advice."""
    if phase == "not_started":
        return "Nothing to decide yet. The experiment has not started."
    if phase not in LIVE:
        headline = headline.replace(f" {PAUSED_NOW}", "", 1)
    if phase == "halted" and headline.startswith(SHIP):
        rest = headline.removeprefix(SHIP)
        headline = f"{SHIP}{IF_HALTED}{', and' * rest.startswith(' ')}{rest}"
    if phase == "sealing":
        headline = headline.replace(HALT, DO_NOT_SHIP, 1)
    return headline.replace(KEEP_RUNNING, _INSTEAD_OF_RUNNING.get(phase, KEEP_RUNNING), 1)


def results_in(phase: Phase, results: Results) -> Results:
    """The same, for the first line and every next step."""

    def step(text: str) -> str:
        if phase == "running" or not text.startswith(_LET_IT_RUN):
            return text
        return _INSTEAD_OF_RUNNING.get(phase, "Run a new experiment.")

    def steps(texts: Sequence[str]) -> tuple[str, ...]:
        return tuple(dict.fromkeys(map(step, texts)))

    rows = tuple(
        replace(
            row,
            next_steps=steps(row.next_steps),
            checks=tuple(replace(check, next_step=step(check.next_step)) for check in row.checks),
        )
        for row in results.metrics
    )
    headline = headline_in(phase, results.headline)
    return replace(results, headline=headline, next_steps=steps(results.next_steps), metrics=rows)


class WayOut(NamedTuple):
    text: str
    command: str


def ways_out(name: str, phase: Phase, verdict: Verdict | None) -> list[WayOut]:
    """Empty unless the run is live, and something is amiss."""
    halt = WayOut("To end it for good:", f"switchback halt {name}")
    if phase == "paused":
        return [WayOut("To let it go on:", f"switchback resume {name}"), halt]
    if phase == "running" and verdict in ("worse", "harmful", "withheld"):
        return [halt._replace(text="It goes on serving treatment. To end that:")]
    return [halt] * (phase == "suspended")


def blocks_run(summary: Summary) -> int:
    """How many blocks ended before the present, or before the halt."""
    if summary.halted_us is not None:
        return max(0, min((summary.halted_us - summary.start_us) // summary.block_us, summary.planned_blocks))
    return summary.blocks if summary.state == "finished" else summary.block or 0


def progress(summary: Summary, phase: Phase) -> str:
    """A few words, for a list."""
    if phase == "not_started":
        return f"starts {instant(summary.start_us)}"
    return f"{blocks_run(summary):,} of {count(summary.planned_blocks, 'block')} run"


def standing(summary: Summary, phase: Phase, receipts: str = "") -> str:
    """Whole sentences. `receipts` says what is back on control, if that has been asked."""
    if loss := summary.loss:
        halted_us = loss.halted_us or loss.ended_us
        first = (
            f"Halted at {instant(halted_us)}{given_reason(summary.halt_reason)}. A restore came"
            if halted_us
            else "Paused by a restore"
        )
        return (
            f"{first} at {instant(loss.restored_us)}. The blocks that the backup had not sealed "
            f"are lost. Even cut-off nodes run control by {instant(loss.leases_end_us)}, unless an edit "
            "after the backup lengthened the lease."
        ) + f" After that, `switchback resume {summary.name}` lets it go on." * loss.can_resume
    if summary.halted_us is not None and summary.leases_end_us is not None:
        why = (
            f", by itself: {summary.halted_itself}"
            if summary.halted_itself
            else given_reason(summary.halt_reason)
        )
        promise = (
            f"Nodes run control once they hear of it, and cut-off nodes by {instant(summary.leases_end_us)}."
        )
        return f"Halted at {instant(summary.halted_us)}, {where_halted(summary)}{why}. {receipts or promise}"
    if phase in LIVE:
        where = f"{'Running' if phase == 'running' else 'In'} block {summary.block:,} of {summary.blocks:,}."
        running = f"{where} The last one ends at {instant(summary.end_us)}."
        running += f" It is screening {', '.join(summary.candidates)}." * (len(summary.candidates) > 1)
        running = " ".join(filter(None, (pause_sentence(summary.paused), receipts, running)))
        return f"{running} {suspensions(summary)}" if summary.suspended else running
    if phase == "not_started":
        start = (
            f"Not started. It begins at {instant(summary.start_us)}, and ends at {instant(summary.end_us)}."
        )
        return f"{start} {pause_sentence(summary.paused)}".rstrip()
    unsealed = ", but not all of its blocks are sealed" if phase == "sealing" else ""
    return f"Its last block ended at {instant(summary.end_us)}{unsealed}."


def given_reason(reason: str) -> str:
    return f', with the reason "{reason}"' if reason else ""


def pause_sentence(pauses: Sequence[Pause]) -> str:
    """Of those in force. Empty if there are none."""
    told = [
        f"Paused on {each.where} since {instant(each.from_us)}, "
        f"until {instant(each.ends_us) if each.ends_us else 'it is resumed'}, {each.who_and_why}."
        + " That is not committed yet."
        * (each.stored_us is None)
        for each in pauses[-NAMED:]
    ]
    more = len(pauses) - len(told)
    return " ".join(told) + f" It has {count(more, 'earlier pause')} too." * bool(more)


def suspensions(summary: Summary) -> str:
    told = (
        f"{each.candidate or 'Treatment'} has been suspended "
        f"on {each.where} since {instant(each.from_us)}, because {each.why}."
        for each in summary.suspended
    )
    dropped = "A candidate is dropped if it is the cause, and otherwise resumes."
    is_screen, trips = len(summary.candidates) > 1, (each.trip for each in summary.suspended)
    outlooks = list(
        dict.fromkeys(dropped if is_screen and not each.lacks else each.outlook for each in trips)
    )
    lasting = (
        each.trip for each in summary.suspended if each.recovered_us is None or each.stage == "interrupted"
    )
    if any(not trip.lacks and trip.rule != "traffic_vanished" for trip in lasting):
        outlooks.append("To accept a new level, raise the metric's `margin`, and any limit.")
    if harms := [each for each in summary.suspended if each.worst_cluster and not each.trip.lacks]:
        where = f"--cluster {harms[-1].worst_cluster} --block {block_of_harm(summary, harms[-1])}"
        outlooks.append(f"`switchback blocks {summary.name} {where}` has the values once that is sealed.")
    return " ".join([*told, *outlooks])


def block_of_harm(summary: Summary, suspension: Suspension) -> int:
    return max(0, (suspension.harmed_us - summary.start_us) // summary.block_us)


def where_halted(summary: Summary) -> str:
    if (summary.halted_us or 0) < summary.start_us:
        return "before its start"
    if (block := blocks_run(summary)) == summary.planned_blocks:
        return "after its last block"
    return f"in block {block:,} of {summary.planned_blocks:,}"


class Told(NamedTuple):
    label: str
    trouble: bool
    text: str
    as_scheduled: bool = True
    """False if its arm was withdrawn for some or all of it."""


def tell(story: Story) -> Told:
    """The label is that of the block's cell in the grid."""
    if story.state == "lost":
        text = "This block is lost: the install was restored from a backup that had not sealed it."
        return Told("Lost", True, text)
    if story.after_halt:
        unused = "The halt came before this block's end, so no estimate uses it."
        text = f"{unused} Nodes ran control once they had heard of the halt."
        return _suspended(story, unused) or Told("After the halt", False, text, as_scheduled=False)
    if suspended := not story.seal and _suspended(story, _unsealed(story).text):
        return suspended
    return _sealed(story) if story.seal else _unsealed(story)


def _suspended(story: Story, more: str) -> Told | None:
    if story.withdrawn and not story.seal:
        why = f"Treatment was {story.withdrawn} in this block, so nodes were told to run control."
        return Told("Suspended", True, f"{why} {more}", as_scheduled=False)
    if not (story.seal and story.detail and story.seal.arm != Arm.CONTROL.label):
        return None
    if not (suspended := sum(story.detail.slice_excluded.get(Status.SUSPENDED.label, ()))):
        if story.withdrawn and not story.seal.counts.included:
            why = f"Treatment was {story.withdrawn} in this block, and nothing was counted."
            return Told("Suspended", True, f"{why} {more}", as_scheduled=False)
        return None
    why = f"Treatment was {story.withdrawn or 'withdrawn'}, so {count(suspended, 'measurement')} ran control."
    return Told("Suspended", True, f"{why} {more}", as_scheduled=False)


def _unsealed(story: Story) -> Told:
    if story.state == "future":
        return Told("To come", False, "This block has not begun.")
    if story.state == "running":
        return Told("Running", False, "This block has not ended.")
    whom = "an earlier block, or a few seconds in case a new node has yet to register"
    whom = count(len(story.waiting_for), "node") if story.waiting_for else whom
    return Told(
        "Waiting", any(map(is_dead, story.waiting_for)), f"This block has ended, and waits for {whom}."
    )


def _sealed(story: Story) -> Told:
    seal, detail = story.seal, story.detail
    assert seal and detail
    missing = len({gap.stream for gap in seal.missing})
    sealed = (
        f"Sealed {span(max(seal.sealed_us - seal.end_us, 0))} after it ended, with "
        f"{count(missing, 'node') if missing else 'nobody'} missing and "
        f"{count(seal.late, 'late measurement') if seal.late else 'nothing late'}."
    )
    if story.lost_to == "exclusions":
        excluded = {reason: sum(counts[KEPT]) for reason, counts in detail.slice_excluded.items()}
        share = sum(excluded.values()) / (sum(excluded.values()) + seal.counts.included)
        why = f"{share:.0%} of its measurements after the washout were excluded"
        why += f", mostly as `{max(excluded, key=excluded.__getitem__)}`"
        return Told("Lost", True, f"This block counts as lost: {why}. {sealed}")
    if story.lost_to == "no_nodes":
        return Told("Lost", True, f"This block counts as lost: its cluster's last nodes vanished. {sealed}")
    if suspended := _suspended(story, sealed):
        return suspended
    if missing or seal.late:
        label = " and ".join(["missing"] * bool(missing) + ["late"] * bool(seal.late))
        return Told(label.capitalize(), True, sealed)
    if not seal.roster_size and not seal.counts.included and not seal.excluded:
        return Told("No nodes", True, "This block is sealed, but empty: the cluster had no node.")
    return Told("Sealed", False, sealed)
