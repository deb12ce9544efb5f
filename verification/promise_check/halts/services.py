"""The subjects that use the SDK."""

from collections.abc import Iterator
from contextlib import contextmanager, suppress

from verification.harness import network
from verification.promise_check.plan import now

from .programs import service
from .subject import Fault, Sighting, Subject, stalled


class Arms(Subject):
    """It only hands out arms, so it is on treatment whenever it gives that to a request."""

    kind = "arms"
    faults = (*Subject.faults, "all_stall", "one_stalls", "parent_stalls", "parent_killed", "deployed")
    setting, values = "open_files", service.OPEN_FILES
    block_s = 8  # So that a node which is cut off can send a batch well after a halt.

    def start(self) -> None:
        (self.folder / "spool-service").mkdir()
        (self.folder / "served-treatment").touch()
        self.start_parent()

    def start_parent(self) -> None:
        traits = self.draw("forks", "never", "workers", "idle"), self.draw("flip_s", 0, 0.3)
        self.parent = self.start_node(self.near, "service", self.kind, *traits)

    def look(self) -> Iterator[Sighting]:
        for line in (self.folder / "served-treatment").read_text().split("\n")[-9:-1]:
            asked, pid = line.split()
            yield int(asked), f"process {pid}"

    def all_stall(self) -> Fault:
        return stalled(self.processes())

    def one_stalls(self) -> Fault:
        """The youngest."""
        return stalled(self.processes()[-1:])

    def parent_stalls(self) -> Fault:
        return stalled([self.parent])

    @contextmanager
    def parent_killed(self) -> Iterator[None]:
        """Its children live on."""
        self.parent.kill()
        self.parent.wait()
        yield
        self.start_parent()

    @contextmanager
    def deployed(self) -> Iterator[None]:
        old = self.parent
        self.start_parent()
        for process in old, *old.children():
            service.ask_to_stop(process.pid, self.folder)
        yield


class OnFlip(Arms):
    kind = "on_flip"
    faults = (*Arms.faults, "refuses")
    block_s = 3

    def look(self) -> Iterator[Sighting]:
        """One that was asked to stop takes its setting with it, so it is judged by what it still serves."""
        yield from super().look()
        asked = now()
        for process in self.processes():
            with suppress(ProcessLookupError):
                if service.arm_of(process.pid) and not (self.folder / f"stopping-{process.pid}").exists():
                    yield asked, f"process {process.pid}"

    @contextmanager
    def refuses(self) -> Iterator[None]:
        (path := self.folder / "refusing").touch()
        yield
        path.unlink()


class Cache(OnFlip):
    """It vouches for its arm, and an app on the other host measures."""

    kind = "cache"

    def start(self) -> None:
        super().start()
        self.start_app(self.far, self.kind, network.address(self.near))


class Tokens(Cache):
    kind = "tokens"
