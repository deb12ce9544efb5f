"""Real clients of one kind, with their relay or agent, in front of the stand-in servers."""

import re

from tests.agent.rig import call
from tests.relay.machine import Machine, patched, told
from tests.waiting import until

QUICK_AGENT = patched("import switchback.agent.apps.clients as c; c.SILENCE_US //= 3")


class Fleet(Machine):
    def __init__(self, folder, driver_command, through, platform):
        super().__init__(folder, driver_command)
        self._through, self._platform = through, platform

    def open(self):
        if self._through == "relay":
            return self.start_relay()
        self.variables = {}
        if self._through == "agent":
            with self.log_path.open("a") as log:
                self.start(*QUICK_AGENT, "agent", "--cluster", "cache-01", "--listen", "0", stderr=log)
            url = until(lambda: re.search(r"Listening on (\S+)", self.log_path.read_text()))[1]
            until(lambda: call(f"{url}/ofrep/v1/evaluate/flags/eviction", {})[0] == 200)
            self.variables = {"AGENT_URL": url}

    def deaths(self):
        """The names, once all clients have ended. One more is killed, whose death is told no sooner."""
        last = self.client(name="last").process
        last.kill()
        last.wait()
        if not self._through:
            self.client(name="adopter")
            until(lambda: sum(not each.close for each in list(self._platform.streams.values())) == 1)
        until(lambda: "last" in self._dead() and not (self._through == "relay" and self.files()))
        return sorted(name for name in self._dead() if name != "last")

    def _dead(self):
        return [death.node for death in told(self._platform, "deaths")]
