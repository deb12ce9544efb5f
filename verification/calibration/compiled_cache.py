"""The stand-in fleet's cache, compiled: a library of histories is a hundred billion requests.

It follows `switchback.fleet.cache` rule for rule, with a hash table for the dictionary and a linked list
for SIEVE's order. SIEVE answers every request alike in both. LRU and LFU sample other victims, so they agree
only on average. The `replay` suite checks both.
"""

import numpy as np
from numba import njit
from numpy.typing import NDArray

from switchback.fleet.cache import ROUNDS_PER_TURNOVER, SAMPLES, Policy
from verification.calibration.layout import Floats, Ints

_BUCKET_BITS = 15
_LRU, _SIEVE = int(Policy.LRU), int(Policy.SIEVE)
_KEY, _FILLED_AT, _USED_AT, _PASSED_AT, _CHAIN, _OLDER, _NEWER, _FREE = range(8)
"""Rows of the table of slots. The slot past the last closes the ring of `_OLDER` and `_NEWER`."""
_SERVED, _FADED_AT, _HAND, _FREE_COUNT, _DICE = range(5)
"""The hand is the newest slot that SIEVE has passed."""


class CompiledCache:
    def __init__(self, capacity: int, half_life_requests: float, seed: int) -> None:
        self._half_life_requests = float(half_life_requests)
        self._slots = np.zeros((8, capacity + 1), np.int64)
        self._slots[_FREE] = np.arange(capacity + 1)
        self._slots[[_OLDER, _NEWER], capacity] = capacity
        self._uses = np.zeros(capacity)
        self._buckets = np.full(1 << _BUCKET_BITS, -1, np.int16)
        self._state = np.array([0, 0, capacity, capacity, seed], np.int64)

    def serve(self, keys: Ints, policy: Policy) -> NDArray[np.uint8]:
        return _serve(
            keys, int(policy), self._half_life_requests, self._slots, self._uses, self._buckets, self._state
        )


@njit(inline="always")
def _bucket(key: int) -> int:
    return (key * 0x2545F4914F6CDD1D >> 64 - _BUCKET_BITS) & (1 << _BUCKET_BITS) - 1


@njit
def _serve(
    keys: Ints,
    policy: int,
    half_life_requests: float,
    slots: Ints,
    uses: Floats,
    buckets: NDArray[np.int16],
    state: Ints,
) -> NDArray[np.uint8]:
    hits = np.zeros(len(keys), np.uint8)
    ring = len(uses)
    now = state[_SERVED]
    for index, key in enumerate(keys):
        now += 1
        bucket = _bucket(key)
        slot = buckets[bucket]
        while slot >= 0 and slots[_KEY, slot] != key:
            slot = slots[_CHAIN, slot]
        if slot >= 0:
            hits[index] = 1
            uses[slot] += 1.0
        else:
            if not state[_FREE_COUNT]:
                uses *= 0.5 ** ((now - state[_FADED_AT]) / half_life_requests)
                state[_FADED_AT] = now
                _evict(policy, now, slots, uses, buckets, state)
            state[_FREE_COUNT] -= 1
            slot = slots[_FREE, state[_FREE_COUNT]]
            slots[_KEY, slot], slots[_FILLED_AT, slot], uses[slot] = key, now, 1.0
            slots[_CHAIN, slot], buckets[bucket] = buckets[bucket], slot
            newest = slots[_OLDER, ring]
            slots[_OLDER, slot], slots[_NEWER, slot] = newest, ring
            slots[_NEWER, newest] = slots[_OLDER, ring] = slot
        slots[_USED_AT, slot] = now
    state[_SERVED] = now
    return hits


@njit
def _evict(policy: int, now: int, slots: Ints, uses: Floats, buckets: NDArray[np.int16], state: Ints) -> None:
    ring = len(uses)
    victims = np.empty(max(1, ring // ROUNDS_PER_TURNOVER), np.int64)
    if policy == _SIEVE:
        victims = victims[: _sieve(victims, now, slots, state)]
    elif policy == _LRU:
        _worst_sampled(victims, slots[_USED_AT, :ring], state)
    else:
        _worst_sampled(victims, uses, state)

    for slot in victims:
        if not slots[_FILLED_AT, slot]:
            continue  # It was sampled twice.
        slots[_FILLED_AT, slot] = 0
        bucket = _bucket(slots[_KEY, slot])
        before = buckets[bucket]
        if before == slot:
            buckets[bucket] = slots[_CHAIN, slot]
        else:
            while slots[_CHAIN, before] != slot:
                before = slots[_CHAIN, before]
            slots[_CHAIN, before] = slots[_CHAIN, slot]
        older, newer = slots[_OLDER, slot], slots[_NEWER, slot]
        slots[_NEWER, older], slots[_OLDER, newer] = newer, older
        if state[_HAND] == slot:
            state[_HAND] = older
        slots[_FREE, state[_FREE_COUNT]] = slot
        state[_FREE_COUNT] += 1


@njit
def _worst_sampled(victims: Ints, worth: Ints | Floats, state: Ints) -> None:
    dice = state[_DICE]
    for index in range(len(victims)):
        worst = 0
        least = np.inf
        for _ in range(SAMPLES):
            dice = dice * 6364136223846793005 + 1442695040888963407
            slot = (dice >> 32 & 0xFFFFFFFF) * len(worth) >> 32
            value = float(worth[slot])
            worst = slot if value < least else worst
            least = min(least, value)
        victims[index] = worst
    state[_DICE] = dice


@njit
def _sieve(victims: Ints, now: int, slots: Ints, state: Ints) -> int:
    """Fills `victims` from the front and returns how many it found."""
    ring = slots.shape[1] - 1
    slot, found = state[_HAND], 0
    while found < len(victims):
        slot = slots[_NEWER, slot]
        if slots[_USED_AT, slot] <= max(slots[_FILLED_AT, slot], slots[_PASSED_AT, slot]):
            victims[found] = slot
            found += 1
        slots[_PASSED_AT, slot] = now - 1
        if slots[_NEWER, slot] == ring:
            slot = ring
            if found:
                break
    state[_HAND] = slot
    return found
