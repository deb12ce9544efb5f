"""The clients of one cluster: a relay serves them as a parent serves its forked children.

Each has a file of its own, so that none can harm another's rows, and a socket for what is rare. The watermark
stays at the last poll, by which every client has written its count of open requests.
"""

import asyncio
import os
from collections import Counter
from collections.abc import Callable
from itertools import count

from switchback.clock import SECOND_US, Clock
from switchback.node.parent import BEAT_US, SlotWriters
from switchback.node.relayed import protocol
from switchback.node.request import RequestSource
from switchback.node.spool.page import Note, Table
from switchback.node.spool.spool import Spool
from switchback.node.stamper import GrantState
from switchback.relay.client import Client
from switchback.relay.clock import MachineClock
from switchback.relay.files import Orphan, ServedFile
from switchback.relay.tables import EMPTY, TRUSTED_US, Keys, posting_of
from switchback.relay.unasked import Unasked
from switchback.relay.waiting import has_children, is_locked
from switchback.wire.batch import ClientChange, Death, Dropped

CUT_GAP_US = 50_000
"""From the end of a cut to one that clients ask for, so that many flushes share a batch."""
RETURN_WAIT_US = SECOND_US
"""No watermark comes for this long after a start or a stall, since clients that were waiting have rows."""
MAX_ENDED = 64
"""So many files of ended clients are worth a cut."""


class Clients(SlotWriters):
    def __init__(
        self,
        spool: Spool,
        clock: Clock,
        cut: Callable[[bool], None],
        source: RequestSource,
        machine: MachineClock,
        own_key: bytes,
    ) -> None:
        """With `own_key`, its clients sign their baggage until there is a grant."""
        super().__init__(spool, clock, cut)
        self.all: dict[str, Client] = {}
        """By the name of its file."""
        self.by_key: dict[str, Client] = {}
        """The latest, for each key that a hello has had."""
        self.used_us = self._began_us = self._looked_us = self._cut_us = clock.monotonic_us()
        """When it last had a client."""
        self.polled_us = 0
        """Every client that is running has answered a poll from then."""
        self._source, self._own_key = source, own_key
        self._machine = machine
        self._slept_ns = machine.review()
        self.grant_state = GrantState()
        self._posting = posting_of(self.grant_state, self.used_us, self._keys)
        self._numbers = count()
        self.unasked = Unasked()
        self._listed = Counter[str]()
        self._turned_away: dict[str, int] = {}
        """By name, when a client could last be given no file."""
        self._refused: dict[int, protocol.Hello] = {}
        """By a descriptor of its refused file, the hello of a client that may still be writing there."""
        self.orphans: list[Orphan] = []
        self._taken: list[Client] = []
        self._asked_cut: asyncio.TimerHandle | None = None

    @property
    def live(self) -> list[Client]:
        return [client for client in self.all.values() if not client.ended_us]

    @property
    def has_unheard_callback(self) -> bool:
        """A client connects only from control. So one with no connection may be on any treatment."""
        refused = [*self._refused.values(), *(each.hello for each in self.all.values() if each.is_refused)]
        unheard = (each.hello for each in self.all.values() if each.is_serving and not each.flipper)
        return any(hello.applies for hello in (*refused, *unheard)) or self.has_treated_children

    @property
    def has_unserved(self) -> bool:
        """Some process that may be serving has no table, and so runs control."""
        return bool(self._turned_away or self._refused)

    @property
    def has_treated_children(self) -> bool:
        clients = (each for each in self.all.values() if each.hello.applies)
        return bool(self.orphans) or any(each.has_treated_children for each in clients)

    def was_asked(self, experiment: str) -> bool:
        return any(client.has_asked(experiment) for client in self.all.values())

    @property
    def _keys(self) -> Keys:
        return Keys(self._source.signing_keys, (*self._source.caller_keys, self._own_key))

    @property
    def _floor_us(self) -> int:
        """The watermark, on the monotonic clock."""
        progress = self._spool.progress
        return max(1, progress.watermark_us - (progress.offset_us or 0)) if progress.watermark_us else 1

    def add(self, hello: protocol.Hello, file: ServedFile) -> Client:
        self._notice_sleep()
        file.lead_ns, file.slept_ns = self._machine.lead_ns(hello), self._slept_ns
        self.used_us = self._clock.monotonic_us()
        client = self.all[file.path.name] = Client(next(self._numbers), hello, file, self.used_us)
        client.earliest_us = self._floor_us
        if hello.key:
            self.by_key[hello.key] = client
        return client

    def note_turned_away(self, name: str) -> None:
        self.used_us = self._turned_away[name] = self._clock.monotonic_us()

    def post(self, grant_state: GrantState) -> None:
        self.grant_state = grant_state
        self._posting = posting_of(grant_state, self._clock.monotonic_us(), self._keys)
        for client in self.live:
            self.post_to(client)
            if client.flipper:
                client.flipper.poke()

    def post_to(self, client: Client) -> None:
        """Until there is a grant, the table of the last relay stays, and runs out by itself."""
        now_us = self._clock.monotonic_us()
        if client.flipper:
            granted = [each.name for each in self.grant_state.experiments]
            client.unapplied = set(granted) - client.flipper.applies(granted)
            grant_state = self.grant_state._replace(applied=client.flipper.applied)
            client.post(posting_of(grant_state, now_us, self._keys), now_us)
        elif client.hello.applies:
            client.post(EMPTY, now_us)
        elif (self.grant_state.time_bounds and self.grant_state.granted_us) or client.is_untrusted(now_us):
            client.post(self._posting, now_us)

    def _look(self) -> None:
        self._notice_sleep()
        self._notice_stall()
        now_us, live = self._clock.monotonic_us(), self.live
        needed_us = now_us + TRUSTED_US + BEAT_US
        if self._posting.until_us < needed_us:
            self.post(self.grant_state)
        for orphan in [each for each in self.orphans if not has_children(each.descriptor)]:
            self.orphans.remove(orphan)
            orphan.remove()
        is_crowded = len(self.all) - len(live) >= MAX_ENDED
        for client in live:
            self.used_us = now_us
            client.note_beat()
            if client.posting and client.posting.until_us >= needed_us:
                client.post(client.posting, now_us)
            else:
                self.post_to(client)
            if client.file.reader.crowded:
                client.file.grow()
                is_crowded |= client.file.reader.crowded
            if not client.lines:
                self.review(client)
        self._looked_us = now_us
        if is_crowded:
            self._cut(False)

    def _notice_sleep(self) -> None:
        """Since the machine woke, a client whose clock stood still has stamped by the wrong time."""
        if self._slept_ns != (slept_ns := self._machine.review()):
            self._slept_ns = slept_ns
            self._spool.distrust_clock()
            for client in self.all.values():
                client.file.lead_ns = self._machine.lead_ns(client.hello)

    def _notice_stall(self) -> None:
        if (now_us := self._clock.monotonic_us()) - self._looked_us > RETURN_WAIT_US:
            for client in self.live:
                self.review(client)
            self._began_us = self._looked_us = now_us

    def review(self, client: Client) -> None:
        """A running relay hears of an end at once. A client that was connecting has time to return."""
        if client.file.state == protocol.NEW and self._clock.monotonic_us() - self._began_us < RETURN_WAIT_US:
            return
        if not (client.gone_us or client.ended_us) and client.has_gone():
            client.hang_up()
            alive_us = max(client.joined_us, self._looked_us + BEAT_US)
            client.gone_us = min(alive_us, self._clock.monotonic_us())
        if client.gone_us and not (client.ended_us or client.awaits_status()):
            client.ended_us = client.gone_us

    def retire_closed(self) -> None:
        """The relay is stopping. A process that has closed its node and lives on has not died."""
        for client in self.live:
            if not client.is_serving:
                client.ended_us = client.gone_us or self._clock.monotonic_us()

    def poll(self) -> None:
        for client in self.all.values():
            if client.lines and not client.lines.unsent:
                client.send(protocol.Poll())

    def note_flush(self, client: Client, flush_id: int) -> None:
        client.flushes[self._next_cut] = flush_id
        self.cut_soon()

    def cut_soon(self) -> None:
        if not self._asked_cut:
            wait_us = max(0, self._cut_us + CUT_GAP_US - self._clock.monotonic_us())
            self._asked_cut = asyncio.get_running_loop().call_later(wait_us / SECOND_US, self._cut_as_asked)

    def _cut_as_asked(self) -> None:
        self._asked_cut = None
        if not self.is_stopped:
            self._cut(any(client.flushes for client in self.all.values()))

    def _take(self, table: Table, *, last: bool) -> bool:
        self._notice_sleep()
        self._notice_stall()
        spool, self._cut_us = self._spool, self._clock.monotonic_us()
        floor_us = max(self._floor_us, spool.origin.born_us)
        until_us = self.polled_us if self._cut_us - self._began_us > RETURN_WAIT_US else 0
        self._taken, self.has_uncounted, has_news = list(self.all.values()), False, False
        for client in self._taken:
            self.review(client)
            until_us = client.complete_until_us(until_us)
            rows, lost = client.take(spool.progress.child_cuts, floor_us, self._clock)
            self.is_measuring |= bool(rows or rows.notes)
            self.has_uncounted |= bool(client.file.has_uncounted)
            has_news |= self._note_presence(client) or bool(rows or rows.notes or lost or client.ended_us)
            spool.progress.clients_dropped += tuple(lost)
            self._merge(client.number, rows, table, client.only_asked(rows))
        self.unasked.review(self._taken, self.grant_state, self._cut_us)
        has_news |= self._name_turned_away(floor_us) | self._name_refused(floor_us)
        self.complete_until_us = self._cut_us if last else until_us
        if has_news:  # A note makes the stream log this cut, even if it has no rows.
            table.notes += (Note(self._cut_us),)
        return has_news

    def _name_turned_away(self, floor_us: int) -> bool:
        """Each is missing for as long as it keeps trying. True if there are any."""
        names, now_us = self._turned_away, self._cut_us
        self._spool.progress.clients_dropped += tuple(Dropped(floor_us, now_us, 0, name) for name in names)
        self._turned_away = {name: at_us for name, at_us in names.items() if now_us - at_us < RETURN_WAIT_US}
        return bool(names)

    def _name_refused(self, floor_us: int) -> bool:
        """Each is missing until it has let go of that file. True if there are any."""
        refused = list(self._refused.items())
        for descriptor, hello in refused:
            if not is_locked(descriptor):
                del self._refused[descriptor]
                os.close(descriptor)
            self.used_us = self._clock.monotonic_us()
            self._spool.progress.clients_dropped += (Dropped(floor_us, self.used_us, 0, hello.name),)
        return bool(refused)

    def _note_presence(self, client: Client) -> bool:
        """Clients that share a name are listed once. True if there is news."""
        name, state, progress = client.hello.name, client.file.state, self._spool.progress
        is_connecting = state == protocol.NEW and not (client.is_passed or client.ended_us)
        if has_joined := not (client.is_listed or is_connecting or state == protocol.IDLE):
            client.is_listed = True
            self._listed[name] += 1
            if self._listed[name] == 1:
                progress.clients += (ClientChange(name, client.joined_us),)
        if client.is_listed and client.ended_us:
            self._listed[name] -= 1
            if not self._listed[name]:
                del self._listed[name]
                progress.clients += (ClientChange(name, client.ended_us, has_left=True),)
            if client.has_died:
                self._spool.note_deaths(Death(name, client.ended_us, self._cut_us))
        return has_joined

    def _free(self) -> None:
        for client in self._taken:
            if client.ended_us:
                del self.all[client.file.path.name]
                if self.by_key.get(client.hello.key) is client:
                    del self.by_key[client.hello.key]
                if client.is_refused and not client.has_left:
                    self._refused[client.file.duplicate()] = client.hello
                elif client.has_treated_children:
                    self.orphans.append(client.file.keep_for_children())
                client.remove()
                continue
            client.file.end_cut()
            client.file.slept_ns = self._slept_ns
            client.file.reader.free()
            if client.is_passed:
                client.earliest_us = self._floor_us
                if client.has_left:  # What it held is named now, and will never come.
                    client.file.held_since_ns = 0
        self._taken, self._cut_us = [], self._clock.monotonic_us()

    def _answer(self, answered_cut: int) -> None:
        shares = self._spool.shares
        by_client = shares.acknowledged_of, shares.late_of, shares.dropped_of
        for client in self.all.values():
            if any(counts := [each[client.number] for each in by_client]):
                client.file.add_answers(*counts)
            if not client.inherited_rows:
                for cut in [cut for cut in client.flushes if cut <= answered_cut]:
                    client.send(protocol.Flushed(client.flushes.pop(cut)))
        for each in by_client:
            each.clear()

    def answer_inherited(self, *, is_whole: bool) -> None:
        """Earlier relays' spools are delivered. Nobody knows whose rows were late or lost, if any were."""
        for client in self.all.values():
            rows, client.inherited_rows = client.inherited_rows, 0
            client.file.add_answers(*((rows, 0, 0) if is_whole else (0, 0, rows)))
        self.post_answers()
