"""What a process can see of the machine that it runs on."""

import contextlib
import hashlib
from functools import cache
from pathlib import Path

_PRODUCT_ID, _CARDS = Path("/sys/class/dmi/id/product_uuid"), Path("/sys/class/net")


@cache
def hardware_id() -> str:
    """What a reboot keeps and a machine image does not. Empty if this process can see none of it."""
    cards = [device.with_name("address") for device in _CARDS.glob("*/device")]
    return "".join(sorted(map(read_or_empty, [_PRODUCT_ID, *cards])))


def place() -> str:
    """A clone of a running machine has its boot and its files, but other hardware.

    Only the first network card counts, since others come and go.
    """
    if product := read_or_empty(_PRODUCT_ID):
        return short_digest(product)
    cards = sorted(device.parent for device in _CARDS.glob("*/device"))
    first = min(cards, key=lambda card: int(read_or_empty(card / "ifindex") or 1 << 32), default=None)
    return short_digest(read_or_empty(first / "address")) if first else ""


def short_digest(text: str) -> str:
    return text and hashlib.sha256(text.encode()).hexdigest()[:16]


def read_or_empty(path: Path) -> str:
    with contextlib.suppress(OSError):
        return path.read_text(errors="replace")
    return ""
