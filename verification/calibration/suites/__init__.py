"""Every case, one module for each promise."""

from verification.calibration.suites import (
    buckets,
    caches,
    coverage,
    halting,
    labels,
    launch,
    looks,
    loss,
    mishaps,
    peak,
    peer,
    pool,
    power,
    rare_loss,
    recorded,
    set_aside,
    speed,
    statistics,
)

SUITES = (
    launch,
    statistics,
    halting,
    coverage,
    looks,
    power,
    peak,
    buckets,
    caches,
    loss,
    rare_loss,
    mishaps,
    pool,
    set_aside,
    labels,
    recorded,
    peer,
    speed,
)
CASES = [case for suite in SUITES for case in suite.CASES]
