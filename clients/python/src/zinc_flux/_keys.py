"""Idempotency keys.

Invariant: no two threads or processes share a series of consecutive keys, also after a fork.
"""

import os
import threading
import time
from collections.abc import Iterator
from uuid import UUID

_UUID_7_BITS = 0x7000_8000 << 48
_UUID_RANDOM_MASK = 0x0FFF_3FFF_FFFF_FFFF_FFFF
_SERIES_LENGTH = 1024
_MAX_SERIES_AGE_NS = 8_000_000


def generate_command_key() -> UUID:
    """Returns a new idempotency key: a UUIDv7."""
    return UUID(int=_build_key(time.time_ns(), int.from_bytes(os.urandom(10))))


def _build_key(time_ns: int, random_bits: int) -> int:
    """Returns a UUIDv7 with 74 of the low 80 `random_bits`."""
    return time_ns // 1_000_000 << 80 | _UUID_7_BITS | random_bits & _UUID_RANDOM_MASK


class _Period:
    """The series that one thread has started within a few milliseconds."""

    __slots__ = ("end_ns", "process_id", "series_by_region", "series_starts", "start_ns")

    def __init__(self, start_ns: int) -> None:
        self.start_ns, self.end_ns = start_ns, start_ns + _MAX_SERIES_AGE_NS
        # A fork by native code runs no Python hook.
        self.process_id = os.getpid()
        self.series_by_region: dict[object, Iterator[int]] = {}
        # One draw serves the period, because `os.urandom` lets the client's thread take the GIL.
        first_bits = int.from_bytes(os.urandom(9)) * _SERIES_LENGTH
        self.series_starts = iter(range(first_bits, 1 << 128, _SERIES_LENGTH))


class _ThreadState(threading.local):
    period = _Period(-_MAX_SERIES_AGE_NS)


_state = _ThreadState()

if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=lambda: setattr(_state, "period", _ThreadState.period))


def generate_consecutive_key(region: object) -> int:
    """Returns the bits of a new key, which usually follows the thread's last one for `region`."""
    period, time_ns = _state.period, time.time_ns()
    if not period.start_ns <= time_ns < period.end_ns or period.process_id != os.getpid():
        period = _state.period = _Period(time_ns)
    try:
        return next(period.series_by_region[region])
    except (KeyError, StopIteration):
        key = _build_key(time_ns, next(period.series_starts))
        period.series_by_region[region] = iter(range(key + 1, key + _SERIES_LENGTH))
        return key
    except TypeError:  # The encoder reports the invalid region.
        return generate_consecutive_key(None)
