"""Waiting for nodes and targets to confirm a halt or a pause, and naming those that do not.

1. Each kind of exposure gets its patience from when it appeared, and not from when the wait began. So an
   owner that changes late in the wait hides no node's name, and its agents have time to reach the new one.
2. The whole wait ends after _LONGEST_S.
"""

import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from urllib.parse import urlencode

from switchback.api.checks import Exposure, PassedOver, Receipts
from switchback.cli.client import Client, segment
from switchback.cli.output import itemized
from switchback.errors import InputError, SwitchbackError

NODE_SWITCH = "To halt the nodes of one machine with no server, create the file /etc/switchback/halt on it."
CONFIRM_WITHIN_S = 8.0
"""An agent may be in the middle of a reading, and then makes two more calls. For nodes, the servers say."""
_LONGEST_S = 60.0
"""Whatever they say. A pause may have been dated by a wrong clock."""
_POLL_S = 0.2
_NAMES_IN_A_QUERY = 40
_PATTERNS_BYTES = 2000
"""More do not fit in a query, so every cluster is checked."""


def stop_token(client: Client) -> str:
    if not (token := client.config.admin_token or client.config.halt_token):
        raise InputError("This command needs `admin_token` or `halt_token` in the client configuration.")
    return token


def still_exposed(client: Client, name: str, token: str) -> list[Exposure]:
    """Of a halt, by the route that a server of 0.7.0 has too."""

    def ask() -> Receipts:
        path = f"/v1/experiments/{segment(name)}/exposure"
        return Receipts({name: client.call("GET", path, type=list[Exposure], token=token)})

    return _awaited(client, name, ask).exposures[name]


def await_receipts(
    client: Client, names: Sequence[str], token: str, pause: str, clusters: Sequence[str], with_ended: bool
) -> Receipts:
    """`with_ended` adds whatever experiments that are over have left on those clusters."""
    where = clusters if len(urlencode({"cluster": clusters}, True)) <= _PATTERNS_BYTES else ()

    def ask() -> Receipts:
        answers = []
        for at in range(0, len(names) or 1, _NAMES_IN_A_QUERY):
            part, ended = names[at : at + _NAMES_IN_A_QUERY], int(with_ended and not at)
            answers.append(_receipts(client, token, experiment=part, pause=pause, cluster=where, ended=ended))
        return Receipts({name: its for each in answers for name, its in each.exposures.items()})

    return _awaited(client, names[0] if names else "the install", ask)


def passed_over(client: Client, name: str, token: str) -> list[PassedOver] | None:
    """None if no server says."""
    with suppress(SwitchbackError):
        return _receipts(client, token, experiment=name, explain=1).passed_over
    return None


def _receipts(client: Client, token: str, **query: object) -> Receipts:
    found: Receipts = client.call("GET", f"/v1/receipts?{urlencode(query, True)}", type=Receipts, token=token)
    return found


def _awaited(client: Client, name: str, ask: Callable[[], Receipts]) -> Receipts:
    began_s, pending_since_s = time.monotonic(), dict[str, float]()
    while True:
        asked_s = time.monotonic()
        try:
            receipts = ask()
        except SwitchbackError as error:
            text = f"The servers did not say what is back on control: {error}"
            receipts = Receipts(
                {name: [Exposure("cluster", "", "", text, not isinstance(error, InputError))]}
            )
        pending = {each.kind for its in receipts.exposures.values() for each in its if each.pending}
        pending_since_s = {kind: pending_since_s.get(kind, asked_s) for kind in pending}
        now_s = time.monotonic()
        if now_s - began_s > _LONGEST_S or all(
            kind != "nodes" and now_s - since_s > CONFIRM_WITHIN_S
            for kind, since_s in pending_since_s.items()
        ):
            return receipts
        if "cluster" in pending:
            client.turn()  # This server may be the only one that cannot reach the cluster's owner.
        time.sleep(_POLL_S)


def refuse_if_stuck(name: str, exposures: list[Exposure]) -> None:
    if stuck := list(dict.fromkeys(each.text for each in exposures)):
        raise SwitchbackError(itemized(f"{name} is halted, but some of it MAY STILL BE ON TREATMENT.", stuck))


def refuse_if_left(client: Client, name: str, token: str, refusal: InputError) -> None:
    """For an experiment that has finished, and so cannot be halted."""
    if stuck := [each.text for each in still_exposed(client, name, token) if each.kind != "cluster"]:
        raise SwitchbackError(itemized(f"{refusal} But some of it MAY STILL BE ON TREATMENT.", stuck))
