"""On a server's PYTHONPATH, this offsets its wall clock by the nanoseconds in a file that may change."""

import mmap
import os
import time

with open(os.environ["SCENARIO_CLOCK_FILE"], "rb") as _file:
    _offset_ns = memoryview(mmap.mmap(_file.fileno(), 8, prot=mmap.PROT_READ)).cast("q")
_true_ns = time.time_ns
time.time_ns = lambda: _true_ns() + _offset_ns[0]
time.time = lambda: time.time_ns() / 1e9
