"""What a free lock on a spool's folder proves about the process that wrote it.

Alone, nothing: a copy has a lock of its own, and on a network file system so has each machine. So a stream
leaves an empty file whose name says where its folder is: in which boot, on what hardware, at which inode.
A name needs no room on the disk, and cannot be half written.
"""

import contextlib
import hashlib
import re
from enum import Enum, auto
from functools import cache
from pathlib import Path
from typing import NamedTuple

from switchback.clock import boot_id
from switchback.node.spool.folder import DiskFolder

MARKER = re.compile(r"home-([0-9a-f]*)-([0-9a-f]*)-([0-9]+)-([0-9]+)")
_PRODUCT_ID, _CARDS = Path("/sys/class/dmi/id/product_uuid"), Path("/sys/class/net")
_LOCAL_FILE_SYSTEMS = {"bcachefs", "btrfs", "ext2", "ext3", "ext4", "f2fs", "overlay", "tmpfs", "xfs", "zfs"}


class Proof(Enum):
    DIED = auto()
    """This is the very folder that it had locked, under this kernel."""
    REBOOTED = auto()
    """This is the folder and the hardware that it ran on, in an earlier boot. Where neither boot shows any
    hardware, as in a container, it is the folder on a disk that no other machine can be using."""
    DIED_IF_SAME_BOOT = auto()
    """A release that left no marker wrote it, and no process here has its page mapped."""
    NONE = auto()


class _Home(NamedTuple):
    boot: str
    hardware: str
    device: str
    inode: str


def leave_marker(folder: DiskFolder) -> None:
    folder.append("-".join(("home", *_home(folder))), b"")


def proof_of_death(folder: DiskFolder) -> Proof:
    """The caller holds the folder's lock."""
    marker = next(filter(None, map(MARKER.fullmatch, folder.names())), None)
    pid, stream = folder.path.name.split("-")
    mapped = [line for line in _read(Path("/proc", pid, "maps")).splitlines() if stream in line]
    if marker is None:
        return Proof.NONE if mapped else Proof.DIED_IF_SAME_BOOT
    if any(str(folder.path.resolve()) not in line for line in mapped):
        return Proof.NONE  # Its process lives in another folder, so this is a copy, whatever its inode.
    then, now = _Home(*marker.groups()), _home(folder)
    if not now.boot or then.inode != now.inode:
        return Proof.NONE
    if then.boot == now.boot:
        return Proof.DIED if then.device == now.device else Proof.NONE
    is_same_machine = then.hardware == now.hardware and (now.hardware or is_local(folder))
    return Proof.REBOOTED if is_same_machine else Proof.NONE


def is_local(folder: DiskFolder) -> bool:
    """Whether no other machine can be using these same files."""
    mount = re.search(r"mnt_id:\s*([0-9]+)", _read(Path(f"/proc/self/fdinfo/{folder.descriptor}")))
    kind = mount and re.search(rf"^{mount[1]} .* - (\S+)", _read(Path("/proc/self/mountinfo")), re.MULTILINE)
    return bool(kind and kind[1] in _LOCAL_FILE_SYSTEMS)


@cache
def hardware_id() -> str:
    """What a reboot keeps and a machine image does not. Empty if this process can see none of it."""
    cards = [device.with_name("address") for device in _CARDS.glob("*/device")]
    return "".join(sorted(map(_read, [_PRODUCT_ID, *cards])))


def place() -> str:
    """A clone of a running machine has its boot and its files, but other hardware.

    Only the first network card counts, since others come and go.
    """
    if product := _read(_PRODUCT_ID):
        return _digest(product)
    cards = sorted(device.parent for device in _CARDS.glob("*/device"))
    first = min(cards, key=lambda card: int(_read(card / "ifindex") or 1 << 32), default=None)
    return _digest(_read(first / "address")) if first else ""


def _home(folder: DiskFolder) -> _Home:
    found = folder.stat()
    return _Home(_digest(boot_id()), _digest(hardware_id()), str(found.st_dev), str(found.st_ino))


def _digest(text: str) -> str:
    return text and hashlib.sha256(text.encode()).hexdigest()[:16]


def _read(path: Path) -> str:
    with contextlib.suppress(OSError):
        return path.read_text(errors="replace")
    return ""
