"""Start this server's etcd member only when its vote can lose nothing.

Raft trusts a member to remember what it acknowledged. A disk that was emptied or rolled back breaks that,
and looks healthy from inside. So every start, a restart after a crash included, takes one of two ways:

- A quorum is running. While this member is stopped, the others commit one entry: the barrier. A majority
  without this member then holds all that it ever acknowledged, so what it forgot no longer matters. It
  starts from its disk. If that is empty, or etcd fails on it, the member is replaced: it joins under a new
  id as a learner, which has no vote, and is promoted once it has caught up.
- No quorum is running. The launchers compare logs, and start in the order that `turn` allows.

A member that is replaced sets its data aside until the new one has caught up, since the fault may not have
been the disk's. An etcd of the wrong version and a disk of another history are told apart beforehand, and
replace nothing.
"""

import asyncio
import logging
import random
import secrets
import shutil
import time
from collections.abc import Awaitable, Callable, Collection, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any, Literal, NamedTuple, NoReturn

import msgspec

from switchback.deploy.bundle import Bundle, Server
from switchback.deploy.children import RESTART_PAUSE_S, child, displaced, first
from switchback.deploy.etcd.admin import RECOVERED, EtcdAdmin, EtcdMember
from switchback.deploy.etcd.cluster_ids import etcd_cluster_id_of, why_foreign
from switchback.deploy.etcd.commit_note import CommitNote, read_note, write_note
from switchback.deploy.etcd.comparing import differs, is_out_of_step
from switchback.deploy.etcd.epoch_markers import read_epoch_markers
from switchback.deploy.etcd.keys import LAUNCHERS
from switchback.deploy.etcd.program import TIMER_SLACK_NS, environment, find_etcd
from switchback.deploy.etcd.sockets import limit_silence
from switchback.deploy.etcd.stalemate import goes_on_alone
from switchback.deploy.etcd.start_order import (
    Report,
    Testimony,
    founding_token,
    is_new,
    left_behind,
    obstacle,
)
from switchback.deploy.etcd.wal import Disk, commit_whole_log, read_disk
from switchback.durable import make_folder
from switchback.errors import InputError, UnavailableError
from switchback.http_client.pooled import HttpClient
from switchback.metadata.etcd import EtcdMeta
from switchback.metadata.watched_key import WatchedKey
from switchback.periods import next_period

POLL_S = 0.1
EXCUSE_S = 60.0
STALEMATE_EVERY_S = 1.0
DAMAGED_S = 30.0
"""How long a member that failed twice stands aside before it tries its disk again, unless room is made."""
SETTLED_S = 30.0
"""A failure later than this after a start is not blamed on the disk that it started from."""
CATCH_UP_ROUND_S = 5.0
CATCH_UP_ROUNDS = 6
NOTE_EVERY_S = 1.0
COMPARE_S = 300.0
COMPARE_ONE_KEY_S = 5.0
ROOM_BYTES = 128 << 20
"""etcd claims two log files ahead. With less room, a new member would fail as the old one did."""
_DIFFERS = "this etcd member's data differs from that of the others"
log = logging.getLogger(__name__)


class Start(NamedTuple):
    etcd_members: list[EtcdMember] | None = None
    """With these, start from an empty disk. Otherwise from the disk as it is."""
    token: str = ""
    """With this, found etcd, from an empty disk too."""
    alone: bool = False
    """As the only member. See `stalemate`."""


class Guard:
    def __init__(self, bundle: Bundle, data_dir: Path, bind: str, http: HttpClient) -> None:
        machine = bundle.machine()
        self._bundle, self._data_dir, self._bind, self._http = bundle, data_dir, bind, http
        self._me = machine.server
        self._members = self._named = machine.members if self._me.etcd else (*machine.members, self._me)
        self._others = [member for member in self._members if member != self._me]
        self._old_data_dir = data_dir.with_name(f"{data_dir.name}.old")
        self._etcd = find_etcd()
        self._admin = EtcdAdmin(http)
        self._running = False
        self._token = secrets.token_hex()
        self._failures = 0
        self._damaged_until_s = 0.0
        self._failed_for_room = False
        self._excused: Collection[str] = ()
        self._excused_until_s = 0.0
        self._recoveries, self._last_recovery = WatchedKey(RECOVERED), 0
        self._recovers = False
        """It started on an operator's word, and has yet to leave the epoch marker of that."""
        self.waiting: str | None = "starting"
        """What keeps this member from voting in a quorum, or None."""
        self.misfit: str | None = None
        """Why this machine's etcd program or disk cannot join, until an operator changes something."""

    async def run(self) -> None:
        while True:
            try:
                await self._run_etcd(await self._permission())
            except (UnavailableError, OSError) as error:
                self._wait(f"cannot start etcd: {error}")
            except (LookupError, TypeError, ValueError) as error:  # No reason to end the server too.
                log.exception("an answer from etcd or a launcher was not as expected")
                self._wait(f"cannot start etcd: {error!r}")
            self._running, self._token = False, secrets.token_hex()
            await asyncio.sleep(RESTART_PAUSE_S * min(max(1, self._failures - 1), 10))

    async def report(self) -> Report:
        status, etcd_members = None, None
        if self.waiting is None:
            with suppress(UnavailableError):
                if int((status := await self._admin.status(self._me)).get("leader", 0)):
                    return Report(running=True, led=True)
                etcd_members = await self._admin.etcd_members(self._me)
        noted = await asyncio.to_thread(read_note, self._bundle.had_data_file)  # First, or it could be ahead.
        try:
            disk = await asyncio.to_thread(read_disk, self._data_dir)
            etcd_cluster_id = await asyncio.to_thread(etcd_cluster_id_of, self._data_dir.parent, disk)
        except FileNotFoundError:  # A file was moved meanwhile, so the next call will do.
            raise
        except OSError as error:
            return Report(
                running=self._running,
                damaged=True,
                unreadable=str(error),
                disk=Disk(0, (0, 0)),
                members=self._members,
                token=self._token,
                noted=noted,
            )
        applied = await asyncio.to_thread(read_epoch_markers, self._data_dir) if disk else None
        damaged = self._failures >= 2 and time.monotonic() < self._damaged_until_s
        mended = self._failed_for_room and self._has_room()
        return Report(
            running=self._running,
            damaged=damaged and not mended,
            disk=disk,
            testimony=self._testimony(status, etcd_members, disk)
            if etcd_members and disk and not self.waiting
            else None,
            had_data=self._bundle.had_data_file.exists(),
            members=self._members,
            etcd_cluster_id=etcd_cluster_id,
            token=self._token,
            applied=applied,
            noted=noted,
        )

    def _testimony(self, status: Any, etcd_members: list[EtcdMember], disk: Disk) -> Testimony | None:
        """They were read in this order, so a change of seats in between is in the log."""
        index = int(status["raftIndex"])
        voters = {etcd_member.peer_url for etcd_member in etcd_members if not etcd_member.learner}
        if (
            disk.members_changed_by <= int(status["raftAppliedIndex"]) == index <= disk.position[1]
            and voters == {member.etcd_peer_url for member in self._members}
            and len(voters) == len(etcd_members)
        ):
            return Testimony(
                etcd_members=frozenset(etcd_member.id for etcd_member in etcd_members),
                placeholder_members=sum(etcd_member.vacant for etcd_member in etcd_members),
                committed=(int(status["raftTerm"]), index),
            )
        return None

    def excuse(self, names: Collection[str]) -> None:
        """The operator's word that these members' disks are not to be waited for."""
        log.warning("an operator asked to form a quorum without %s", ", ".join(names) or "damaged disks")
        self._excused, self._excused_until_s = names, time.monotonic() + EXCUSE_S

    def _has_room(self) -> bool:
        existing = next(folder for folder in (self._data_dir, *self._data_dir.parents) if folder.exists())
        return shutil.disk_usage(existing).free >= ROOM_BYTES

    def _wait(self, reason: str) -> None:
        if reason != self.waiting and not self.misfit:
            log.info("%s", reason)
        self.waiting = reason

    async def _find_etcd(self) -> None:
        """A package manager may have changed it since the last start."""
        try:
            found = await asyncio.to_thread(find_etcd)
        except InputError as error:
            raise UnavailableError(str(error)) from error
        if found != self._etcd:
            self._etcd, self.misfit, self._failures = found, None, 0

    def _refuse(self, misfit: str) -> NoReturn:
        if misfit != self.misfit:
            log.error("%s", misfit)
        self.misfit, self._failures = misfit, 0
        raise UnavailableError(misfit)

    async def _check_program_and_room(self, via: Server) -> None:
        """The causes of failure that a new member would share."""
        if misfit := self._etcd.misfit(await self._admin.cluster_version(via)):
            self._refuse(misfit)
        self.misfit = None
        if self._failures and not self._has_room():
            raise UnavailableError(f"it needs {ROOM_BYTES >> 20} MiB free in {self._data_dir}")

    async def _permission(self) -> Start:
        await self._find_etcd()
        way: Server | Start = await first(*map(self._quorum_at, self._others), self._turn())
        return way if isinstance(way, Start) else await self._rejoin(way)

    async def _quorum_at(self, member: Server) -> Server:
        while True:
            with suppress(UnavailableError):
                await self._admin.barrier(member)
                return member
            await asyncio.sleep(POLL_S)

    async def _rejoin(self, via: Server) -> Start:
        """After the barrier."""
        if foreign := await why_foreign(self._admin, via, self._data_dir.parent):
            self._refuse(foreign)
        await self._admin.check_not_removed(via, self._me.name)
        await self._check_program_and_room(via)
        make_folder(self._data_dir)
        etcd_members = await self._admin.etcd_members(via)
        disk = await asyncio.to_thread(read_disk, self._data_dir)
        if etcd_member := self._my_etcd_member(etcd_members):
            if disk and disk.member_id == etcd_member.id and not self._failures:
                return Start()
            if not (disk or etcd_member.used or etcd_member.vacant or self._failures):
                return Start(etcd_members)
            why = (
                "was away for long"
                if etcd_member.vacant
                else "has an empty or old disk, or failed to start from it"
            )
            log.warning("replacing this etcd member, which %s", why)
            await self._admin.call(via, "cluster/member/remove", ID=etcd_member.id)
        await self._evict_dead_learners(via, etcd_members)
        await self._admin.call(via, "cluster/member/add", peerURLs=[self._me.etcd_peer_url], isLearner=True)
        for member in self._others:  # A joining etcd may ask any of them for the list.
            with suppress(UnavailableError):
                await self._admin.call(member, "kv/range", timeout_s=0.5, key="AA==")
        etcd_members = await self._admin.etcd_members(via)
        if not ((etcd_member := self._my_etcd_member(etcd_members)) and etcd_member.learner):
            raise UnavailableError("the others took back the seat that this member had just been given")
        return Start(etcd_members)

    async def _evict_dead_learners(self, via: Server, etcd_members: list[EtcdMember]) -> None:
        """etcd allows one learner at a time. It has no vote, so removing it is always safe."""
        learners = {etcd_member.peer_url: etcd_member for etcd_member in etcd_members if etcd_member.learner}
        for member in self._others:
            if (etcd_member := learners.get(member.etcd_peer_url)) and await self._ask(member) is None:
                await self._admin.call(via, "cluster/member/remove", ID=etcd_member.id)

    async def _turn(self) -> Start:
        while True:
            began_s = time.monotonic()
            try:
                if await self._survey():
                    self._running = True  # Say so, then look again: of two that race, one sees the other.
                    if start := await self._survey():
                        return start
            except UnavailableError as error:
                self._wait(f"cannot start etcd: {error}")
            self._running = False
            await asyncio.sleep(POLL_S * random.uniform(0.5, 1.5) + min(2.0, time.monotonic() - began_s))

    async def _reports(self) -> dict[str, Report]:
        answers = await asyncio.gather(*map(self._ask, members := self._members))
        return {member.name: report for member, report in zip(members, answers, strict=True) if report}

    async def _survey(self) -> Start | None:
        reports = await self._reports()
        running = [m for m in self._others if (r := reports.get(m.name)) and r.running and r.disk]
        running.sort(key=lambda member: reports[member.name].position, reverse=True)
        etcd_members, voters = None, None
        if running:
            with suppress(UnavailableError):
                etcd_members = await self._admin.etcd_members(running[0])
                if self._meet(etcd_members):
                    return await self._survey()
                voters = [self._name(etcd_member) for etcd_member in etcd_members if not etcd_member.learner]
        vacant = [self._name(etcd_member) for etcd_member in etcd_members or () if etcd_member.vacant]
        excused = self._excused if time.monotonic() < self._excused_until_s else None
        names = [member.name for member in self._members]
        if reason := obstacle(self._me.name, reports, names, voters, excused, vacant):
            self._wait(reason)
            return None
        disk = reports[self._me.name].disk
        if is_new(reports):
            self._token = founding_token(reports)
            return Start(token=self._token)
        if etcd_members is None:
            return Start()
        etcd_member = self._my_etcd_member(etcd_members)
        compared = reports.keys() - left_behind(reports)
        freshest = disk and all(reports[name].position <= disk.position for name in compared)
        mine = disk and (freshest or (etcd_member and etcd_member.id == disk.member_id))
        if mine and not reports[self._me.name].damaged and self._me.name not in vacant:
            return Start()
        await self._check_program_and_room(running[0])
        return Start(etcd_members)

    def _meet(self, etcd_members: list[EtcdMember]) -> bool:
        """Return whether etcd has members that this bundle is too old to name. They are asked from now on."""
        before, members = self._members, self._named
        known = {member.etcd_peer_url for member in members}
        self._members = (
            *members,
            *(etcd_member.server for etcd_member in etcd_members if etcd_member.peer_url not in known),
        )
        self._others = [member for member in self._members if member != self._me]
        return not {*self._members} <= {*before}

    async def _ask(self, member: Server) -> Report | None:
        with suppress(UnavailableError):
            answer = await self._http.call(member.name, f"{member.launcher_url}/member", timeout_s=30)
            return msgspec.json.decode(answer, type=Report)
        return None

    async def _run_etcd(self, start: Start) -> None:
        self._running, self._damaged_until_s = True, 0.0
        self._recovers |= time.monotonic() < self._excused_until_s
        peers = {member.name: member.etcd_peer_url for member in self._members}
        if start.etcd_members is not None:
            peers = {self._name(etcd_member): etcd_member.urls for etcd_member in start.etcd_members}
        if start.etcd_members is not None or start.token:
            self._set_data_aside()
        if start.alone:
            await asyncio.to_thread(commit_whole_log, self._data_dir)
        make_folder(self._data_dir / "member")
        self._wait("etcd is starting")
        command = self._etcd.command(self._bundle, self._data_dir, self._bind, peers, start.token)
        command += ["--force-new-cluster"] if start.alone else []
        began_s = time.monotonic()
        variables = environment(len(self._members))
        async with child(command, grace_s=2.0, env=variables, timer_slack_ns=TIMER_SLACK_NS) as process:
            ending = await first(
                process.wait(),
                displaced(self._data_dir / "member"),
                self._watch(process.pid),
                self._stalemate(),
            )
        if isinstance(ending, Start):
            return await self._run_etcd(ending)
        self._wait(f"etcd ended with status {process.returncode}")
        # A negative status is a signal from outside, which says nothing of the disk.
        crashed = isinstance(ending, int) and ending >= 0 and time.monotonic() < began_s + SETTLED_S
        if crashed or ending == "unfit":
            self._failures += 1
            self._damaged_until_s, self._failed_for_room = time.monotonic() + DAMAGED_S, not self._has_room()

    async def _stalemate(self) -> Start:
        """Return only if this member should go on alone."""
        while True:
            await next_period(STALEMATE_EVERY_S)
            if time.monotonic() < self._excused_until_s:
                with suppress(UnavailableError):
                    if await self._goes_on_alone():
                        log.warning(
                            "half of etcd's voters are gone, so the others will join this member anew"
                        )
                        return Start(alone=True)

    async def _goes_on_alone(self) -> bool:
        applied = 0 if self.waiting else int((await self._admin.status(self._me))["raftAppliedIndex"])
        self._meet(etcd_members := await self._admin.etcd_members(self._me))
        reports, voters = (
            await self._reports(),
            [self._name(etcd_member) for etcd_member in etcd_members if not etcd_member.learner],
        )
        disk = reports[self._me.name].disk if self._me.name in reports else None
        is_sure = disk is not None and 0 < applied >= disk.members_changed_by
        return goes_on_alone(self._me.name, reports, voters, self._excused, is_sure)

    def _set_data_aside(self) -> None:
        """If some is aside already, no member has caught up since, and that is the better copy."""
        with suppress(FileNotFoundError):
            if self._old_data_dir.exists() or not self._has_room():
                shutil.rmtree(self._data_dir)
            else:
                self._data_dir.rename(self._old_data_dir)

    async def _watch(self, pid: int) -> Literal["unfit"]:
        """Return only if this member should be replaced."""
        await first(self._catch_up(), self._left_behind())
        try:
            limit_silence(pid, self._me.port + 4)
        except OSError as error:
            log.info("etcd will be slow to give up a dead connection: %s", error)
        await first(
            self._compare(differs, COMPARE_S),
            self._compare(is_out_of_step, COMPARE_ONE_KEY_S),
            self._keep_noting(),
        )
        return "unfit"

    async def _keep_noting(self) -> None:
        own = EtcdMeta([self._me.etcd_url], self._bundle.tls(), LAUNCHERS)
        try:
            await first(self._recoveries.run(own), self._note_often())
        finally:
            self._recoveries = WatchedKey(RECOVERED)
            await own.close()

    async def _note_often(self) -> None:
        while True:
            await next_period(NOTE_EVERY_S)
            await self._note()

    async def _note(self) -> None:
        """etcd gives the term of the last entry that it has applied."""
        with suppress(UnavailableError, ValueError):  # A damaged key has no date.
            status = await self._admin.status(self._me)
            position = int(status["raftTerm"]), int(status["raftAppliedIndex"])
            if self._recoveries.is_due:
                with self._recoveries.reading():
                    self._last_recovery = await self._admin.last_recovery(self._me)
            note = CommitNote(int(status["header"]["cluster_id"]), position, self._last_recovery)
            await asyncio.to_thread(write_note, self._bundle.had_data_file, note)

    async def _compare(
        self, is_unlike: Callable[[EtcdAdmin, Server, Sequence[Server]], Awaitable[bool]], every_s: float
    ) -> None:
        while not self.waiting:
            await next_period(every_s)
            with suppress(UnavailableError):
                if await is_unlike(self._admin, self._me, self._others):
                    self._wait(_DIFFERS)

    async def _left_behind(self) -> None:
        """Return once a quorum has run for long without this member. Each try is given longer."""
        for _ in range(CATCH_UP_ROUNDS * (self._failures + 1)):
            await asyncio.sleep(CATCH_UP_ROUND_S)
            await first(*map(self._quorum_at, self._others))
        self._wait("etcd does not catch up with the running quorum")

    async def _catch_up(self) -> None:
        while self.waiting:
            await asyncio.sleep(POLL_S)
            with suppress(UnavailableError):
                if (status := await self._admin.status(self._me)).get("isLearner"):
                    via = await first(*map(self._quorum_at, self._others))
                    await self._admin.call(via, "cluster/member/promote", ID=status["header"]["member_id"])
                if self._recovers:
                    await self._admin.mark_recovered(self._me)
                    self._recovers = False
                if await differs(self._admin, self._me, self._others):
                    return self._wait(_DIFFERS)
                if (
                    etcd_member := self._my_etcd_member(await self._admin.etcd_members(self._me))
                ) and etcd_member.marker:
                    urls = [etcd_member.peer_url]
                    await self._admin.call(
                        self._me, "cluster/member/update", ID=etcd_member.id, peerURLs=urls
                    )
                await self._note()
                shutil.rmtree(self._old_data_dir, ignore_errors=True)
                self.waiting, self.misfit, self._failures, self._excused_until_s = None, None, 0, 0.0
        log.info("etcd has caught up, and votes")

    def _my_etcd_member(self, etcd_members: list[EtcdMember]) -> EtcdMember | None:
        return next(
            (etcd_member for etcd_member in etcd_members if etcd_member.peer_url == self._me.etcd_peer_url),
            None,
        )

    def _name(self, etcd_member: EtcdMember) -> str:
        return next(
            (m.name for m in self._members if m.etcd_peer_url == etcd_member.peer_url), f"{etcd_member.id:x}"
        )
