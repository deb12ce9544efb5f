"""No stream is live in two shards. Each would have its own dedupe mark, and could count a batch again."""

from collections import Counter
from collections.abc import Iterator

from switchback.ledger.records import Join, Leave, Mark
from verification.simulation.evidence import Evidence
from verification.simulation.rawlog import Log, Stored
from verification.simulation.story import seconds


def check(evidence: Evidence, stored: Stored) -> Iterator[str]:
    for cluster, log in stored.logs.items():
        for stream, by_shard in _last_logged_us(log).items():
            newest = max(by_shard, key=lambda shard: (log.born_us[shard], shard))
            for shard, logged_us in by_shard.items():
                if shard != newest and logged_us > log.born_us[newest]:
                    yield (
                        f"{cluster}/{shard} logged stream {stream[:8]} at {seconds(logged_us)}, though "
                        f"{cluster}/{newest} has had it since {seconds(log.born_us[newest])}"
                    )
        for seal in log.seals:
            for stream, times in Counter(member.stream for member in seal.roster).items():
                if times > 1:
                    plan = seal.plan
                    yield f"{times} shards listed {stream[:8]} in {cluster} {plan.experiment} {plan.block}"


def _last_logged_us(log: Log) -> dict[str, dict[str, int]]:
    """By stream, then by shard."""
    streams = {position: batch.stream for position, batch, _ in log.batches}
    last_us: dict[str, dict[str, int]] = {}
    for position, (record, _, committed_us) in enumerate(log.records):
        if stream := record.stream if isinstance(record, Join | Leave | Mark) else streams.get(position):
            last_us.setdefault(stream, {})[log.shards[position]] = committed_us
    return last_us
