"""Whose turn it is to start, when no etcd quorum is running.

Any one disk may be empty or rolled back, and its owner cannot tell. A committed entry was on a majority,
so the freshest of ALL the logs still has it. Raft elects nobody whose log is behind that of a member who
votes for it. So it is enough that every possible majority includes a freshest log:

1. Nobody starts until every member has reported, or an operator has excused it, or the absent are known to
   hold nothing that the witnesses lack.
2. A member with a freshest log may start. Any majority that it completes includes it.
3. Others start only once such a member runs, and only up to a bare majority, which cannot elect without it.

That fails if a majority has forgotten. So it takes an operator's word to go on if most voters' disks are
empty, or if the freshest log lacks an entry that a member has noted as committed (see `commit_note`).

The rest wait for the quorum, and join it as they would at any other time. Logs of two histories cannot be
compared (see `history`), so nobody starts among those. A log that is fresher than another, and yet lacks
one of its `epoch_markers`, was left behind when that was written. It never starts, and counts as damaged.

A witness is a member that caught up and has run unbroken since, so it has forgotten nothing. Nobody runs in
a vacant seat (see `placeholder_members`). If the other seats are too few for a majority, every commit needed
a witness. The member that lost a vacant seat may still run, and would follow a log from before that. So such
a log never starts unless that member is known to have stopped.
"""

from collections.abc import Collection, Mapping

import msgspec
from msgspec.structs import replace

from switchback.deploy.bundle import HAD_DATA, Server
from switchback.deploy.etcd.commit_note import CommitNote
from switchback.deploy.etcd.epoch_markers import EpochMarkers
from switchback.deploy.etcd.wal import Disk

OLDER_COPY = (
    "even the freshest of etcd's disks is an older copy, which would undo seals, halts and revocations. "
    "Put the latest back, or restore a backup. To give those up instead, run `switchback recover`"
)


class Testimony(msgspec.Struct, frozen=True, kw_only=True):
    """What a witness knows. Its log holds no change to these seats that it has not applied."""

    etcd_members: frozenset[int] = msgspec.field(name="seats")
    """The ids of the voters, one for each member."""
    placeholder_members: int = msgspec.field(name="vacancies")
    committed: tuple[int, int]
    """The term and index of the last entry that it knows to be committed."""


class Report(msgspec.Struct, frozen=True, kw_only=True):
    """What a launcher says of its etcd member."""

    running: bool = False
    """Its etcd runs, or is about to."""
    led: bool = False
    """It follows a leader. `disk` is then not read."""
    damaged: bool = False
    """Its etcd keeps failing to start from this disk."""
    unreadable: str = ""
    """Why its log cannot be read. It then counts as damaged, and may be the freshest."""
    disk: Disk | None = None
    testimony: Testimony | None = None
    had_data: bool = False
    """Its bundle says that it has voted before."""
    members: tuple[Server, ...] = ()
    """Those that it waits for. While seats move, they are more than any one bundle names."""
    etcd_cluster_id: int = msgspec.field(default=0, name="history")
    """That of its data folder, if it has one."""
    token: str = ""
    """With which it founds etcd, or would."""
    applied: EpochMarkers | None = None
    noted: CommitNote | None = None

    @property
    def position(self) -> tuple[int, int]:
        return self.disk.position if self.disk else (-1, -1)

    @property
    def install_epoch(self) -> int | None:
        return self.applied.install_epoch if self.applied else None

    def has_logged(self, epoch_marker: int | None) -> bool:
        return self.disk is not None and epoch_marker in self.disk.epoch_markers

    def lacks(self, theirs: EpochMarkers | None) -> bool:
        if not (self.applied and theirs):
            return False
        is_closed = (
            self.install_epoch is None
            and theirs.install_epoch is not None
            and not self.has_logged(theirs.install_epoch)
        )
        return is_closed or (self.applied.recovery < theirs.recovery and not self.has_logged(theirs.recovery))


def left_behind(reports: Mapping[str, Report]) -> set[str]:
    """Those whose logs went on apart from the install's."""
    return {
        name
        for name, report in reports.items()
        if any(
            report.position >= other.position and report.lacks(other.applied) for other in reports.values()
        )
    }


def is_new(reports: Mapping[str, Report]) -> bool:
    """No log shows an election. Term 1 holds only the founding list of members, which etcd writes just after
    it has made the log."""
    disks = [report.disk for report in reports.values() if report.disk]
    return all(disk.member_id and disk.position[0] <= 1 for disk in disks)


def founding_token(reports: Mapping[str, Report]) -> str:
    """Founders must agree on it, so all take the first member's, unless another has begun."""
    return min((not report.running, name, report.token) for name, report in reports.items() if report.token)[
        2
    ]


def mixed_histories(reports: Mapping[str, Report]) -> str | None:
    """What an operator must decide, or None if the disks are of one history."""
    holders = _holders({name: report.etcd_cluster_id or None for name, report in reports.items()})
    if len(holders) < 2:
        latest = max((report.install_epoch or 0 for report in reports.values()), default=0)
        holders = _holders(
            {n: latest if r.has_logged(latest) else r.install_epoch for n, r in reports.items()}
        )
    if len(holders) < 2:
        return None
    groups = "; another on ".join(map(", ".join, holders))
    return (
        f"the disks hold different histories (one on {groups}), as after a restore or a start without disks, "
        "and are left untouched. Stop the servers whose history you do not want, and start each on its disk "
        "of the one that you do, or on an empty data folder"
    )


def failing_freshest(reports: Mapping[str, Report], member_count: int) -> str | None:
    """What an operator must mend, if a commit may be only on disks from which etcd fails to start.

    The fault may not be the disk's, or it may only be full. So `recover` does not give it up.
    """
    behind = left_behind(reports)
    logs = {name: report for name, report in reports.items() if report.disk and name not in behind}
    sound = [report.position for report in logs.values() if not report.damaged]
    fresher = sorted(name for name, report in logs.items() if all(report.position > each for each in sound))
    if len(sound) > member_count // 2 or any(report.led for report in reports.values()):
        return None
    instead = (
        "To give up its newest writes instead, stop that server, move only `etcd` out of its data folder, "
        "and start it"
    )
    for name, report in sorted(reports.items()):
        if report.unreadable:
            return f"{name} cannot read its etcd log ({report.unreadable}). Mend that. {instead}"
    if not fresher:
        return None
    return (
        f"etcd fails to start on {', '.join(fresher)}, whose log is fresher than the others. Mend the cause "
        f"that the server's log names, such as a full disk. {instead}"
    )


def _holders(etcd_cluster_ids: Mapping[str, int | None]) -> Collection[list[str]]:
    holders: dict[int, list[str]] = {}
    for name, etcd_cluster_id in sorted(etcd_cluster_ids.items()):
        if etcd_cluster_id is not None:
            holders.setdefault(etcd_cluster_id, []).append(name)
    return holders.values()


def obstacle(
    me: str,
    reports: Mapping[str, Report],
    members: Collection[str],
    voters: Collection[str] | None,
    excused: Collection[str] | None = None,
    vacant: Collection[str] = (),
) -> str | None:
    """Why `me` must wait, or None if it may start.

    `voters` and `vacant` come from the freshest running member, if one runs. `excused` is None unless an
    operator has agreed to go on with the disks at hand.
    """
    if any(report.led for report in reports.values()):
        return "joining the running etcd quorum"
    if mixed := mixed_histories(reports):
        return mixed
    if me in (behind := left_behind(reports)):
        return (
            "this disk holds another history than the others, as after `recover` or a start without disks, "
            "and is left untouched. Stop this server, move its data folder's contents away and start it"
        )
    failing = failing_freshest(reports, len(members))
    reports = {
        name: replace(each, disk=None, damaged=True, testimony=None, noted=None) if name in behind else each
        for name, each in reports.items()
    }
    absent = sorted({*members, *(voters or ())} - {*reports, *(excused or ())})
    if absent and (doubt := _doubt(me, reports, ", ".join(absent))):
        return (
            f"no etcd quorum is running, and {doubt}. "
            "Start every server, or run `switchback recover` if one is gone for good"
        )
    if is_new(reports):
        if emptied := sorted(
            name for name, report in reports.items() if report.had_data or report.etcd_cluster_id
        ):
            return (
                f"no server has etcd's data, which {', '.join(emptied)} once had. Put it back, or make it "
                "anew from the packs with `switchback rebuild`. To start empty, empty the data folder of "
                f"each and delete the file {HAD_DATA} from its bundle"
            )
        return None if not excused else "none of the servers that answer has etcd's data"
    if failing:
        return failing
    damaged = sorted(name for name, report in reports.items() if report.damaged)
    usable = {name: report for name, report in reports.items() if not report.damaged}
    if damaged and excused is None and sum(bool(r.disk) for r in usable.values()) <= len(members) // 2:
        return (
            f"etcd fails to start on {', '.join(damaged)}, and too few other disks have its data. "
            "Mend the cause that the log there names, or run `switchback recover`"
        )
    if excused is None and (loss := _loss(reports, voters or ())):
        return loss
    if voters is not None:
        usable = _candidates(reports, voters, vacant, excused or ())
    if me not in usable:
        return "waiting for the other members to form an etcd quorum"
    order = sorted(sorted(usable), key=lambda name: usable[name].position, reverse=True)
    best = usable[order[0]]
    if best.disk is not None and usable[me].position == best.position:
        return None
    others = {name for name, report in usable.items() if report.running and name != me}
    if voters is None or not any(usable[name].position == best.position for name in others):
        return f"waiting for {order[0]}, which has the freshest etcd log"
    if unseated := [name for name in vacant if name in reports.keys() - usable and reports[name].running]:
        return f"waiting for etcd on {unseated[0]}, which has lost its seat, to end"
    wanted = max(0, len(voters) // 2 + 1 - len(others))
    if me in [name for name in order if name not in others][:wanted]:
        return None
    return "waiting for fresher members to form an etcd quorum"


def _loss(reports: Mapping[str, Report], voters: Collection[str]) -> str | None:
    """Why a commit may be in none of the logs. Only voters count as emptied: others may never have run."""
    freshest = max(report.position for report in reports.values() if not report.damaged)
    etcd_cluster_ids = {report.disk.cluster_id for report in reports.values() if report.disk}
    recovery = max((report.applied.recovery for report in reports.values() if report.applied), default=0)
    notes = [report.noted for report in reports.values() if report.noted]
    # What an earlier note has beyond these logs is what `recover` gave up.
    notes = [note for note in notes if note.recovery is None or note.recovery >= recovery]
    if any(note.etcd_cluster_id in etcd_cluster_ids and note.position > freshest for note in notes):
        return OLDER_COPY
    emptied = sorted(name for name in voters if name in reports and not reports[name].disk)
    if len(emptied) <= len(voters) // 2:
        return None
    return (
        f"most of etcd's members have empty disks ({', '.join(emptied)}), and may alone have had the newest "
        "writes. Put a disk back, or run `switchback recover` and repeat recent halts and revocations"
    )


def _doubt(me: str, reports: Mapping[str, Report], absent: str) -> str | None:
    """Why the witnesses do not make up for the absent, or None if they do."""
    unbroken_members = [
        (report.testimony, report.position) for report in reports.values() if report.testimony
    ]
    known = unbroken_members[0][0] if unbroken_members else None
    if (
        known is None
        or any(testimony.etcd_members != known.etcd_members for testimony, _ in unbroken_members)
        or len(known.etcd_members)
        - min(t.placeholder_members for t, _ in unbroken_members)
        - len(unbroken_members)
        > len(known.etcd_members) // 2
    ):
        return f"{absent} may hold the newest writes"
    mine = reports.get(me) or Report()
    has_commits = all(
        mine.position >= position or testimony.committed <= mine.position < (testimony.committed[0] + 1, 0)
        for testimony, position in unbroken_members
    )
    if mine.damaged or not (mine.disk and mine.disk.member_id in known.etcd_members and has_commits):
        return (
            f"this disk is empty, out of date or damaged, so it must not start while {absent} may still run"
        )
    return None


def _candidates(
    reports: Mapping[str, Report], voters: Collection[str], vacant: Collection[str], excused: Collection[str]
) -> dict[str, Report]:
    """Those that may form the quorum. If the sound are too few, others join them from empty disks."""
    seated = {name: report for name, report in reports.items() if name in voters and name not in vacant}
    sound = {name: report for name, report in seated.items() if not report.damaged}
    if not vacant or len(sound) > len(voters) // 2:
        return sound
    spare = set(seated)
    if len(seated) <= len(voters) // 2 and any(name in voters and name not in vacant for name in excused):
        spare |= reports.keys() & vacant
    return {name: Report(running=reports[name].running) for name in spare} | sound
