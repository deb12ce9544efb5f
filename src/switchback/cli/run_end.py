"""`results --wait`: waiting until an experiment is halted, or its last block is sealed."""

import time

from switchback.api.status import Standing
from switchback.cli.client import Client, segment
from switchback.cli.output import clean, note
from switchback.errors import UnavailableError
from switchback.schedule.views import Summary
from switchback.wording import concerns
from switchback.wording.format import instant

POLL_S = 2.0


def wait_for_end(client: Client, name: str) -> None:
    """Once a server has answered, it outlasts any outage."""
    path, said = f"/v1/experiments/{segment(name)}", list[str]()
    client.get(path)
    while True:
        try:
            summary = client.get(path, type=Summary)
            if not (lines := _waits_for(client, path, summary)):
                return
        except UnavailableError:
            lines = ["No server answers. Still waiting."]
        if len(lines) != len(said) or lines[0] != said[0]:  # The others hold times, which always differ.
            note("\n".join(map(clean, said := lines)))
        time.sleep(POLL_S)


def _waits_for(client: Client, path: str, summary: Summary) -> list[str]:
    if summary.state in ("waiting", "running"):
        return [f"Waiting for {summary.name}, which ends at {instant(summary.end_us)}."]
    standing = client.get(f"{path}/standing", type=Standing)
    return [standing.text, *map(concerns.sentence, standing.attention)] * (standing.phase == "sealing")
