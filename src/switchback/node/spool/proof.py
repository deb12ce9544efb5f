"""What a free lock on a spool's folder proves about the process that wrote it.

Alone, nothing: a copy has a lock of its own, and on a network file system so has each machine. So a stream
leaves an empty file whose name says where its folder is: in which boot, on what hardware, at which inode.
A name needs no room on the disk, and cannot be half written.
"""

import re
from enum import Enum, auto
from pathlib import Path
from typing import NamedTuple

from switchback.node.spool.boot import dated_boot, this_boot
from switchback.node.spool.folder import DiskFolder
from switchback.node.spool.hardware import hardware_id, read_or_empty, short_digest

MARKER = re.compile(r"home-([0-9a-f]*)-([0-9a-f]*)-([0-9]+)-([0-9]+)")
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
    folder.append("-".join(("home", *_home(folder, this_boot()))), b"")


def proof_of_death(folder: DiskFolder) -> Proof:
    """The caller holds the folder's lock."""
    marker = next(filter(None, map(MARKER.fullmatch, folder.names())), None)
    pid, stream = folder.path.name.split("-")
    mapped = [line for line in read_or_empty(Path("/proc", pid, "maps")).splitlines() if stream in line]
    if marker is None:
        return Proof.NONE if mapped else Proof.DIED_IF_SAME_BOOT
    if any(str(folder.path.resolve()) not in line for line in mapped):
        return Proof.NONE  # Its process lives in another folder, so this is a copy, whatever its inode.
    then, now = _Home(*marker.groups()), _home(folder, boot_for(folder))
    if not now.boot or then.inode != now.inode:
        return Proof.NONE
    if then.boot == now.boot:
        return Proof.DIED if then.device == now.device else Proof.NONE
    is_same_machine = then.hardware == now.hardware and (now.hardware or is_local(folder))
    return Proof.REBOOTED if is_same_machine else Proof.NONE


def boot_for(folder: DiskFolder) -> str:
    """This boot, as the folder's process would have named it."""
    dated, markers = dated_boot(), filter(None, map(MARKER.fullmatch, folder.names()))
    return dated if dated and any(each[1] == short_digest(dated) for each in markers) else this_boot()


def is_local(folder: DiskFolder) -> bool:
    """Whether no other machine can be using these same files."""
    mount = re.search(r"mnt_id:\s*([0-9]+)", read_or_empty(Path(f"/proc/self/fdinfo/{folder.descriptor}")))
    kind = mount and re.search(
        rf"^{mount[1]} .* - (\S+)", read_or_empty(Path("/proc/self/mountinfo")), re.MULTILINE
    )
    return bool(kind and kind[1] in _LOCAL_FILE_SYSTEMS)


def _home(folder: DiskFolder, boot: str) -> _Home:
    found = folder.stat()
    return _Home(short_digest(boot), short_digest(hardware_id()), str(found.st_dev), str(found.st_ino))
