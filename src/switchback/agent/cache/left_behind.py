"""Servers that may be on treatment, and that the cache's address has stopped leading to. No I/O.

An address that follows a primary can move, and move back. What the first server is owed says nothing about
the second, where the operator may by then have shipped the treatment.
"""

from switchback.agent.cache.debt import Debt

EXPLAINED = (
    "Its address has moved to another server, and the one before may be on treatment. The agent restores "
    "that if the address leads to it again. Or put it on control by hand, and restart the agent."
)


class LeftBehind:
    def __init__(self) -> None:
        self._debts: dict[str, Debt] = {}
        """By instance."""

    def __bool__(self) -> bool:
        return bool(self._debts)

    def add(self, instance: object, debt: Debt) -> None:
        self._debts[str(instance)] = debt

    def take(self, instance: object) -> Debt:
        return self._debts.pop(str(instance), Debt())

    def named_in(self, debt: Debt) -> Debt:
        """For `halt` to see their settings. It lists no value of ours for them, so no agent sets them."""
        for each in self._debts.values():
            debt = debt.merged(Debt().adding(each.control, ()))
        return debt
