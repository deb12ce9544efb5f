"""CPU time of the ledger alone: decoding, checking and tallying batches of Farepath's shape."""

import argparse
import time
from array import array

import numpy as np
from blake3 import blake3

from switchback.ledger.ledger import Ledger
from switchback.ledger.records import Deliver, Join, Open, Record
from switchback.schedule.plan import BlockPlan
from switchback.segments.replicated.heap import keep_freed_buffers
from switchback.wire.batch import Rows, encode_batch
from switchback.wire.stamp import Arm, Stamp, Status

SECOND = 1_000_000
START = 1_800_000_000 * SECOND
SECONDS = 40
METRICS = ("latency_ms", "hit", "error")


def arguments(description: str) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--nodes", type=int, default=75)
    parser.add_argument("--experiments", type=int, default=1)
    parser.add_argument("--block-s", type=int, default=1200)
    parser.add_argument("--rows", type=int, default=667, help="in a batch")
    parser.add_argument("--seed", type=int)
    args = parser.parse_args()
    keep_freed_buffers()  # as a server does
    return args


def traffic(args: argparse.Namespace) -> list[Record]:
    rng = np.random.default_rng(args.seed)
    nodes, seconds, block_us = args.nodes, SECONDS, args.block_s * SECOND
    first_s = args.block_s // 2 if args.block_s > 2 * seconds else 0
    names = [f"experiment-{n}" for n in range(args.experiments)]
    records: list[Record] = [Join(f"{node:032x}", "node", "app", START) for node in range(nodes)]
    for second in range(first_s, first_s + seconds):
        block, at_us = second // args.block_s, START + second * SECOND
        if second == first_s or second % args.block_s == 0:
            start_us = START + block * block_us
            window = start_us, start_us + block_us, block_us // 4, min(SECOND, block_us // 20)
            records += [
                Open(BlockPlan(name, block, 1, Arm.CONTROL, *window, SECOND, METRICS)) for name in names
            ]
        stamps = tuple(Stamp(name, 1, block, Arm.CONTROL, Status.CONFIRMED) for name in names)
        for node in range(nodes):
            times_us = np.sort(rng.integers(at_us, at_us + SECOND, args.rows)).tolist()
            columns = (
                array("f", rng.lognormal(2, 1, args.rows).tolist()),
                array("B", (rng.random(args.rows) < 0.8).tobytes()),
                array("B", (rng.random(args.rows) < 0.002).tobytes()),
            )
            rows = Rows(stamps, times_us, dict(zip(METRICS, columns, strict=True)))
            records.append(Deliver(encode_batch(f"{node:032x}", second - first_s, at_us, [rows]), 0, False))
    return records


def digest(ledger: Ledger) -> str:
    """Of every block's seal, to compare two versions of the fold on one seed."""
    plans = [tally.plan for tally in ledger.state.tallies]
    digests = [ledger.seal(plan.experiment, plan.block).digest() for plan in plans]
    return blake3("".join(digests).encode()).hexdigest(6)


def main() -> None:
    args = arguments(__doc__)
    records = traffic(args)
    ledger = Ledger.empty("cluster")
    ledger.advance(2 * START, 0)
    began = time.process_time()
    for record in records:
        ledger.apply(record)
    ledger.checkpoint()
    spent = time.process_time() - began
    count = args.nodes * SECONDS * args.rows
    assert sum(sum(tally.confirmed) for tally in ledger.state.tallies) == count * args.experiments
    size = sum(len(record.batch) for record in records if isinstance(record, Deliver))
    print(f"{spent / count * 1e9:.1f} ns and {size / count:.2f} bytes a measurement, seals {digest(ledger)}")


if __name__ == "__main__":
    main()
