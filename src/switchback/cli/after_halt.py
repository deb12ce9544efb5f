"""`halt`, once it is committed: waiting for caches to confirm control, and naming those that do not."""

import time

from switchback.api.checks import Exposure
from switchback.cli.client import Client, segment
from switchback.cli.output import itemized
from switchback.errors import NotFoundError, SwitchbackError

CONFIRM_WITHIN_S = 8.0
"""An agent may be in the middle of a call to its cache, and then makes two more."""
_POLL_S = 0.2


def still_exposed(client: Client, name: str, token: str) -> list[Exposure]:
    deadline_s = time.monotonic() + CONFIRM_WITHIN_S
    while True:
        try:
            path = f"/v1/experiments/{segment(name)}/exposure"
            found: list[Exposure] = client.call("GET", path, type=list[Exposure], token=token)
        except SwitchbackError as error:
            text = f"The servers did not say what is back on control: {error}"
            found = [Exposure("cluster", "", "", text, pending=not isinstance(error, NotFoundError))]
        if not any(each.pending for each in found) or time.monotonic() > deadline_s:
            return found
        if any(each.pending and each.kind == "cluster" for each in found):
            client.turn()  # This server may be the only one that cannot reach the cluster's owner.
        time.sleep(_POLL_S)


def refuse_if_stuck(name: str, exposures: list[Exposure]) -> None:
    """For what will not go back to control by itself."""
    if stuck := [each.text for each in exposures if each.kind != "nodes"]:
        raise SwitchbackError(itemized(f"{name} is halted, but some of it MAY STILL BE ON TREATMENT.", stuck))
