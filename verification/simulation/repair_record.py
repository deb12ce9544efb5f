"""What readers, nodes and the operator were told, and what must be true of it after each repair.

1. `seals`: a published seal stays, unless its block is named as lost, or an older copy lacks its run.
2. `losses`: a block is named as lost only by a command that said so, or at the operator's word.
3. `rows`: a seal has every request that was stamped for its block, but for those of the nodes that it names.
4. `stops`: a halt, a pause and a revocation hold, unless the operator restored a backup from before them. No
   node runs treatment after a pause was confirmed.
5. `agreement`: once `give-up` has run, it and `audit` find nothing wrong.
6. `progress`: in the end a run gets new seals with rows, in every cluster that has a node.
"""

import asyncio
from collections import Counter, defaultdict

from switchback.api.scans import Audited
from switchback.backup.give_up import GivenUp, give_up_in
from switchback.backup.rosters import FORGOTTEN
from switchback.clock import SECOND_US
from switchback.ledger.seal import Seal
from switchback.log.chain import read_cluster_heads
from switchback.log.retention import RETENTION, policy_in
from switchback.schedule.versions import ExperimentRecord
from switchback.server.catalog.catalog import CREDENTIALS, ROLLED_BACK
from switchback.server.catalog.credentials import decode_credential
from switchback.server.scans.audit import audit
from switchback.server.scans.scan import Scan
from switchback.wire.stamp import Status
from verification.simulation.clocks import true_us
from verification.simulation.rebuilds import Operator, packs_of
from verification.simulation.servers import Server
from verification.simulation.users import Users
from verification.simulation.world import World

Place = tuple[str, str, int]
"""An experiment, a cluster and a block."""
_EDGE_US = SECOND_US // 5


class RepairRecord:
    def __init__(self, world: World) -> None:
        self.failures = defaultdict[str, list[str]](list)
        self.may_show_rollback = False
        """To a rebuild, a damaged last step looks like a torn one. Only its nodes can tell, at any time."""
        self._world = world
        self._published: dict[Place, Seal] = {}
        self._lost: set[Place] = set()
        """Those that have been named, or that a command said it had given up."""
        self._accepts_loss = False
        self._back_to_us: int | None = None
        """The date of the copy that the last repair went back to."""
        self._halts_us: dict[str, int] = {}
        self._pauses_us: dict[tuple[str, str], int] = {}
        self._revocations_us: dict[str, int] = {}
        self._on_control: list[tuple[str, int, int]] = []
        self._confirmed_us: dict[str, int] = {}

    def halted(self, name: str) -> None:
        if self._records()[name].halted_us is not None:
            self._halts_us[name] = true_us()

    def paused(self, name: str, id: str, is_confirmed: bool) -> None:
        self._pauses_us[name, id] = true_us()
        if is_confirmed:
            self._world.evidence.counts["repair.pause_confirmed"] += 1
            self._confirmed_us.setdefault(name, true_us())

    def resumes(self, name: str) -> None:
        self._pauses_us = {key: at_us for key, at_us in self._pauses_us.items() if key[0] != name}
        if since_us := self._confirmed_us.pop(name, None):
            self._on_control.append((name, since_us, true_us()))

    def revoked(self, id: str) -> None:
        self._revocations_us[id] = true_us()

    def accept_loss(self) -> None:
        self._accepts_loss = True

    def given_up(self, said: GivenUp) -> None:
        for each in said.blocks:
            blocks = range(each.first_block, each.last_block + 1)
            self._lost |= {(each.experiment, each.cluster, block) for block in blocks}

    def restored(self, backup_us: int) -> None:
        """The command gives the backup's date."""
        self._accepts_loss, self._back_to_us = True, backup_us
        self._halts_us = {key: us for key, us in self._halts_us.items() if us < backup_us}
        self._pauses_us = {key: us for key, us in self._pauses_us.items() if us < backup_us}
        self._revocations_us = {key: us for key, us in self._revocations_us.items() if us < backup_us}

    def rolled_back(self, snapshot_us: int) -> None:
        """Every run must end. Not every revocation is repeated, which is a known issue."""
        self.restored(snapshot_us)
        self._halts_us = dict.fromkeys(self._records(), true_us())
        self._pauses_us = {}
        for name in list(self._confirmed_us):  # Until a node shows the rollback, grants are the snapshot's.
            self._on_control.append((name, self._confirmed_us.pop(name), snapshot_us))

    async def read(self) -> dict[Place, Seal]:
        self._world.evidence.seen.clear()
        await Users(self._world.install).read()
        seals: dict[Place, Seal] = {}
        records = self._records()
        for _, seal in self._world.evidence.seen:
            place = name, cluster, block = seal.plan.experiment, seal.cluster, seal.plan.block
            if name in records and not records[name].is_lost(cluster, block):
                first = self._published.setdefault(place, seal)
                if seals.setdefault(place, seal).digest() != first.digest() or seal != seals[place]:
                    self._fail("seals", f"{place} has another seal")
        return seals

    async def check(self) -> None:
        seals, records = await self.read(), self._records()
        named = {
            (name, cluster, block)
            for name, record in records.items()
            for cluster in record.clusters()
            for span in record.lost_in(cluster)
            for block in range(*span)
        }
        self._lost |= {  # `resume` says from which block a restored run goes on.
            (name, cluster, block)
            for name, record in records.items()
            for gap in record.gaps
            for cluster, first in gap.first_blocks.items()
            for block in range(first, gap.end_block)
            if gap.cause == "restore" or (gap.cause == "rollback" and self.may_show_rollback)
        }
        if not self._accepts_loss and (unsaid := named - self._lost):
            self._fail("losses", f"no command said that {min(unsaid)} and {len(unsaid) - 1} more are lost")
        for place in sorted(self._published.keys() - seals.keys()):
            seal, record = self._published[place], records.get(place[0])
            is_later = self._back_to_us is not None and seal.sealed_us > self._back_to_us - SECOND_US
            is_beyond = is_later and (record is None or place[2] >= record.blocks)
            if not (place in named or is_beyond or place in self._lost):
                self._fail("seals", f"the seal of {place} is gone, and its block is not named as lost")
            elif self._back_to_us is not None and not is_later and place not in self._lost:
                self._fail("losses", f"{place} is lost, though the copy had its seal")
            self._lost.add(place)
        self._lost |= named
        self._accepts_loss, self._back_to_us = False, None
        self._check_rows(seals)
        self._check_stops(records)
        server = self._world.install.machines["s1"].server
        await server.process.spawn(self._check_agreement(server, seals))

    async def check_goes_on(self) -> None:
        since_us = true_us()
        await asyncio.sleep(30)
        await self.check()
        seals, serving = (
            await self.read(),
            {node.client.cluster for node in self._world.nodes if node.serving},
        )
        for record in (each for each in self._records().values() if each.halted_us is None):
            later = (
                s for s in seals.values() if s.plan.experiment == record.name and s.plan.start_us > since_us
            )
            if stuck := serving - {seal.cluster for seal in later if sum(seal.confirmed)}:
                self._fail("progress", f"{record.name} counts nothing more in {min(stuck)}")

    def _check_rows(self, seals: dict[Place, Seal]) -> None:
        least, most = Counter[Place](), Counter[Place]()
        records = self._records().values()
        for served in self._world.evidence.requests:
            at_us, client = served.finished_us or 0, served.client
            for record in records if at_us else ():
                blocks = {record.experiment.block_at(at_us + off_us) for off_us in (-_EDGE_US, _EDGE_US)}
                most.update((record.name, client.cluster, block) for block in blocks)
                seal = seals.get(place := (record.name, client.cluster, min(blocks)))
                is_stamped = any(
                    (each.experiment, each.block, each.status) == (record.name, place[2], Status.CONFIRMED)
                    for each in served.stamps
                )
                if seal and len(blocks) == 1 and is_stamped and not _excuses(seal, record, client.stream):
                    least[place] += 1
        for place, seal in seals.items():
            if not least[place] <= (count := sum(seal.counts.values())) <= most[place]:
                self._fail("rows", f"{place} has {count} rows, and not {least[place]} to {most[place]}")

    def _check_stops(self, records: dict[str, ExperimentRecord]) -> None:
        for name in self._halts_us.keys() & records.keys():
            if not records[name].is_halted_for_good:
                self._fail("stops", f"{name} is not halted")
        for name, id in self._pauses_us:
            if records[name].halted_us is None and all(each.id != id for each in records[name].open_pauses):
                self._fail("stops", f"{id} of {name} is undone")
        for id in self._revocations_us:
            entry = self._world.install.metadata.entries.get(CREDENTIALS + id)
            if entry and decode_credential(entry.value).works(None):
                self._fail("stops", f"the revoked {id} works")
        spans = [*self._on_control, *((name, us, true_us()) for name, us in self._confirmed_us.items())]
        for name, from_us, to_us in spans:
            during = (each for each in self._world.evidence.requests if from_us < each.began_us < to_us)
            if treated := {each.client.name for each in during if each.arms[name] == "treatment"}:
                self._fail("stops", f"{min(treated)} ran treatment of {name} after its pause was confirmed")

    async def _check_agreement(self, server: Server, seals: dict[Place, Seal]) -> None:
        if lost := (await give_up_in(Operator(server), packs_of(self._world.install), False, "")).packs:
            self._fail("agreement", f"`give-up` still misses {lost}")
        expiry = policy_in(await server.meta.transact(read=[RETENTION])).expiry
        for name, cluster in sorted({place[:2] for place in seals}):
            _, heads = await read_cluster_heads(server.meta, cluster)
            digests = {
                place[2]: seal.digest() for place, seal in seals.items() if place[:2] == (name, cluster)
            }
            scan = Scan(
                "audit", self._records()[name], cluster, heads.pop(""), 0, digests, {}, expiry, (), heads
            )
            async for event in audit(server.store, scan):
                for each in event.problems if isinstance(event, Audited) else ():
                    self._fail(
                        "agreement", f"`audit` of {name} in {cluster}, block {each.block}: {each.problem}"
                    )

    def _records(self) -> dict[str, ExperimentRecord]:
        return {record.name: record for record in self._world.records()}

    def _fail(self, rule: str, problem: str) -> None:
        self._world.evidence.note(f"BROKEN {problem}")
        self.failures[rule].append(problem)


def _excuses(seal: Seal, record: ExperimentRecord, stream: str) -> bool:
    """It names the stream. Or it follows a rollback's halt, and omits a forgotten one: a known issue."""
    if all(member.stream != stream for member in seal.roster):
        if record.halt_reason == ROLLED_BACK and seal.plan.start_us >= (record.halted_us or 0):
            return True
        if any(span.node == FORGOTTEN for span in seal.missing):
            return True
    return any(span.stream == stream for span in seal.missing)
