"""The JSON of `create --check`, and of what may still be on treatment after `halt` or `pause`."""

from typing import Annotated, Any, Literal

import msgspec

from switchback.wire.limits import MAX_CANDIDATES, MAX_METRICS, Label
from switchback.wire.series import SeriesRule
from switchback.wire.vouch import CacheFinding


class CheckRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    control: dict[str, Any]
    treatment: dict[str, Any]
    rules: Annotated[tuple[SeriesRule, ...], msgspec.Meta(max_length=MAX_METRICS)] = ()
    """For the metrics that agents would make from series."""
    candidates: Annotated[dict[str, dict[str, Any]], msgspec.Meta(max_length=MAX_CANDIDATES)] = {}
    """In place of `treatment`."""
    may_evict: bool = False
    """As in the experiment's file."""


class MetricReading(msgspec.Struct, frozen=True):
    metric: Label
    sources: int
    """The nodes that record it, or the sampled sources on which it matches series."""
    per_s: float | None = None
    count: float = 0
    sum: float = 0
    """Of recent values. Both are 0 while an experiment runs on the cluster, since its blocks are unsealed."""
    problem: str = ""
    warning: str = ""


class ClusterCheck(msgspec.Struct, frozen=True):
    nodes: int = 0
    apps: int = 0
    """The nodes that hand arms to an app or to `on_flip`."""
    driven: list[str] = []
    """Every setting that its agents drive."""
    caches: list[CacheFinding] = []
    recorded: list[MetricReading] = []
    """Every metric that its nodes have lately recorded."""
    series: list[MetricReading] = []
    """From each agent that answered, one for each of the request's rules."""
    sources: int = 0
    """How many those agents sampled."""
    silent: list[str] = []
    """Agents that read series, and gave no answer."""


class Exposure(msgspec.Struct, frozen=True):
    """Something that a halt or a pause is not known to have put back on control."""

    kind: Literal["cache", "on_flip", "cluster", "nodes"]
    """on_flip: a node that applies settings, and has not confirmed control. cluster: no owner answered for
    it. nodes: others that have sent no receipt, which stop by themselves when their lease ends."""
    cluster: str
    name: str
    text: str
    pending: bool = False
    """Something is at work on it, so ask again in a moment."""


Excuse = Literal["receipt", "ended", "born_later", "past_last_block", "hands_out_no_arm"]
"""Why a stream on a roster owes no receipt. born_later: every grant that it has had told of the stop.
past_last_block: its own clock has passed its cluster's last block."""


class PassedOver(msgspec.Struct, frozen=True):
    cluster: str
    node: str
    stream: str
    why: Excuse


class Receipts(msgspec.Struct, frozen=True):
    exposures: dict[str, list[Exposure]]
    """By experiment. All of it is on control if its list is empty."""
    passed_over: list[PassedOver] = []
    """If asked for. It is empty once the last lease has ended, since no node then owes a receipt."""
