"""What an agent, or a node with `on_flip`, says in its batches about settings that serve other nodes."""

from typing import Annotated, Any, Literal

import msgspec
from msgspec import Meta

from switchback.wire.limits import MAX_GROUPS, Count, Instant, Label
from switchback.wire.node_report import Names, NodeReport
from switchback.wire.series import SeriesRule, SourceReport
from switchback.wire.stamp import Arm

MAX_PENDING_BYTES = 8 << 10
MAX_QUESTION_BYTES = 64 << 10
MAX_DETAIL_CHARACTERS = 400
Trouble = Literal[
    "left_on_treatment", "differs_from_control", "unconfirmed", "converging", "no_agent", "down"
]
"""The worst comes first. The last two exclude nothing now."""


class Vouch(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """All through [from_us, to_us), the cache was confirmed on this version's settings for this arm."""

    experiment: Label
    version: Count
    arm: Arm
    from_us: Instant
    to_us: Instant


class Cause(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Why a target was not vouched for in [from_us, to_us). It excludes nothing by itself."""

    from_us: Instant
    to_us: Instant
    cause: Label
    """`converging`, `other_write`, `overwritten`, `stuck` or `turnover`. Servers pass on any word."""


class CacheQuestion(msgspec.Struct, frozen=True, array_like=True):
    """Could the cache run an experiment with these arms?"""

    id: Label
    control: dict[str, Any]
    treatment: dict[str, Any]
    rules: tuple[SeriesRule, ...] = ()
    """An agent that reads series says what these would read."""
    candidates: dict[str, dict[str, Any]] = {}
    """By name, the settings to try in place of `treatment`."""
    may_evict: bool = False


class CacheAnswer(msgspec.Struct, frozen=True, array_like=True, gc=False):
    question: Label
    settings: Annotated[tuple[Label, ...], Meta(max_length=MAX_GROUPS)]
    """Those of the arms that the agent drives."""
    problem: Annotated[str, Meta(max_length=MAX_DETAIL_CHARACTERS)]
    tried_treatment: bool = False
    """The cache has said that it would take treatment."""
    converges_us: Count = 0
    """How long a flip may take, which the washout must cover. 0 if it is not known to take time."""
    warning: Annotated[str, Meta(max_length=MAX_DETAIL_CHARACTERS)] = ""
    """What an arm that is allowed would cost the cache."""


class Turnover(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Of a cache's keys. See `schedule.turnover`."""

    settings: Names
    """Those that decide which keys it keeps."""
    time_us: Count | None = None
    """None unless it has lately evicted."""


class CacheFinding(msgspec.Struct, frozen=True):
    """An answer, or the lack of one, as the API gives it."""

    cache: str
    settings: tuple[str, ...]
    problem: str
    tried_treatment: bool = False
    converges_us: int = 0
    warning: str = ""
    turnover: Turnover | None = None


class CacheState(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """How the cache stood at `at_us`. The ledger keeps the latest."""

    at_us: Instant
    trouble: Trouble | None = None
    detail: Annotated[str, Meta(max_length=MAX_DETAIL_CHARACTERS)] = ""
    pending_restore: Annotated[bytes, Meta(max_length=MAX_PENDING_BYTES)] = b""
    """What the cache's next agent needs in order to restore control. Empty if no treatment can be on it."""
    answer: CacheAnswer | None = None
    """To the question in the agent's latest grant."""
    rolled_back: Names = ()
    """Experiments whose treatment somebody undid by hand. No agent applies those again."""
    members: Names = ()
    """The servers of a deployment, so that its next agent can restore them before it hears from any."""
    driven: Annotated[tuple[tuple[Label, Count], ...], Meta(max_length=MAX_GROUPS)] = ()
    """Experiments and versions that need the cache's vouches, whatever another agent of its name has said."""
    agent: Count = 0
    instance: Count = 0
    """These two are drawn by the agent, and made from the cache's run id. 0 if it is not known."""
    may_return: bool = False
    """It left its deployment and is not known to have stopped, so it may be serving, or come back."""
    undone_us: Instant | None = None
    """When a stopping agent, or a watchdog, last began to replace treatment with control. The ledger keeps
    the latest of any state, for an agent that stays. None if none of its agents has said."""
    returned_as: Count = 0
    """From a watchdog: the `instance` that answers at a retired cache's address."""
    overwritten: Annotated[str, Meta(max_length=MAX_DETAIL_CHARACTERS)] = ""
    """Which deploy tool has lately put control back, and what would stop it."""
    rollback_us: tuple[Instant, Instant] | None = None
    """An `undone_us` after the first of these, and up to the second, shows that `rolled_back` was no
    person's doing. The second is when that was seen."""
    turnover: Turnover | None = None


class Duty(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Where a node with `on_flip` stands with one experiment."""

    experiment: Label
    settings: Names
    owed: bool
    """They may be on treatment, or the node may yet put them there."""
    called_us: Instant = 0
    """When its last successful call for them began."""


class Launch(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """How a cache's driver with no name was started, which is all that tells it from another cache's."""

    command: Count
    """A digest of its program's name and arguments."""
    host: Count
    """A digest of its host's name and its spool's path. Unlike `machine`, that outlasts a reboot."""
    forked_from: Annotated[str, Meta(max_length=64)] = ""
    """In a forked child, the stream of the process that called `connect`."""


class DriverReport(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """From a node with `on_flip`. In [from_us, to_us), its arms were applied only where it vouches so.

    Only the replay of an old log reads `machine`, `named`, `stands_alone`, `launch` and a duty's `called_us`.
    """

    machine: Count
    shared: bool
    """Only an earlier release says so. Its setting may outlive its process, so it is kept on control."""
    serves_others: bool
    """Other nodes' requests may meet its settings, with no token to tell them of its stamps."""
    from_us: Instant
    to_us: Instant
    vouches: Annotated[tuple[Vouch, ...], Meta(max_length=MAX_GROUPS)] = ()
    duties: Annotated[tuple[Duty, ...], Meta(max_length=MAX_GROUPS)] = ()
    failure: Annotated[str, Meta(max_length=MAX_DETAIL_CHARACTERS)] = ""
    finished: bool = False
    """Its last call is over."""
    named: bool = False
    """The app chose its name, which may thus outlive the process."""
    ignores: Names = ()
    """Experiments that its callback is not meant for."""
    stands_alone: bool = False
    """It has no name, and may be the only driver of a cache that serves on without it."""
    launch: Launch | None = None
    """From a cache with no name. If that does not stand alone, it sends tokens."""


class Serving(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """From an app, while series measure an experiment of its cluster. See `ledger.measured_apps`."""

    applies: Annotated[tuple[tuple[Label, Names], ...], Meta(max_length=MAX_GROUPS)]
    """Those of such experiments that it applies, each with the names of its settings."""
    vouches: Annotated[tuple[Vouch, ...], Meta(max_length=MAX_GROUPS)]
    idle: Annotated[tuple[tuple[Instant, Instant], ...], Meta(max_length=MAX_GROUPS)]
    """Half-open spans in which it had no process to answer for."""


class CallId(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What names a record call, however its client wrote it."""

    digest: Count
    """Of its id."""
    contents: Count
    """A checksum of its measurements, in any order."""
    taken_s: Count
    """When its agent took it."""


class CacheReport(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The cache is the one with the stream's node name. The batch's watermark covers vouches too."""

    vouches: Annotated[tuple[Vouch, ...], Meta(max_length=MAX_GROUPS)] = ()
    unaffected: Annotated[tuple[tuple[Label, Count], ...], Meta(max_length=MAX_GROUPS)] = ()
    """Experiments and versions that have none of the cache's settings."""
    serving_since_us: Instant | None = None
    """The cache may have served from then on. It can be long before its first agent began."""
    retired_us: Instant | None = None
    """The cache serves nothing from then on."""
    idle: Annotated[tuple[tuple[Instant, Instant], ...], Meta(max_length=MAX_GROUPS)] = ()
    """Half-open spans in which the cache served nothing. They need no vouch."""
    state: CacheState | None = None
    source: SourceReport | None = None
    """From a source's stream, which stands for no cache, and sets no other field."""
    node: NodeReport | None = None
    """About the stream itself, which need not stand for a cache."""
    call: Count | None = None
    """A digest of the record call that the batch's rows came from. Only one stream's copy is stored."""
    driver: DriverReport | None = None
    call_id: CallId | None = None
    causes: Annotated[tuple[Cause, ...], Meta(max_length=MAX_GROUPS)] = ()
    unwatched_us: tuple[Instant, Instant] | None = None
    """A half-open span in which the stream had a client whose death it would not report."""
    rows_asked: Names | None = None
    """If the batch's rows are of a client that has asked for fewer experiments than `node` says: its own."""
    serving: Serving | None = None
