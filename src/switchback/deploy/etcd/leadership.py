"""Move etcd's lead away from a machine that is unfit for it.

Every write waits for the leader's disk, and a member that the leader cannot reach gets no copy. etcd itself
changes leaders for neither, as long as the leader's heartbeats reach a majority.
"""

import logging
from collections.abc import Sequence

from switchback.deploy.bundle import Server
from switchback.deploy.etcd.admin import EtcdAdmin
from switchback.deploy.etcd.lookout import LOOK_EVERY_S, Lookout, View
from switchback.errors import UnavailableError
from switchback.periods import next_period

SLOW_SYNC_S = 0.15
"""A write waits for up to three of the leader's syncs, and a heartbeat for several writes."""
_QUICKER = 4
_CUT_AFTER_S = 2 * LOOK_EVERY_S
log = logging.getLogger(__name__)


def fitter(mine: View, theirs: View) -> bool:
    """Whether the other would lead better in one way, and no worse in the other."""
    unheard = _unheard(mine)
    if not theirs.silent_s.keys() <= mine.silent_s.keys():
        return False
    if _sync_s(mine) > SLOW_SYNC_S and theirs.syncs_s and _QUICKER * max(theirs.syncs_s) < _sync_s(mine):
        return True
    return bool(unheard - theirs.silent_s.keys()) and _sync_s(theirs) <= max(SLOW_SYNC_S, _sync_s(mine))


async def keep_lead_fit(admin: EtcdAdmin, lookout: Lookout, me: Server, members: Sequence[Server]) -> None:
    while True:
        await next_period(LOOK_EVERY_S / 2)
        mine = lookout.view()
        if (_unheard(mine) or _sync_s(mine) > SLOW_SYNC_S) and await admin.leads(me):
            views = await lookout.views_of(m for m in members if m != me and m.name not in mine.silent_s)
            mine = await lookout.look()
            for successor in [member for member, view in views.items() if fitter(mine, view)]:
                if await _hand_over(admin, me, successor):
                    break


async def _hand_over(admin: EtcdAdmin, me: Server, successor: Server) -> bool:
    try:
        await admin.hand_lead(me, successor)
    except UnavailableError as error:
        log.debug("cannot hand etcd's lead to %s now: %s", successor.name, error)
        return False
    log.warning("%s leads etcd now, since it has a quicker disk or reaches more members", successor.name)
    return True


def _unheard(view: View) -> set[str]:
    return {name for name, silent_s in view.silent_s.items() if silent_s >= _CUT_AFTER_S}


def _sync_s(view: View) -> float:
    """Any disk has a slow sync now and then, so this is the quicker of the last two."""
    return min(view.syncs_s[-2:]) if len(view.syncs_s) > 1 else 0.0
