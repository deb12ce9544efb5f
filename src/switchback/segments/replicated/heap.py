"""Stop glibc from returning large buffers to the kernel after every put.

Each put passes through several buffers of about a megabyte, in TLS, aiohttp and the framing. By default
glibc maps or trims them as they are freed, and the next put faults every page in again.
"""

import ctypes
import platform

M_TRIM_THRESHOLD = -1
M_MMAP_THRESHOLD = -3
KEPT_BYTES = 128 << 20
LARGEST_BUFFER_BYTES = 32 << 20


def keep_freed_buffers() -> None:
    """It affects the whole process, so only a server's entry point should call it."""
    if platform.libc_ver()[0] == "glibc":
        libc = ctypes.CDLL(None)
        libc.mallopt(M_MMAP_THRESHOLD, LARGEST_BUFFER_BYTES)
        libc.mallopt(M_TRIM_THRESHOLD, KEPT_BYTES)


def release_freed_pages() -> None:
    """Python's small objects lie outside this heap, so they cannot use the room that large tables leave."""
    if platform.libc_ver()[0] == "glibc":
        ctypes.CDLL(None).malloc_trim(0)
