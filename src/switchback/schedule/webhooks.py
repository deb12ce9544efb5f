"""Where an experiment's events go. The addresses are stored as one text, with spaces between them.

No error repeats an address, which may be a secret.
"""

import re
from collections.abc import Sequence

from switchback.schedule.rules import MAX_ADDRESS_CHARACTERS, is_web_address, refuse

MAX_ADDRESSES = 4
_WORD = r"[\w.-]+"
_SERVICES = {
    "slack": (
        rf"slack://(xox{_WORD}/[#@+]?{_WORD}|(?!xox){_WORD}/{_WORD}/{_WORD})",
        "slack://T000/B000/XXXX, or slack://xoxb-TOKEN/#channel",
    ),
    "pagerduty": (
        rf"pagerduty://{_WORD}@[\w.+-]+(\?region=(us|eu))?",
        "pagerduty://INTEGRATION_KEY@API_KEY, with ?region=eu for Europe",
    ),
}
"""Apprise knows far more, but some of its options make the sender read a file of its own machine."""


def joined(addresses: Sequence[str]) -> str:
    for address in addresses:
        _check_address(address)
    if len(set(addresses)) > MAX_ADDRESSES:
        raise refuse("webhook", f"list up to {MAX_ADDRESSES} addresses.")
    return " ".join(dict.fromkeys(addresses))


def check(stored: str) -> None:
    joined(stored.split(" "))


def is_service(address: str) -> bool:
    return address.partition("://")[0] in _SERVICES


def _check_address(address: str) -> None:
    if is_service(address):
        pattern, example = _SERVICES[address.partition("://")[0]]
        if len(address) > MAX_ADDRESS_CHARACTERS or not re.fullmatch(pattern, address, re.ASCII):
            raise refuse("webhook", f"write it as {example}.")
    elif not is_web_address(address):
        raise refuse(
            "webhook",
            f"use an http://, https://, slack:// or pagerduty:// address with no spaces, up to "
            f"{MAX_ADDRESS_CHARACTERS} long.",
        )
