"""`apply` or `read` a setting that reaches ten workers one by one. A new order cancels the one before.

The workers' state follows from the orders and the time, so a slow machine cannot make a rollout late.
It imports little, since the agent runs it for every reading.
"""

import json
import sys
import time
from itertools import groupby

WORKERS = 10


def state(takes_s: float, path: str = "orders") -> tuple[list[int], int, int]:
    """Each worker's value, the last on which all agreed, and the one that is wanted."""
    with open(path) as file:
        lines = [json.loads(line) for line in file.read().split("\n")[:-1]]
    orders = [next(same) for _, same in groupby([[0, 0], *lines], key=lambda order: order[1])]
    ends = [at for at, _ in orders[1:]] + [time.time()]
    workers, agreed = [0] * WORKERS, 0
    for (since, value), until in zip(orders, ends, strict=True):
        reached = min(int((until - since) / takes_s * WORKERS), WORKERS)
        workers[:reached] = [value] * reached
        if len(set(workers)) == 1:
            agreed = workers[0]
    return workers, agreed, orders[-1][1]


def read(takes_s: float, prints: str) -> dict[str, object]:
    workers, agreed, wanted = state(takes_s)
    converging = set(workers) != {wanted}
    if prints == "converging":
        return {"pool": agreed, "converging": converging}
    return {"pool": None if converging and prints == "null" else agreed}


if __name__ == "__main__":
    if sys.argv[1] == "read":
        print(json.dumps(read(float(sys.argv[2]), sys.argv[3])))
    else:
        pool = json.loads(input())["pool"]
        with open("orders", "a") as log:
            log.write(json.dumps([time.time(), pool]) + "\n")
