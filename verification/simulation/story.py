"""One run, told in order: the faults, the users' requests, the processes' logs and the shards' records."""

from collections.abc import Iterator

from switchback.clock import SECOND_US
from switchback.ledger.records import Deliver, Join, Leave, Mark, Open, PartClosed, Sealed, Split
from switchback.ledger.shards import shard_name
from verification.simulation.clocks import EPOCH_US
from verification.simulation.evidence import Evidence
from verification.simulation.rawlog import Log, Stored


def seconds(instant_us: int | None) -> str:
    """Since the run began."""
    return "none" if instant_us is None else f"{(instant_us - EPOCH_US) / SECOND_US:.3f}"


def story(evidence: Evidence, stored: Stored) -> list[str]:
    notes = list(evidence.trace)
    for cluster, log in stored.logs.items():
        for logged, start, text in zip(log.records, log.shards, _describe(log, evidence), strict=True):
            notes.append((logged.committed_us, f"    {shard_name(cluster, start)} log: {text}"))
    return [f"{seconds(at_us):>9}  {text}" for at_us, text in sorted(notes, key=lambda note: note[0])]


def _describe(log: Log, evidence: Evidence) -> Iterator[str]:
    names = {stream: client.name for stream, client in evidence.clients.items()}
    batches = {position: batch for position, batch, _ in log.batches}
    seals = {(seal.plan.experiment, seal.plan.block): seal for seal in log.seals}
    for position, (record, _, _) in enumerate(log.records):
        match record:
            case Open(plan):
                span = f"[{seconds(plan.start_us)}, {seconds(plan.end_us)})"
                yield f"open {plan.experiment} {plan.block} {span}, version {plan.version}, {plan.arm.label}"
            case Join():
                yield f"{record.node} joins, born {seconds(record.born_us)}"
            case Deliver():
                batch = batches[position]
                extras = ", after a gap" * record.after_gap + ", with drops" * bool(batch.dropped)
                text = f"{names[batch.stream]} batch {batch.seq}: {batch.count} rows"
                yield f"{text}, watermark {seconds(batch.watermark_us)}{extras}"
            case Leave():
                yield f"{names[record.stream]} leaves, lost until {seconds(record.lost_until_us)}"
            case Mark():
                yield f"{names[record.stream]} is marked{' gone' * record.gone}"
            case Sealed() if seal := seals.get((record.experiment, record.block)):
                gaps = [f"{m.node} {m.reason} {seconds(m.from_us)}-{seconds(m.to_us)}" for m in seal.missing]
                yield f"SEAL {record.experiment} {record.block}: {seal.counts}, missing {gaps}"
            case PartClosed():
                yield f"close its part of {record.experiment} {record.block}"
            case Split():
                yield f"SPLIT at {record.end}"
            case _:
                yield type(record).__name__.lower()
