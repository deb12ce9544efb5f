"""Where a pending restore is kept, so that whoever comes next can carry it out: the folder and the ledger."""

import asyncio

from switchback.agent.state_dir import StateDir
from switchback.agent.stream import AgentStream
from switchback.agent.targets.left_behind import LeftBehind
from switchback.agent.targets.observer import digest_of, is_another_server
from switchback.agent.targets.pending import PendingRestore
from switchback.agent.targets.state import State
from switchback.agent.targets.target import Reading
from switchback.clock import SECOND_US
from switchback.wire.vouch import CacheState

_CLOCK_ERROR_US = SECOND_US


class Keeper:
    def __init__(self, state_dir: StateDir, stream: AgentStream, found: PendingRestore, agent: int) -> None:
        """`found` is what the folder had, and `agent` is as in `CacheState`."""
        self.inherited = False
        """It has heard what the ledger had."""
        self.is_from_elsewhere = False
        """That was a restore which an agent had left pending in another folder."""
        self.was_driven = False
        """The ledger had an agent's word that it might set treatment."""
        self.left_behind = LeftBehind()
        self._state_dir = state_dir
        self._stream = stream
        self._agent = agent
        self._found_on, self._found_by = found.instance, state_dir.owed_by()
        self._written = self._recorded = PendingRestore()
        self._has_written = False
        """The folder's age then says nothing of the server that it had."""

    def inherit(self, state: State, reading: Reading | None) -> State:
        """The ledger knows what the last agent left pending, even if its folder was lost with it."""
        self.inherited = True
        last, now = self._stream.first_state or CacheState(0), self._stream.now()
        assert now
        state = state._replace(rolled_back=state.rolled_back.union(last.rolled_back))
        stored = PendingRestore.decode(last.pending_restore)
        self.left_behind.inherit(last.pending_restore)
        later_us = last.at_us - (now.high_us - self._state_dir.owed_age_us())
        # The folder's agent spoke before it applied anything, so another's word is later, or from a backup.
        is_anothers = self._found_by not in (0, last.agent)
        is_later = later_us > (-_CLOCK_ERROR_US if is_anothers else _CLOCK_ERROR_US)
        self.is_from_elsewhere = bool(last.agent and stored.with_treatment - state.pending.with_treatment)
        self.was_driven = bool(last.agent and stored.with_treatment)
        restarted = reading and reading.instance != self._found_on
        # No agent applies what the ledger lacks, so its later word on this server is the whole truth.
        if last.agent and is_later and (restarted or last.instance == digest_of(self._found_on)):
            return state._replace(writes={}).inheriting(stored, stored.movable)
        both = state.pending.merged(stored)
        return state.inheriting(both, both.movable - state.pending.movable)

    def has_moved_from(self, instance: object, reading: Reading) -> bool:
        """Whether an earlier agent's server is still owed control, and lived beside the one that was read."""
        last, now = self._stream.first_state, self._stream.now()
        if self.inherited and not (last and last.pending_restore):  # As after `--retire`.
            return False
        if last and now and last.instance == digest_of(instance):
            return is_another_server(instance, reading, now.high_us - last.at_us)
        age_us = 0 if self._has_written else self._state_dir.owed_age_us()
        return instance == self._found_on and age_us > 0 and is_another_server(instance, reading, age_us)

    def recorded(self, pending: PendingRestore) -> PendingRestore:
        """As much of it as the ledger is sure to have."""
        committed = self._stream.has_committed(self.left_behind.stored_with(pending))
        self._recorded = pending if committed else self._recorded.keeping(pending.control)
        return self._recorded

    def distrust_ledger(self) -> None:
        """Another agent of this name may have told it that nothing is pending."""
        self._recorded = PendingRestore()
        self._stream.forget_pending()

    async def write(self, pending: PendingRestore) -> str:
        """Why it could not. A full disk must not stand in control's way, and others have a copy too."""
        if pending != self._written:
            try:
                agent = self._agent if self.inherited else self._found_by
                await asyncio.to_thread(self._state_dir.owe, pending, agent)
            except OSError as error:
                return f"Cannot write down the control to restore: {error.strerror}"
            self._written, self._has_written = pending, True
        return ""
