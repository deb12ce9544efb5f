"""Regions on one machine. Not every kernel can delay packets, so a process of the router holds them."""

import fcntl
import multiprocessing
import os
import queue
import struct
import threading
import time
from collections.abc import Sequence
from itertools import combinations, permutations, product

import psutil

from verification.harness import network

REGIONS, ROUND_TRIPS_MS = ("eu", "us", "ap"), (70, 140, 100)
ZONES = tuple(f"{region}/{zone}" for zone in "abc" for region in REGIONS)
_DEVICE, _TABLE = "apart", 70
_TUNSETIFF, _BARE_IP_PACKETS = 0x400454CA, 0x1001


def set_apart(
    regions: Sequence[Sequence[str]], round_trips_ms: Sequence[float], only_ports: Sequence[int] = ()
) -> None:
    """Given each region's hosts, and the round trip of each pair: the first region's pairs come first.

    It lasts as long as the sandbox, and `network.dropping` goes first.
    """
    for number, (pair, round_trip_ms) in enumerate(
        zip(combinations(regions, 2), round_trips_ms, strict=True)
    ):
        _link(f"{_DEVICE}{number}", _TABLE + number, pair, round_trip_ms, only_ports)


def zones_of(servers: int) -> Sequence[str]:
    """With five servers, only the first region has three zones."""
    return (*ZONES[:4], ZONES[6]) if servers == 5 else ZONES[:servers]


def in_three_regions(servers: Sequence[str]) -> dict[str, list[str]]:
    """Deal the servers by `zones_of`, and the racks in turn. Returns each region's hosts."""
    hosts = {region: list(network.RACKS[number::3]) for number, region in enumerate(REGIONS)}
    for name, zone in zip(servers, zones_of(len(servers)), strict=True):
        hosts[zone.partition("/")[0]].append(name)
    set_apart(list(hosts.values()), ROUND_TRIPS_MS)
    return hosts


def bytes_between() -> int:
    """Of all IP packets that have gone from one region to another."""
    devices = psutil.net_io_counters(pernic=True)
    return sum(counters.bytes_sent for name, counters in devices.items() if name.startswith(_DEVICE))


def _link(
    name: str, table: int, pair: Sequence[Sequence[str]], round_trip_ms: float, ports: Sequence[int]
) -> None:
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, _TUNSETIFF, struct.pack("16sH", name.encode(), _BARE_IP_PACKETS))
    network.run("ip", "link", "set", name, "up", "txqueuelen", 20_000)
    network.run("ip", "route", "add", "default", "dev", name, "table", table)
    kinds: list[tuple[object, ...]] = [
        ("ipproto", "tcp", end, port) for port in ports for end in ("sport", "dport")
    ] or [()]
    for senders, receivers in permutations(pair):
        for sender, receiver, kind in product(senders, receivers, kinds):
            to = network.address(receiver)
            network.run("ip", "rule", "add", "iif", sender, "to", to, *kind, "table", table)
    multiprocessing.get_context("fork").Process(
        target=_hold, args=(device, round_trip_ms / 2000), daemon=True
    ).start()


def _hold(device: int, for_s: float) -> None:
    held = queue.SimpleQueue[tuple[bytes, float]]()

    def take() -> None:
        while True:
            held.put((os.read(device, 1 << 16), time.monotonic() + for_s))

    threading.Thread(target=take, daemon=True).start()
    while True:
        packet, due_s = held.get()
        if (left_s := due_s - time.monotonic()) > 0:
            time.sleep(left_s)
        os.write(device, packet)
