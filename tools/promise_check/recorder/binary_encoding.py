"""The binary encoding of command and read streams, written from docs/command-stream.md alone.

It converts to and from the JSON form, so the checker compares the results of both encodings.
"""

import base64
import io
import json
import struct
import uuid
from collections.abc import Callable, Iterable
from typing import Any

from ..history import JsonObject

Encoder = Callable[[Any], bytes]

APPLIED_TAG, PROBLEM_TAG, LEADER_TAG, VALUE_TAG = range(4)
# A binary offer has no optional `timeout_s`, so it states the default of JSON.
FIELD_DEFAULTS = {"timeout_s": 600}


def encode_u32(number: int) -> bytes:
    """Returns `number` in four bytes."""
    return struct.pack("<I", number)


def encode_u64(number: int | str) -> bytes:
    """Returns `number`, which JSON may give as a decimal string, in eight bytes."""
    return struct.pack("<Q", int(number))


def prefix_length(contents: bytes) -> bytes:
    """Returns `contents` after its byte count."""
    return encode_u32(len(contents)) + contents


def encode_text(text: str) -> bytes:
    """Returns `text` in UTF-8, after its byte count."""
    return prefix_length(text.encode())


def encode_value(value: str) -> bytes:
    """Returns the bytes of the Base64 text `value`, after their count."""
    return prefix_length(base64.b64decode(value))


def encode_optional_u64(number: int | str | None) -> bytes:
    """Returns the byte 0, or the byte 1 and `number`."""
    return b"\0" if number is None else b"\1" + encode_u64(number)


def encode_list(elements: Iterable[bytes]) -> bytes:
    """Returns the encoded `elements` after their count."""
    elements = list(elements)
    return encode_u32(len(elements)) + b"".join(elements)


def encode_location(location: JsonObject) -> bytes:
    """Returns a cell or an account."""
    if "cell" in location:
        return b"\0" + encode_u32(location["cell"])
    return b"\1" + encode_u64(location["account"])


def encode_amounts(amounts: JsonObject | None) -> bytes:
    """Returns each quantity's name and amount."""
    items = (amounts or {}).items()
    return encode_list(encode_text(name) + encode_u64(amount) for name, amount in items)


def encode_entries(entries: list[JsonObject] | None) -> bytes:
    """Returns each entry's key and expected version."""
    return encode_list(
        encode_text(entry["key"]) + encode_optional_u64(entry.get("expected_version"))
        for entry in entries or []
    )


def encode_accepted_amounts(amounts: JsonObject | None) -> bytes:
    """Returns one side of an acceptance's terms, as an optional field."""
    return b"\0" if amounts is None else b"\1" + encode_amounts(amounts)


def encode_offered_entries(entries: JsonObject | None) -> bytes:
    """Returns each entry's key, version and value."""
    return encode_list(
        encode_text(key) + encode_u64(entry.get("version", 0)) + encode_value(entry["value"])
        for key, entry in (entries or {}).items()
    )


FIELD_ENCODERS: dict[str, Encoder] = {
    **dict.fromkeys(("from", "to"), encode_location),
    **dict.fromkeys(("quantity", "reason", "key"), encode_text),
    **dict.fromkeys(("amount", "account", "to_account", "from_account", "offer"), encode_u64),
    **dict.fromkeys(("to_region", "timeout_s"), encode_u32),
    **dict.fromkeys(("account?", "expected_version?"), encode_optional_u64),
    **dict.fromkeys(("amounts", "give", "take"), encode_amounts),
    **dict.fromkeys(("entries", "give_entries", "take_entries"), encode_entries),
    **dict.fromkeys(("give?", "take?"), encode_accepted_amounts),
    "give_entries*": encode_offered_entries,
    "value": encode_value,
}
# The fields of each operation, in the order of the operations' tags. A suffix selects an encoder.
OPERATION_FIELDS = {
    "move": "from to quantity amount",
    "source": "to quantity amount reason",
    "sink": "from quantity amount reason",
    "carry": "account to_region",
    "require_account": "account",
    "get": "account? key expected_version?",
    "put": "account? key value expected_version?",
    "delete": "account? key expected_version?",
    "close_account": "account",
    "transfer": "account to_account amounts entries",
    "offer": "account offer to_account give take give_entries take_entries timeout_s",
    "accept_offer": "account from_account offer give? take? give_entries* take_entries",
    "cancel_offer": "account offer",
}
OPERATION_TAGS = {name: bytes([tag]) for tag, name in enumerate(OPERATION_FIELDS)}


def encode_operation(operation: JsonObject) -> bytes:
    """Returns the tag and the fields of `operation`."""
    values = FIELD_DEFAULTS | operation
    return OPERATION_TAGS[operation["type"]] + b"".join(
        FIELD_ENCODERS[field](values.get(field.rstrip("?*")))
        for field in OPERATION_FIELDS[operation["type"]].split()
    )


def encode_command(command: JsonObject) -> bytes:
    """Returns the message of `command`, with its length."""
    header = encode_u32(command["region"]) + uuid.UUID(command["key"]).bytes
    return prefix_length(header + b"".join(map(encode_operation, command["operations"])))


def encode_read(read: JsonObject) -> bytes:
    """Returns the message that reads the `key` in `read`, or else its `account`."""
    if "key" in read:
        fields = b"\1" + encode_optional_u64(read.get("account")) + encode_text(read["key"])
    else:
        fields = b"\0" + encode_u64(read["account"])
    return prefix_length(encode_u32(read["region"]) + fields)


def read_integer(body: io.BytesIO, code: str) -> int:
    """Reads an integer with the `struct` format `code`. Raises `struct.error` past the end."""
    return int(struct.unpack(f"<{code}", body.read(struct.calcsize(f"<{code}")))[0])


def read_output(body: io.BytesIO) -> JsonObject:
    """Reads the output of one `get` or `put`."""
    output: JsonObject = {"operation_index": read_integer(body, "H")}
    output["version"] = read_integer(body, "Q")
    if read_integer(body, "B"):
        output["value"] = base64.b64encode(body.read(read_integer(body, "I"))).decode()
    return output


def read_text(body: io.BytesIO) -> str:
    """Reads a byte count and that many bytes of UTF-8."""
    return body.read(read_integer(body, "I")).decode()


def read_entry(body: io.BytesIO) -> JsonObject:
    """Reads a version and a value."""
    version = read_integer(body, "Q")
    value = base64.b64encode(body.read(read_integer(body, "I"))).decode()
    return {"version": version, "value": value}


def decode_value(read: JsonObject, value: bytes) -> JsonObject:
    """Returns the JSON form of the `value` that answers `read`."""
    body = io.BytesIO(value)
    if "key" in read:
        return read_entry(body)
    account: JsonObject = {"region": read_integer(body, "I")}
    if read_integer(body, "B"):
        account["in_transit_to"] = read_integer(body, "I")
    account["balances"] = {
        read_text(body): str(read_integer(body, "Q")) for _ in range(read_integer(body, "I"))
    }
    account["state"] = {read_text(body): read_entry(body) for _ in range(read_integer(body, "I"))}
    account["offers"] = json.loads(read_text(body) or "[]")
    if made_offers := read_text(body):
        account["made_offers"] = json.loads(made_offers)
    return account


def decode_reply(contents: bytes) -> JsonObject:
    """Returns the JSON form of the reply with the body `contents`. An unknown one is empty."""
    if not contents or contents[0] > VALUE_TAG:
        return {}
    body, indexes = io.BytesIO(contents[1:]), list[int]()
    if contents[0] == VALUE_TAG:
        return {"indexes": [read_integer(body, "Q")], "value": body.read()}
    for _ in range(read_integer(body, "I")):
        first_index = read_integer(body, "Q")
        indexes += range(first_index, first_index + read_integer(body, "I"))
    if contents[0] == LEADER_TAG:
        return {"leader": json.load(body)}
    if contents[0] == PROBLEM_TAG:
        return {"indexes": indexes, "problem": json.load(body)}
    tick = read_integer(body, "Q")
    outputs = [read_output(body) for _ in range(read_integer(body, "I"))]
    if remainder := body.read():
        raise ValueError(f"the reply {contents.hex()} has {len(remainder)} bytes after its outputs")
    return {"indexes": indexes, "applied": {"tick": tick, "outputs": outputs}}
