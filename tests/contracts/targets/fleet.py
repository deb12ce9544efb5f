"""What a kind of target must give the contract: real processes, and the things that happen to them."""

from abc import ABC, abstractmethod

CLUSTER = "a"
CONTROL, TREATMENT = "control", "treatment"


class Fleet(ABC):
    """It starts on control, with whatever drives it. It looks at its processes, and never asks an agent."""

    kind: object
    """The product's own name for what it drives."""
    arms = "control.pool_size = 8\ntreatment.pool_size = 16"

    @abstractmethod
    def served(self) -> set[str | None]:
        """The arm of each process that would serve a request now. None for one that is on neither."""

    @abstractmethod
    def deploy(self) -> None: ...

    @abstractmethod
    def scale_in(self) -> None: ...

    @abstractmethod
    def reboot(self) -> None:
        """A host of its processes."""

    @abstractmethod
    def detach(self) -> None:
        """From now on, what is written does not reach the processes that serve. They go on serving."""

    @abstractmethod
    def attach(self) -> None: ...


def arm_of(pool_size):
    return {"8": CONTROL, "16": TREATMENT}.get(str(pool_size))
