"""The folder that holds the spools of one cluster's streams on this machine, and the search for orphans."""

import asyncio
import contextlib
import logging
import os
import re
import time
from collections import defaultdict
from collections.abc import Set
from itertools import count
from pathlib import Path

from switchback.config import install_key
from switchback.node.link.config import LinkConfig
from switchback.node.spool import last_answer
from switchback.node.spool.adoption import Orphan
from switchback.node.spool.folder import DiskFolder, Folder, MemoryFolder, bytes_under
from switchback.node.spool.private import make_private
from switchback.node.spool.proof import MARKER, Proof, boot_for, is_local, leave_marker, proof_of_death
from switchback.node.spool.records import NewerFormatError
from switchback.node.spool.usage import BLOCK_BYTES, Usage

__all__ = [
    "SPOOL_VARIABLE",
    "adopt_orphans",
    "cluster_spools_path",
    "finish_orphans",
    "new_folder",
    "spool_root",
]

SPOOL_VARIABLE = "SWITCHBACK_SPOOL"
SEARCH_INTERVAL_S = 3.0
ALONE_INTERVAL_S = 10.0
"""While no other process has a spool here, so that only one which is yet to start can leave an orphan."""
THOROUGH_EVERY = 20
MAX_ADOPTIONS = 32
"""At once, for one cluster in one process."""
EMPTY_FOLDER_AGE_S = 60
IN_USE_S = 15
"""On a file system that other machines may share, a spool that changed this lately is left alone."""
ABANDONED_S = 7 * 24 * 3600
"""One that could not be finished is deleted once it has not changed for this long."""

_log = logging.getLogger("switchback")
_SPOOL_NAME = re.compile(r"([0-9]+)-([0-9a-f]{32})")


def spool_root(spool_dir: str | os.PathLike[str] | None) -> Path:
    return Path(spool_dir or os.environ.get(SPOOL_VARIABLE) or "/var/tmp").absolute()


def cluster_spools_path(spool_dir: str | os.PathLike[str] | None, authority: str, cluster: str) -> Path:
    """Installs and users are kept apart, so that nobody sends a spool to the wrong servers."""
    return spool_root(spool_dir) / f"switchback-{os.geteuid()}-{install_key(authority)}" / cluster


def new_folder(spools: Path, stream: str) -> Folder:
    path, folder = spools / f"{os.getpid()}-{stream}", None
    try:
        for each in (spools.parent, spools, path):
            make_private(each)
        folder = DiskFolder(path)
        folder.usage.add(BLOCK_BYTES)
        leave_marker(folder)
    except OSError as error:
        if folder:
            folder.destroy()
        _log.warning("Cannot spool to disk, so a crash will lose what is not yet acknowledged: %s", error)
        return MemoryFolder()
    return folder


async def adopt_orphans(spools: Path, link_config: LinkConfig) -> None:
    """Search and adopt until cancelled."""
    search = _Search(spools, link_config)
    telling = asyncio.create_task(last_answer.tell(spools, link_config))
    try:
        for number in count():
            crowded = search.look(thorough=number % THOROUGH_EVERY == 0)
            await _recount(spools.parent)
            if crowded:
                await asyncio.sleep(SEARCH_INTERVAL_S / 5 * link_config.random.uniform(0.5, 1))
            else:
                await asyncio.sleep(ALONE_INTERVAL_S if search.alone else SEARCH_INTERVAL_S)
    except asyncio.CancelledError:
        for task in (telling, *search.adoptions):
            task.cancel()
        raise


async def finish_orphans(spools: Path, link_config: LinkConfig) -> bool:
    """Do what can be done for every orphan that is there now. True if all their rows are acknowledged."""
    search, tried = _Search(spools, link_config), set[str]()
    while True:
        crowded = search.look(thorough=True, without=tried)
        tried |= {folder.path.name for folder in search.adoptions.values()}
        await asyncio.gather(*(task for task in asyncio.all_tasks() if task.get_name() == str(spools)))
        if not crowded:
            return search.whole_spools >= search.locked_spools


class _Search:
    def __init__(self, spools: Path, link_config: LinkConfig) -> None:
        self.adoptions: dict[asyncio.Task[None], DiskFolder] = {}
        self.alone = False
        self.locked_spools = self.whole_spools = 0
        """How many it has had the lock of, and how many of those it delivered with no row late or lost."""
        self._spools = spools
        self._has_warned = False
        self._link_config = link_config
        self._left: dict[str, float] = {}
        """Spools with which nothing more can be done unless they change, and when they last did."""

    def look(self, thorough: bool, without: Set[str] = frozenset()) -> bool:
        """True if it could take no more."""
        try:
            by_process = _spools_by_process(self._spools, without)
        except OSError as error:
            if not self._has_warned:
                _log.warning("The spools in %s are not delivered: %s", self._spools, error)
            by_process, self._has_warned = [], True
        self.alone = not by_process
        self._left = {name: self._left[name] for names in by_process for name in names if name in self._left}
        for names in by_process:
            # A process's streams die together, so one lock usually tells for all of them.
            self._link_config.random.shuffle(names)
            if self._adopt(names.pop()) or thorough:
                for name in names:
                    self._adopt(name)
        return len(self.adoptions) >= MAX_ADOPTIONS

    def _adopt(self, name: str) -> bool:
        """False if the lock was not to be had."""
        if len(self.adoptions) >= MAX_ADOPTIONS or not (folder := _claim(self._spools / name)):
            return False
        self.locked_spools += 1
        if not self._worth_reading(folder):
            folder.release()
            return True
        task = asyncio.create_task(self._finish(folder), name=str(self._spools))
        self.adoptions[task] = folder
        task.add_done_callback(lambda _: self.adoptions.pop(task).release())
        return True

    def _worth_reading(self, folder: DiskFolder) -> bool:
        try:
            changed_s = folder.changed_s()
            still_s = abs(time.time() - changed_s)
            if self._left.get(folder.path.name) == changed_s:
                return time.time() - changed_s >= ABANDONED_S
            return still_s >= IN_USE_S or is_local(folder) or proof_of_death(folder) is Proof.DIED
        except OSError:
            return False

    async def _finish(self, folder: DiskFolder) -> None:
        name = folder.path.name
        try:
            changed_s = folder.changed_s()
            orphan = Orphan(self._link_config, folder, name[-32:], boot_for(folder), proof_of_death(folder))
            delivered = await orphan.finish()
            spool = orphan.spool
            self.whole_spools += delivered and not (spool.late or spool.dropped or spool.progress.lost)
            abandoned = time.time() - folder.changed_s() >= ABANDONED_S
            if (delivered and (orphan.known_dead or is_local(folder))) or abandoned:
                last_answer.leave(spool)
                folder.destroy()
            else:
                self._left[name] = changed_s
        except NewerFormatError as error:
            if name not in self._left:
                _log.warning("Leaving the spool %s alone: %s", folder.path, error)
            self._left[name] = changed_s
        except Exception as error:  # The next search tries again, and other spools are not held up.
            _log.warning("Cannot deliver the spool %s just now: %r", folder.path, error)


def _spools_by_process(spools: Path, without: Set[str]) -> list[list[str]]:
    """Those that this process holds are left out. Raises OSError if it cannot trust the others."""
    found, names = defaultdict(list), set[str]()
    held = {folder.path.name for folder in DiskFolder.held.copy() if folder.path.parent == spools}
    with contextlib.suppress(OSError):
        names = set(os.listdir(spools)) - held - without
    for name in sorted(names):
        if match := _SPOOL_NAME.fullmatch(name):
            found[match[1]].append(name)
    if found:
        make_private(spools.parent)
    return list(found.values())


def _claim(path: Path) -> DiskFolder | None:
    """An owner locks its folder before it writes anything there, so an empty one may be about to be used."""
    with contextlib.suppress(OSError):
        if os.listdir(path):
            folder = DiskFolder(path)
            if path.exists():
                return folder
            folder.release()
    return None


async def _recount(root: Path) -> None:
    """Correct the usage, and delete dead processes' folders that hold nothing, which it cannot bound."""
    usage = Usage(root)
    if not usage.begin_recount():
        return
    before_bytes, found_bytes = usage.read_bytes(), 0
    with contextlib.suppress(OSError):
        for path in list(root.glob("*/*")):
            if _SPOOL_NAME.fullmatch(path.name):
                with contextlib.suppress(OSError):
                    found_bytes += bytes_under(path)
                    _delete_if_empty(path)
                await asyncio.sleep(0)
        usage.add(found_bytes - before_bytes)


def _delete_if_empty(path: Path) -> None:
    if (
        all(map(MARKER.fullmatch, os.listdir(path)))
        and time.time() - path.stat().st_mtime > EMPTY_FOLDER_AGE_S
    ):
        folder = DiskFolder(path)
        try:
            if is_local(folder) or not folder.names():
                folder.destroy()
        finally:
            folder.release()
