"""Whether an arm could delete keys that control keeps. Going back to control brings none of them back.

1. A policy evicts no keys, those with an expiry, or all. An arm may not reach further than control. That
   holds whatever keys the server has now, since an app may write others at any time.
2. An arm that evicts may not leave under half of control's room for keys. That room is control's
   `maxmemory`, or with no limit what the server holds, less all that the arm cannot evict.
3. A `volatile` policy cannot evict keys that have no expiry, and INFO does not give their size. So if there
   are any, they may be nearly all that the server holds.

The experiment's file lifts both with `may_evict`. A lesser cut is a fair experiment, since it evicts only
keys that control's own policy may. It is allowed, and the check says what it costs.
"""

from collections.abc import Mapping
from typing import Any, NamedTuple

from switchback.agent.targets.valkey.keys import Keys

POLICY, LIMIT, BACKLOG = "maxmemory-policy", "maxmemory", "repl-backlog-size"
_REACHES = {"noeviction": "no key", "volatile": "only keys with an expiry", "allkeys": "any key"}
_NO_KEYS = "used_memory_startup", "used_memory_scripts", "mem_clients_normal", "mem_cluster_links"
"""These count against the limit, as the replication backlog does."""


class Memory(NamedTuple):
    """As INFO has it."""

    policy: str
    limit_bytes: int
    used_bytes: int
    fixed_bytes: int
    """Of those, what is not keys."""
    lasting_keys: int = 0
    """Those with no expiry."""
    backlog_bytes: int = 0
    """Of the fixed ones. 0 while it has no backlog."""

    @staticmethod
    def of(info: Mapping[str, Any], keys: Keys) -> "Memory":
        """A backlog counts at its full size, since it grows to that."""
        held_bytes = info["mem_replication_backlog"]
        backlog_bytes = max(held_bytes, info["repl_backlog_size"] * info["repl_backlog_active"])
        return Memory(
            info["maxmemory_policy"],
            info["maxmemory"],
            info["used_memory"] - info["mem_not_counted_for_evict"] + backlog_bytes - held_bytes,
            backlog_bytes + sum(info.get(name, 0) for name in _NO_KEYS),
            keys.held - keys.expiring,
            backlog_bytes,
        )

    def under(self, parameters: Mapping[str, str]) -> "Memory":
        """A value that the server would refuse changes nothing."""
        policy, limit = parameters.get(POLICY, ""), parameters.get(LIMIT, "")
        size = parameters.get(BACKLOG, "")
        backlog_bytes = int(size) if size.isdecimal() and self.backlog_bytes else self.backlog_bytes
        return self._replace(
            used_bytes=self.used_bytes + backlog_bytes - self.backlog_bytes,
            fixed_bytes=self.fixed_bytes + backlog_bytes - self.backlog_bytes,
            backlog_bytes=backlog_bytes,
            policy=policy if policy.split("-")[0] in _REACHES else self.policy,
            limit_bytes=int(limit) if limit.isdecimal() else self.limit_bytes,
        )

    @property
    def room_bytes(self) -> int:
        return self.limit_bytes or self.used_bytes

    @property
    def reach(self) -> int:
        kind = self.policy.split("-")[0]
        return list(_REACHES).index(kind) if kind in _REACHES else 0


def loss(control: Memory, arm: Memory) -> str:
    """Empty if there could be none."""
    if arm.reach > control.reach:
        own, other = (list(_REACHES.values())[each.reach] for each in (arm, control))
        return f"{arm.policy} may evict {own}, and control's {control.policy} evicts {other}"
    had_bytes = control.room_bytes
    left_bytes = arm.limit_bytes - (arm.fixed_bytes - control.fixed_bytes)
    if not (arm.reach and arm.limit_bytes and left_bytes < had_bytes):
        return ""
    kept_bytes, why = control.fixed_bytes, f"{arm.fixed_bytes:,} of those hold no keys"
    if arm.policy.startswith("volatile") and arm.lasting_keys:
        kept_bytes, why = (
            control.used_bytes,
            f"keys with no expiry may take up to {arm.used_bytes:,} of those",
        )
    if 2 * (left_bytes - kept_bytes) >= had_bytes - kept_bytes:
        return ""
    return (
        f"a maxmemory of {arm.limit_bytes:,} bytes could evict most of control's {had_bytes:,}, since {why}"
    )


def cost(control: Memory, arm: Memory) -> str:
    """Of a smaller `maxmemory`. Empty if the arm has none."""
    if not 0 < arm.limit_bytes < control.room_bytes:
        return ""
    cut = (
        f"maxmemory is {control.room_bytes - arm.limit_bytes:,} bytes below control's {control.room_bytes:,}"
    )
    if not arm.reach:
        return f"{cut}. {arm.policy} evicts nothing, so writes fail while the server holds more"
    return (
        f"{cut}. Each flip evicts the keys that no longer fit, and control does not bring them back. "
        "Give it a washout in which the cache can fill again"
    )
