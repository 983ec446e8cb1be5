"""Decodes the messages of a subscription, which `docs/subscriptions.md` specifies."""

import struct
import sys
from array import array
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace

from .errors import ZincFluxError
from .models import Problem

_VALUES_TAG, _PROBLEM_TAG = 0, 1
_DELTA_FLAG = 0x80
_VALUE_BYTES = 8
_VALUE_MASK = (1 << 64) - 1
_LENGTH = struct.Struct("<I")
_HEADER = struct.Struct("<BI")
_VALUES_HEADER = struct.Struct("<QI")


@dataclass(frozen=True)
class LiveRegion:
    """The subscribed cells of one region after `tick`. `cells` is empty until it has answered.

    `writer_id` changes when the region fails over or moves. A failover can rewind interior flow.
    `problem` says why the values are outdated or absent. Status 503 passes; any other is final.
    """

    region: int
    tick: int = 0
    writer_id: int = 0
    cells: "dict[str, array[int]]" = field(default_factory=dict)
    problem: Problem | None = None


def _read_varint(body: bytes, offset: int) -> tuple[int, int]:
    """Returns the value and the offset after it."""
    value = 0
    for shift in range(0, 64, 7):
        byte, offset = body[offset], offset + 1
        value |= (byte & 0x7F) << shift
        if byte < 0x80:
            return value, offset
    raise ValueError("a varint exceeds 64 bits")


def _apply_runs(body: bytes, offset: int, values: "array[int]") -> None:
    position = 0
    while offset < len(body):
        skipped_count, offset = _read_varint(body, offset)
        count, flags = body[offset], body[offset + 1]
        zigzag, offset = _read_varint(body, offset + 2)
        base, width = (zigzag >> 1) ^ -(zigzag & 1), flags & ~_DELTA_FLAG
        start, position = position + skipped_count, position + skipped_count + count
        data, offset = body[offset : offset + count * width], offset + count * width
        if width > _VALUE_BYTES or offset > len(body) or position > len(values):
            raise ValueError("a run is truncated, too wide, or beyond the selected cells")
        padded = bytearray(count * _VALUE_BYTES)
        for byte in range(width):
            padded[byte::_VALUE_BYTES] = data[byte::width]
        offsets = array("Q", padded)
        if sys.byteorder == "big":
            offsets.byteswap()
        if flags & _DELTA_FLAG:
            pairs = zip(values[start:position], offsets, strict=True)
            run = [(value + base + each) & _VALUE_MASK for value, each in pairs]
        else:
            run = [(base + each) & _VALUE_MASK for each in offsets]
        values[start:position] = array("Q", run)


class UpdateDecoder:
    """Applies the messages of a subscription's connections."""

    def __init__(self, cell_counts: Mapping[int, int], quantities: Sequence[str]) -> None:
        self._cell_counts, self._quantities = cell_counts, quantities
        self._regions = [LiveRegion(region) for region in cell_counts]
        # By region, quantity and range.
        self._values: dict[int, array[int]] = {}
        self._has_changed = False

    def take_update(self, buffer: bytearray) -> dict[int, LiveRegion] | None:
        """Removes the complete messages. If they end an update with a change, returns the last."""
        update = None
        while len(buffer) >= _LENGTH.size:
            end = _LENGTH.size + _LENGTH.unpack_from(buffer)[0]
            if end > len(buffer):
                break
            body = bytes(buffer[_LENGTH.size : end])
            del buffer[:end]
            if not body and self._has_changed:
                update, self._has_changed = {each.region: each for each in self._regions}, False
            elif body and body[0] in (_VALUES_TAG, _PROBLEM_TAG):
                try:
                    self._apply_message(body)
                except (IndexError, ValueError, struct.error) as error:
                    raise ZincFluxError(f"a subscription message is malformed: {error}") from error
        return update

    def _apply_message(self, body: bytes) -> None:
        tag, index = _HEADER.unpack_from(body)
        previous, self._has_changed = self._regions[index], True
        if tag == _PROBLEM_TAG:
            problem = Problem.model_validate_json(body[_HEADER.size :])
            self._regions[index] = replace(previous, problem=problem)
            return
        region, count = previous.region, self._cell_counts[previous.region]
        if region not in self._values:
            self._values[region] = array("Q", bytes(_VALUE_BYTES * count * len(self._quantities)))
        values = self._values[region]
        tick, writer_id = _VALUES_HEADER.unpack_from(body, _HEADER.size)
        _apply_runs(body, _HEADER.size + _VALUES_HEADER.size, values)
        cells = {
            name: values[number * count : (number + 1) * count]
            for number, name in enumerate(self._quantities)
        }
        self._regions[index] = LiveRegion(region, tick, writer_id, cells)
