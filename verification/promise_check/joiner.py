"""A new process of a cluster. It prints how many microseconds it took to be confirmed."""

import sys
import time

import switchback

from .plan import PATIENT, SECOND, now

if __name__ == "__main__":
    cluster, config, spool = sys.argv[1:]
    connect, began = switchback.connect, now()
    node = connect(cluster=cluster, config=config, spool_dir=spool)
    while now() < began + 30 * SECOND:
        if any(stamp.experiment == PATIENT.name and not stamp.status for stamp in node.peek().stamps):
            break
        time.sleep(0.01)
    print(now() - began)
    node.close(timeout=45)
