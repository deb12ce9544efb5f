"""Nodes show whether all servers have come back from older disks. Nothing on those disks can.

1. A Hello says which batches of its stream have had an Ack. If the log lacks one, the servers went on past
   what they now have. That lost history may have sealed any block, and halted any experiment.
2. It counts only if the node's latest grant is of this opening, and is later than the last rollback. A
   restore, an `init` and a rollback that is known already all leave nodes ahead of the logs. A node whose
   credential covers only some clusters must also show that Ack's signature, or it could end others' runs.
3. An owner that was paused may only be behind its successor, so it first reads that the log is still its own.
   Then, before that Hello is taken, every experiment is halted and the key `rollback` is written. So if this
   owner fails, the next hears the same. From then on grants outrank those of the lost history.
4. Given that key, each shard names its unsealed blocks as lost, up to the latest time that any clock or the
   witness shows, and seals none of them. Those that were sealed before the witness came are named by
   `sealed_again`, from the date in its Ack's signature.
5. A block that had all its reports needs no node to return. So a new owner does not seal one until some
   node has returned, or has been waited for as long as for any report. If none returns, nothing can tell.
"""

import logging
import secrets
from collections.abc import Iterator
from functools import partial

import msgspec
from blake3 import blake3
from msgspec.structs import replace

from switchback.errors import UnavailableError
from switchback.ledger import lost, sealing
from switchback.ledger.ledger import Ledger
from switchback.ledger.shards import FIRST
from switchback.log.chain import LogWriter, decode_head
from switchback.server.catalog.catalog import ROLLED_BACK, Catalog
from switchback.server.catalog.endings import SKETCH_BYTES
from switchback.server.ingest.errands import Errand, ErrandList, Stores
from switchback.wire.messages import Hello

_PROOF_BYTES = 8
_signed = msgspec.msgpack.Decoder(tuple[int, int])
"""A signature has the Ack's time, the `revisions_before` of the last rollback that was known, a sketch of the
credentials that have ended, and the proof. That of 0.8.0 has no sketch."""
_WITH_SKETCH = b"sketch"
"""It is in the proof, so a server of 0.8.0 takes such a signature for none."""

log = logging.getLogger(__name__)


class RollbackCheck:
    def __init__(
        self, ledger: Ledger, own_log: LogWriter, catalog: Catalog, errands: ErrandList, server_token: str
    ) -> None:
        self._log = own_log
        self._key = blake3(server_token.encode(), derive_key_context="switchback ack").digest()
        self._ledger, self._catalog, self._errands = ledger, catalog, errands
        self._log_end_us = ledger.state.at_us
        self._awaited = set(ledger.state.roster.streams)
        """The streams that its log had, until one returns. One that joins later was not away."""
        self._noting: Errand[bool] | None = None
        self._witnesses: set[str] = set()
        """The streams for which it has noted one, so that none can do it twice."""
        self._named: set[tuple[str, int]] = set()
        """The experiments whose blocks it has begun to name as lost, each with the time of the rollback."""

    def admits(self, hello: Hello, next_seq: int) -> bool:
        """`next_seq` is the first batch of its stream that the log lacks."""
        if self._shows_rollback(hello, next_seq):
            if not (self._is_noting or hello.stream in self._witnesses):
                self._note(hello)
            return not self._is_noting
        if hello.stream in self._awaited and not hello.is_forwarder:
            self._awaited.clear()
        return True

    def sign(self, hello: Hello, next_seq: int) -> bytes:
        said = msgspec.msgpack.encode((self._ledger.state.at_us, self._catalog.rollback.revisions_before))
        said += self._catalog.access.sketch.to_bytes(SKETCH_BYTES)
        return said + self._proof(
            hello, next_seq, self._catalog.restoration.install_epoch, _WITH_SKETCH + said
        )

    def holds_seals(self, blind_us: float) -> bool:
        return self._is_noting or self._loses_blocks() or self._waits_for_a_node(blind_us)

    @property
    def _is_noting(self) -> bool:
        return self._noting is not None and self._noting.result is None

    def _proof(self, hello: Hello, next_seq: int, install_epoch: int, said: bytes) -> bytes:
        ack = f"{hello.stream} {hello.role} {next_seq} {install_epoch} {hello.cluster} "
        return blake3(ack.encode() + said, key=self._key).digest(_PROOF_BYTES)

    def _signed(self, hello: Hello) -> tuple[int, int | None]:
        """Its last Ack's time and sketch. 0 unless it can prove them, or if a known rollback came since."""
        answered = hello.answered
        assert answered
        said, proof = answered.signature[:-_PROOF_BYTES], answered.signature[-_PROOF_BYTES:]
        proof_of, sketch = partial(self._proof, hello, answered.next_seq, answered.install_epoch), None
        if secrets.compare_digest(proof, proof_of(_WITH_SKETCH + said)):
            said, sketch = said[:-SKETCH_BYTES], int.from_bytes(said[-SKETCH_BYTES:])
        elif not secrets.compare_digest(proof, proof_of(said)):
            return 0, None
        at_us, revisions_before = _signed.decode(said)
        return (at_us, sketch) if revisions_before >= self._catalog.rollback.revisions_before else (0, None)

    def _shows_rollback(self, hello: Hello, next_seq: int) -> bool:
        answered, catalog = hello.answered, self._catalog
        if answered is None or answered.next_seq <= next_seq:
            return False
        is_ours = answered.install_epoch == catalog.restoration.install_epoch
        if not is_ours or answered.revision < catalog.rollback.revisions_before:
            return False
        # The key changes with the servers' token, so a signature is asked for only where it must be.
        if (credential := catalog.access.identify(hello.token)) and credential.scope.is_whole:
            return True
        return self._signed(hello)[0] > 0

    def _note(self, hello: Hello) -> None:
        known, witness = self._catalog.rollback, f"{hello.node} of {hello.cluster}"
        (answered_us, sketch), granted = self._signed(hello), hello.answered.revision if hello.answered else 0

        async def work(stores: Stores) -> bool:
            head = (await stores.meta.transact(read=[self._log.key])).entries.get(self._log.key)
            if head and decode_head(head.value).epoch > self._log.head.epoch:
                raise UnavailableError("another owner has claimed its log")
            log.error("%s, as %s shows, so every experiment ends", ROLLED_BACK, witness)
            await self._catalog.note_rollback(known, witness, answered_us, granted, sketch)
            return True

        self._witnesses.add(hello.stream)
        self._noting = self._errands.add(Errand("the note of a rollback", work, urgent=True))

    def _loses_blocks(self) -> bool:
        """Whether it still has some that the lost history may have sealed."""
        rollback, records, state = self._catalog.rollback, self._catalog.records, self._ledger.state
        if not rollback.experiments:
            return False
        names = {
            plan.experiment
            for plan in state.unsealed()
            if plan.experiment in rollback.experiments and plan.start_us < rollback.end_us
            if (record := records.get(plan.experiment)) and plan.block < record.blocks
        }
        first_of = lost.first_unsealed if state.start == FIRST else lost.first_open
        for name in sorted(names):
            if (name, rollback.at_us) not in self._named:
                self._named.add((name, rollback.at_us))
                self._name_as_lost(name, first_of(self._ledger, name))
        return bool(names)

    def _name_as_lost(self, experiment: str, first_block: int) -> None:
        async def work(_: Stores) -> bool:
            first_blocks = {self._ledger.state.cluster: first_block}
            await self._catalog.lose_to_rollback(experiment, first_blocks, self._catalog.rollback.at_us)
            return True

        self._errands.add(Errand("the naming of its lost blocks", work, urgent=True))

    def _waits_for_a_node(self, blind_us: float) -> bool:
        if self._awaited and not any(self.awaited(blind_us)):
            self._awaited.clear()
        return bool(self._awaited)

    def awaited(self, blind_us: float) -> Iterator[str]:
        """The streams of rule 5. A block that ends after the log does waits for every node anyway."""
        state, end_us = self._ledger.state, self._log_end_us
        for plan in state.unsealed() if self._awaited else ():
            if plan.end_us <= end_us:
                streams = sealing.awaited(state, replace(plan, end_us=end_us + 1), blind_us=blind_us)
                yield from filter(self._awaited.__contains__, streams)
