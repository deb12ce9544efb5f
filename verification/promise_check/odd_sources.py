"""As `sources`, with series that appear with a past, counters that fall, and targets that are read twice."""

import json
from collections.abc import Callable

from .sources import Sources


class OddSources(Sources):
    odd = True

    @property
    def two_agents(self) -> bool:
        """Otherwise every target has two names. The docs say that both at once cannot be told."""
        return (self.seed + len(self.servers.names) // 3) % 2 == 0

    def lanes(self) -> list[Callable[[], object]]:
        lanes = super().lanes()
        if self.two_agents:
            self.start_agent("scraped", "second-agent")
        return lanes

    def publish(self) -> None:
        paths = ["/metrics"] if self.two_agents else ["/metrics", "/again"]
        groups = [{"targets": sorted(self.listed), "labels": {"__metrics_path__": path}} for path in paths]
        draft = self.folder / "targets.new"
        draft.write_text(json.dumps(groups))
        draft.rename(draft.with_suffix(".json"))
