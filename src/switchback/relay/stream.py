"""A relay's stream for one cluster. It begins no request itself, and all its rows are its clients'.

It gives a halt's receipt once no client can begin a request on that treatment, and no callback may hold it:

- Each grant is posted to every client at once, and a client whose file takes no new table loses its trust.
  A client notices either within `REREAD_US`, for which the receipt waits.
- An earlier relay's tables may be in files that this one cannot write, so it waits until those have run out.
- `FlipReports` holds back the receipt while there is a duty.
"""

import asyncio
from collections.abc import Container, Mapping

from msgspec.structs import replace

from switchback.node.flip_reports import FlipReports
from switchback.node.link.config import LinkConfig
from switchback.node.relayed import protocol
from switchback.node.request import RequestSource
from switchback.node.serving import measured_in
from switchback.node.spool.spool import Spool
from switchback.node.stream import Stream
from switchback.relay import serving
from switchback.relay.callbacks import Callbacks
from switchback.relay.client import Client
from switchback.relay.clients import Clients
from switchback.relay.clock import MachineClock
from switchback.spans import Spans
from switchback.wire.caller_keys import caller_key, token_hash

POLL_WAIT_S = 0.05
REVIEW_EVERY_S = 0.2


class RelayStream(Stream):
    def __init__(self, link_config: LinkConfig, spool: Spool, machine: MachineClock) -> None:
        clock, self._loop = link_config.clock, asyncio.get_running_loop()
        super().__init__(link_config, spool, RequestSource(clock), self._loop.call_soon)
        own_key = caller_key(link_config.cluster, token_hash(link_config.token))
        self.clients = Clients(
            spool, clock, lambda hurry: self.cut(hurry=hurry), self._source, machine, own_key
        )
        self.children = self.clients
        self.old_tables_end_us = 0

    def start(self) -> None:
        if self.clients.has_treated_children or any(client.hello.applies for client in self.clients.live):
            self._report_callbacks()
        self._keep_reviewing()
        super().start()
        self.clients.beat()

    def _keep_reviewing(self) -> None:
        if not self.clients.is_stopped:
            self._review_serving()
            self._loop.call_later(REVIEW_EVERY_S, self._keep_reviewing)

    def _review_serving(self) -> None:
        if self.children:
            serving.review(self._serving, self.clients, self.grant_state, self._clock.monotonic_us())

    def _applied_here(self) -> Container[str] | None:
        names = (grant.name for grant in measured_in(self.grant_state))
        has_callback = any(client.hello.applies for client in self.clients.live)
        return None if has_callback else set(filter(self.clients.was_asked, names))

    def _unasked(self) -> Mapping[str, Spans]:
        return {name: spans for name, spans in self.clients.unasked.spans.items() if name in self._asks.names}

    def serve(self, client: Client) -> None:
        """Call it when a client has connected."""

        def on_change() -> None:
            self.clients.post_to(client)
            self.review_callbacks()

        if client.hello.applies:
            client.start_flipping(lambda: self.grant_state, on_change, self._clock)
            self._report_callbacks()
        self.clients.post_to(client)

    def _report_callbacks(self) -> None:
        if not self._flip_reports:
            origin = replace(self.spool.origin, born_us=self._clock.monotonic_us())
            self._flip_reports = FlipReports(Callbacks(self.clients), origin, dict, self._source.sends_tokens)
            if self.link.grant:
                self._flip_reports.on_grant(self.link.grant)

    def review_callbacks(self) -> None:
        if self._flip_reports:
            self._flip_reports.review(self.grant_state, self._clock.monotonic_us())
            if self.grant_state.time_bounds and self._flip_reports.has_news:
                self._call_soon(self._report_flips)

    def receive(self, client: Client, message: protocol.FromClient) -> None:
        match message:
            case protocol.Flush():
                self.clients.note_flush(client, message.id)
            case protocol.Full() if client.file.reader.crowded:
                client.file.grow()
                self.clients.cut_soon()
            case protocol.Applied():
                client.note_applied(message.error)
            case protocol.Asked():
                self._warnings.review(message.experiments, self._clock.monotonic_us())

    def halts(self, known_for_us: int = 0) -> tuple[str, ...]:
        return super().halts(known_for_us) if self._clock.monotonic_us() >= self.old_tables_end_us else ()

    def _tick(self) -> None:
        self._loop.call_later(POLL_WAIT_S, self._tick_after_poll, self._clock.monotonic_us())
        self.clients.poll()

    def _tick_after_poll(self, polled_us: int) -> None:
        if not self.clients.is_stopped:
            self.clients.polled_us = polled_us
            super()._tick()

    async def take_over(self) -> None:
        """Wait until its clients have its tables, and the servers know of any callback's treatment."""
        await self._until(lambda: self.informed, None)
        if reports := self._flip_reports:
            await self._until(lambda: not reports.has_news, None)
            seq = self.spool.progress.next_seq
            await self._until(lambda: next(iter(self.spool.backlog.entries), seq) >= seq, None)

    async def hand_over(self, timeout_s: float) -> None:
        """Send what there is, but stay on the roster, so that blocks wait for the next relay."""
        self.cut(hurry=True)
        self.clients.stop()
        await self._until(lambda: not self.spool.backlog.entries, timeout_s)
        self.stop()
