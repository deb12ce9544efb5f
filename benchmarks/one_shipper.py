"""The CPU of one machine's workers, with a stream each or with one shipper between them.

    python benchmarks/one_shipper.py [--workers 8] [--rate 660] [--seconds 20] [--runs 3]

The two kinds run at the same time, each with a spool folder of its own. Every measurement must arrive.
"""

import argparse
import os
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from pathlib import Path

import sdk
import switchback
from switchback.deploy.install import Install
from switchback.node.machine import VARIABLE


def work(folder: str, shared: bool, first: bool, per_tick: int, seconds: float) -> tuple[float, float]:
    os.environ[VARIABLE] = "1" if shared else ""
    time.sleep(0 if first else 3)
    node, requests = switchback.connect("one", spool_dir=folder), [sdk.three_values() for _ in range(20_011)]
    time.sleep(4 if first else 1)
    sdk.pace(sdk.serve, [node], requests, per_tick, sdk.WARM_UP_S)
    spent_s = sdk.pace(sdk.serve, [node], requests, per_tick, seconds)
    assert node.begin().stamps and (node._running is None) == (shared and not first)
    assert node.flush()
    assert node.stats().acknowledged == per_tick * round((seconds + sdk.WARM_UP_S) / sdk.TICK_S)
    time.sleep(4 if first else 0)
    node.close()
    return spent_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in ("workers", 8), ("rate", 660), ("seconds", 20), ("runs", 3):
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    per_tick = round(options.rate / options.workers * sdk.TICK_S)
    requests = per_tick * options.workers * options.seconds / sdk.TICK_S
    with tempfile.TemporaryDirectory() as root:
        install = Install(Path(root, "install"))
        install.up(1)
        os.environ["SWITCHBACK_CONFIG"] = str(install.config_path)
        try:
            sdk.create_experiments(Path(root))
            for _ in range(options.runs):
                with ProcessPoolExecutor(2 * options.workers, get_context("spawn")) as pool:
                    kinds = {}
                    for shared in False, True:
                        folder = tempfile.mkdtemp(dir=root)
                        kinds[shared] = [
                            pool.submit(work, folder, shared, not n, per_tick, options.seconds)
                            for n in range(options.workers)
                        ]
                for shared, workers in kinds.items():
                    spent_s = zip(*(worker.result() for worker in workers), strict=True)
                    own_us, others_us = (sum(each) / requests * 1e6 for each in spent_s)
                    name = "one shipper" if shared else "a stream each"
                    print(f"{name:14} {own_us + others_us:6.2f} us a request, {own_us:.2f} on its thread")
        finally:
            install.down()


if __name__ == "__main__":
    main()
