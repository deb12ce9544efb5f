"""Whether an arm could delete keys that control keeps. Going back to control brings none of them back.

1. A policy evicts no keys, those with an expiry, or all. An arm may not reach further than control. That
   holds whatever keys the server has now, since an app may write others at any time.
2. An arm that evicts may not leave under half of control's room for keys. That room is control's
   `maxmemory`, or with no limit what the server holds.

The experiment's file lifts both with `may_evict`.
"""

from collections.abc import Mapping
from typing import NamedTuple

POLICY, LIMIT = "maxmemory-policy", "maxmemory"
_REACHES = {"noeviction": "no key", "volatile": "only keys with an expiry", "allkeys": "any key"}


class Memory(NamedTuple):
    """As INFO has it."""

    policy: str
    limit_bytes: int
    used_bytes: int
    empty_bytes: int

    def under(self, parameters: Mapping[str, str]) -> "Memory":
        """A value that the server would refuse changes nothing."""
        policy, limit = parameters.get(POLICY, ""), parameters.get(LIMIT, "")
        return self._replace(
            policy=policy if policy.split("-")[0] in _REACHES else self.policy,
            limit_bytes=int(limit) if limit.isdecimal() else self.limit_bytes,
        )

    @property
    def reach(self) -> int:
        kind = self.policy.split("-")[0]
        return list(_REACHES).index(kind) if kind in _REACHES else 0


def loss(control: Memory, arm: Memory) -> str:
    """Empty if there could be none."""
    if arm.reach > control.reach:
        own, other = (list(_REACHES.values())[each.reach] for each in (arm, control))
        return f"{arm.policy} may evict {own}, and control's {control.policy} evicts {other}"
    had_bytes = control.limit_bytes or control.used_bytes
    is_halved = 2 * (arm.limit_bytes - arm.empty_bytes) < had_bytes - control.empty_bytes
    if arm.reach and 0 < arm.limit_bytes < had_bytes and is_halved:
        return f"a maxmemory of {arm.limit_bytes:,} bytes could evict most of control's {had_bytes:,}"
    return ""
