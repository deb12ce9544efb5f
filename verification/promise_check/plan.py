"""The clusters and experiments of a run, and the layout of the clients' own record."""

import time
from datetime import UTC, datetime
from typing import NamedTuple

SECOND = 1_000_000
CLUSTERS = ("c0", "c1", "c2", "c3")
CANDIDATES = ("alpha", "beta", "gamma")
ARMS = ("control", "treatment", *CANDIDATES)
STATUSES = ("confirmed", "expired", "clock", "halted", "applying", "apply_failed", "mixed", "suspended")
DEATHS = ("SIGKILL", "SIGSEGV", "SIGABRT", "raise", "exit 1", "_exit 1", "exit 3", "_exit 3")
EXITS = ("SIGTERM", "SIGINT", "SIGHUP", "exit 143", "_exit 155", "exec")
IDS_PER_NODE = 1 << 24
STARTS = 1000  # Of short jobs, in a second and on all the relays together.
CREATE_US = 15 * SECOND  # From `create` to the start, which it refuses once that is past.
ROUGH_TIMES = 3  # The metric `rough` is `value` times this.


class Experiment(NamedTuple):
    name: str
    block_s: int
    lease_s: int
    missing_after_s: int
    clusters: tuple[str, ...] = CLUSTERS
    precisions: tuple[tuple[str, str], ...] = ()
    """Metrics that it lets nodes round, and by how much. They may include `value` and `rough`."""
    harm_limit: float | None = None
    """With one, it lists the metric `harm`, and pairs its clusters so that half are always on treatment."""
    watches_id: bool = False
    """The mean of `id` grows in both arms as later nodes join. The default rule may suspend treatment for
    that, but must not halt it."""

    def toml(self, start_us: int, seconds: int, seed: int, edition: int = 0) -> str:
        """Each edition has another seed, washout and settings."""
        metrics = {"value": "", "id": "" if self.watches_id else ", margin = 1e18"} | {
            name: f', precision = "{by}"' for name, by in self.precisions
        }
        if self.harm_limit:
            metrics["harm"] = f", halt_above = {self.harm_limit}"
        listed = "\n".join(f'{name} = {{ better = "lower"{more} }}' for name, more in metrics.items())
        return f"""
name = "{self.name}"
clusters = {list(self.clusters)}
start = {datetime.fromtimestamp(start_us / SECOND, UTC).isoformat()}
block = "{self.block_s}s"
washout = "{300 + 50 * edition}ms"
duration = "{seconds + -seconds % (2 * self.block_s)}s"
seed = {seed + edition}
primary = "value"
{'coin = "matched"' if self.harm_limit else ""}
lease = "{self.lease_s}s"
missing_after = "{self.missing_after_s}s"
[arms]
control = {{ {self.name} = {2 * edition} }}
treatment = {{ {self.name} = {2 * edition + 1} }}
[metrics]
{listed}
"""


PATIENT = Experiment("patient", 5, 8, 1800)
HASTY = Experiment("hasty", 2, 4, 8)
HALTED = Experiment("halted", 3, 6, 8)
EXPERIMENTS = (PATIENT, HASTY, HALTED)

# A row is ROW_HEAD, then ROW_STAMP for each experiment, all as doubles. -1 means "none".
# The times are the machine's: around begin(), and around record(). `returned` is 0 until it has.
# `foreign` is 1 after merging another stamp, 2 after merging the same one, and otherwise 0.
ROW_HEAD = ("id", "value", "asked", "begun", "finished", "returned")
ROW_STAMP = ("handed", "version", "block", "arm", "status", "setting", "applied", "foreign")
ROW_FIELDS = ROW_HEAD + tuple(f"{e.name}.{field}" for e in EXPERIMENTS for field in ROW_STAMP)

# A relay's short job records so many rows, and writes down how it went, again as doubles.
ROWS_PER_START = 4
JOB_FIELDS = ("started", "connected", "ended", "is_killed", "is_acknowledged")


def now() -> int:
    return time.time_ns() // 1000


def sleep_until(time_us: float) -> None:
    time.sleep(max(0.0, (time_us - now()) / SECOND))
