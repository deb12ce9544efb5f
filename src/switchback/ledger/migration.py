"""Reading a log of any format, and moving its ledger on to today's.

An old log is replayed by `ledger.frozen`, up to its `Upgrade` past format 4, or else to its end. The state is
converted there, between two steps, by the same function for an owner and for `audit`. An owner stores the
result as a checkpoint with its first step, so no later owner of that shard runs the old rules.
"""

import msgspec

from switchback import formats
from switchback.ledger.callbacks import Callback, Callbacks
from switchback.ledger.frozen.ledger import OldLedger
from switchback.ledger.frozen.state import decode_state, empty_state
from switchback.ledger.ledger import Ledger
from switchback.ledger.records import Step, Upgrade
from switchback.ledger.seal import Format
from switchback.ledger.state import State
from switchback.ledger.targets import block_key
from switchback.spans import union
from switchback.wire.frames import decode
from switchback.wire.rounding import TICK_US
from switchback.wire.source_names import identity_of

LAST_FROZEN_FORMAT = formats.LAST_FROZEN_LEDGER


class _Start(msgspec.Struct, array_like=True):
    format: Format


_starts = msgspec.msgpack.Decoder(_Start)


def stored_ledger(cluster: str, checkpoint: bytes | None) -> Ledger:
    """It follows the rules of its own format. Pass it through `ready_for` before each step of its log."""
    if checkpoint is None:
        return OldLedger(empty_state(cluster))
    if decode(_starts, checkpoint, "checkpoint").format <= LAST_FROZEN_FORMAT:
        return OldLedger(decode_state(checkpoint))
    return Ledger.restore(checkpoint)


def ready_for(ledger: Ledger, step: Step) -> Ledger:
    """The ledger that can replay the step. An `Upgrade` is always a step's first record."""
    first = step.records[0] if step.records else None
    return migrated(ledger) if isinstance(first, Upgrade) and first.format > LAST_FROZEN_FORMAT else ledger


def migrated(ledger: Ledger) -> Ledger:
    """Under today's rules. Whoever logs its next step must begin that with the `Upgrade`."""
    if not isinstance(ledger, OldLedger):
        return ledger
    ledger.tallies()  # Folds what still waits for them.
    state = State(**{name: getattr(ledger.state, name) for name in State.__struct_fields__})
    state.format, state.callbacks = 5, _callbacks_of(ledger)
    state.targets.tick_us = TICK_US
    state.roster.owners = {identity_of(name): owner for name, owner in state.roster.owners.items()}
    if state.call_ids:  # It does not say what it has forgotten, but that came before all that it has.
        state.forgotten_calls_s = min(taken_s for *_, taken_s in state.call_ids.values()) - 1
    return Ledger(state, is_unlogged=True)


def _callbacks_of(ledger: OldLedger) -> Callbacks:
    """Every pending restore is kept, and so is each span that the old rules had left unconfirmed by then."""
    old, found = ledger.state, Callbacks()
    for stream, node in old.debts.live.items():
        driver = old.drivers.live.get(stream)
        found.live[stream] = Callback(
            node.node,
            until_us=driver.until_us if driver else node.heard_us,
            serves_others=driver is not None,
            ignores=driver.ignores if driver else (),
            duties=tuple(node.owed),
            failure=node.failure,
            is_shared=node.shared,
        )
    for node in old.debts.ended.values():
        found.note_pending(node.node, [duty.experiment for duty in node.owed], node.ended_us)
    reported_us = min(
        (each.until_us for each in found.live.values() if each.serves_others), default=old.at_us
    )
    for plan in old.open_plans():
        if old.drivers.missed(plan.experiment) or (plan.experiment, True) in old.drivers.record.driven:
            found.undriven.setdefault(plan.experiment, reported_us)
        failed = (each.own.failed.get(block_key(plan), ()) for each in old.drivers.live.values() if each.own)
        found.unvouched[block_key(plan)] = union(
            ((from_us, min(to_us, reported_us)) for from_us, to_us in ledger.driver_doubts(plan)),
            old.drivers.record.failed.get(block_key(plan), ()),
            *failed,
        )
    return found
