"""Tests of the binary messages, against the manual and against the JSON encoding."""

import contextlib
import random
from pathlib import Path
from uuid import UUID

from pydantic import TypeAdapter, ValidationError

import zinc_flux as zf
from zinc_flux._encoding import (
    convert_to_json,
    decode_entry,
    encode_command,
    encode_read,
    take_replies,
)

KEY = UUID("01a2f97c-3b10-7c4e-8d21-5f0e9a6b1c77")


def read_manual_example(number: int = 1) -> bytes:
    manual = (Path(__file__).parents[3] / "docs/command-stream.md").read_text()
    lines = manual.split("```hex\n")[number].split("```")[0].splitlines()
    return bytes.fromhex("".join(line.split("#")[0] for line in lines))


def test_messages_match_the_example_of_the_manual() -> None:
    message, _ = encode_command(7, KEY.int, [zf.Move(zf.Cell(1), zf.Account(42), "ore", 5)])
    example = read_manual_example()
    assert example.startswith(message)
    data = bytearray(example[len(message) : -1])
    assert take_replies(data) == []
    data.append(example[-1])
    assert take_replies(data) == [([range(2)], zf.CommandResult(tick=9, outputs=[]))]
    assert not data


def test_a_read_matches_the_example_of_the_manual() -> None:
    message, example = encode_read(7, 42, "name"), read_manual_example(2)
    assert example.startswith(message)
    [(index_ranges, value)] = take_replies(bytearray(example[len(message) :]))
    assert index_ranges == [range(1)]
    assert isinstance(value, bytes)
    assert decode_entry(value) == zf.StateEntry(version=9, value=b"QWRh")


def test_every_operation_converts_to_its_json_form() -> None:
    amounts, entries = {"gold": 1, "ore": 2**64 - 1}, [zf.Entry("épée"), zf.Entry("map", 3)]
    operations: list[zf.Operation] = [
        zf.Move(zf.Cell(4), zf.Account(5), "ore", 6),
        zf.Source(zf.Account(7), "ore", 8, "quest"),
        zf.Sink(zf.Cell(9), "ore", 10, "tax"),
        zf.Carry(11, 12),
        zf.RequireAccount(13),
        zf.Get("map"),
        zf.Put("name", b"\0\1\2", account=14, expected_version=0),
        zf.Delete("name", account=15),
        zf.CloseAccount(16),
        zf.Transfer(17, 18, amounts, entries),
        zf.Offer(19, 20, 21, amounts, {"ore": 22}, entries[:1], entries[1:], 23),
        zf.AcceptOffer(24, 25, 26, amounts, {}, {"map": zf.OfferedEntry(b"\0\1", 3)}, entries),
        zf.CancelOffer(27, 28),
        zf.Memo("order 7 \N{CHECK MARK}"),
    ]
    message, get_count = encode_command(7, KEY.int, operations)
    expected = TypeAdapter(list[zf.Operation]).dump_python(operations, mode="json", by_alias=True)
    assert convert_to_json(message) == {"region": 7, "key": str(KEY), "operations": expected}
    assert get_count == 1


def test_a_damaged_reply_only_fails_its_connection() -> None:
    reply, generator, decoded_count = read_manual_example()[54:], random.Random(1), 0
    for _ in range(5000):
        data = bytearray(reply)
        data[generator.randrange(len(data))] = generator.choice([0, 1, 2, 255])
        with contextlib.suppress(ConnectionError, ValidationError):
            decoded_count += len(take_replies(data))
    assert 0 < decoded_count < 5000
