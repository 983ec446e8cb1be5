"""The binary messages of command and read streams, which `docs/command-stream.md` specifies."""

import base64
import functools
import struct
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple
from uuid import UUID

from pydantic import BaseModel, TypeAdapter

from . import operations as types
from .models import (
    AccountState,
    CommandResult,
    MadeOffer,
    OperationOutput,
    Problem,
    ReceivedOffer,
    StateEntry,
)
from .operations import Account, Cell, Entry, OfferedEntry, Operation

MAX_BODY_BYTES = 2 << 20
# A command of this size still fits in a batch.
MAX_COMMAND_BYTES = MAX_BODY_BYTES - len('{"commands":[]}')
MAX_READ_BYTES = 4 << 10
PING = bytes(4)

_U8, _U16, _U32, _U64 = (struct.Struct(f"<{code}") for code in "BHIQ")
_COMMAND_HEADER = struct.Struct("<II16s")
_COMMAND_FIELD_BYTES = _COMMAND_HEADER.size - _U32.size
_pack_cell, _pack_account = struct.Struct("<BI").pack, struct.Struct("<BQ").pack
_APPLIED_TAG, _PROBLEM_TAG, _LEADER_TAG, _VALUE_TAG = range(4)
_RECEIVED_OFFERS, _MADE_OFFERS = TypeAdapter(list[ReceivedOffer]), TypeAdapter(list[MadeOffer])


class LeaderHint(BaseModel):
    """Where the commands of `region` need no forwarding."""

    region: int
    url: str


class Reply(NamedTuple):
    """A node's message. `content` is None after a ping, and `bytes` for the value of a read."""

    index_ranges: list[range]
    content: CommandResult | Problem | LeaderHint | bytes | None


class _Reader:
    """A cursor over a message. It raises `struct.error` at the end."""

    def __init__(self, data: bytes, offset: int = 0) -> None:
        self.data, self.offset = data, offset

    def read_integer(self, layout: struct.Struct) -> int:
        self.offset += layout.size
        value: int = layout.unpack_from(self.data, self.offset - layout.size)[0]
        return value

    def read_bytes(self) -> bytes:
        length = self.read_integer(_U32)
        self.offset += length
        if self.offset > len(self.data):
            raise struct.error(f"the message ends within a field of {length} bytes")
        return self.data[self.offset - length : self.offset]


@dataclass(frozen=True)
class _Field:
    """Encodes a field of an operation, and converts the result to its JSON form."""

    encode: Callable[[Any], bytes]
    read_json: Callable[[_Reader], Any]


def _encode_bytes(value: bytes) -> bytes:
    return _U32.pack(len(value)) + value


@functools.lru_cache(1024)
def _encode_name(text: str) -> bytes:
    return _encode_bytes(text.encode())


def _encode_location(location: Cell | Account) -> bytes:
    if isinstance(location, Account):
        return _pack_account(1, location.account)
    if isinstance(location, Cell):
        return _pack_cell(0, location.cell)
    raise TypeError(f"the location is {location!r}; expected a Cell or an Account")


def _read_location(reader: _Reader) -> object:
    if reader.read_integer(_U8):
        return {"account": _DECIMAL.read_json(reader)}
    return {"cell": reader.read_integer(_U32)}


def _make_optional(field: _Field) -> _Field:
    return _Field(
        lambda value: b"\0" if value is None else b"\1" + field.encode(value),
        lambda reader: field.read_json(reader) if reader.read_integer(_U8) else None,
    )


def _encode_amounts(amounts: Mapping[str, int]) -> bytes:
    pairs = [_encode_name(name) + _U64.pack(amount) for name, amount in amounts.items()]
    return _U32.pack(len(pairs)) + b"".join(pairs)


def _read_amounts(reader: _Reader) -> object:
    count = reader.read_integer(_U32)
    return {_NAME.read_json(reader): _DECIMAL.read_json(reader) for _ in range(count)}


def _encode_entries(entries: Iterable[Entry]) -> bytes:
    parts = [_KEY.encode(each.key) + _VERSION.encode(each.expected_version) for each in entries]
    return _U32.pack(len(parts)) + b"".join(parts)


def _read_entries(reader: _Reader) -> object:
    return [
        {"key": _KEY.read_json(reader), "expected_version": _VERSION.read_json(reader)}
        for _ in range(reader.read_integer(_U32))
    ]


def _encode_offered_entries(entries: Mapping[str, OfferedEntry]) -> bytes:
    parts = [
        _KEY.encode(key) + _U64.pack(entry.version) + _VALUE.encode(entry.value)
        for key, entry in entries.items()
    ]
    return _U32.pack(len(parts)) + b"".join(parts)


def _read_offered_entries(reader: _Reader) -> object:
    return {
        _KEY.read_json(reader): {
            "version": reader.read_integer(_U64),
            "value": _VALUE.read_json(reader),
        }
        for _ in range(reader.read_integer(_U32))
    }


_DECIMAL = _Field(_U64.pack, lambda reader: str(reader.read_integer(_U64)))
_SMALL_INTEGER = _Field(_U32.pack, lambda reader: reader.read_integer(_U32))
_VERSION = _make_optional(_Field(_U64.pack, lambda reader: reader.read_integer(_U64)))
_NAME = _Field(_encode_name, lambda reader: reader.read_bytes().decode())
_KEY = _Field(_encode_name.__wrapped__, _NAME.read_json)
_VALUE = _Field(_encode_bytes, lambda reader: base64.b64encode(reader.read_bytes()).decode())
_LOCATION = _Field(_encode_location, _read_location)
_AMOUNTS = _Field(_encode_amounts, _read_amounts)
_ENTRIES = _Field(_encode_entries, _read_entries)
_OFFERED_ENTRIES = _Field(_encode_offered_entries, _read_offered_entries)
_OWNER = _make_optional(_DECIMAL)

# The fields of each operation. Its index is its tag.
_LAYOUTS: list[tuple[type[Any], dict[str, _Field]]] = [
    (types.Move, {"from_": _LOCATION, "to": _LOCATION, "quantity": _NAME, "amount": _DECIMAL}),
    (types.Source, {"to": _LOCATION, "quantity": _NAME, "amount": _DECIMAL, "reason": _NAME}),
    (types.Sink, {"from_": _LOCATION, "quantity": _NAME, "amount": _DECIMAL, "reason": _NAME}),
    (types.Carry, {"account": _DECIMAL, "to_region": _SMALL_INTEGER}),
    (types.RequireAccount, {"account": _DECIMAL}),
    (types.Get, {"account": _OWNER, "key": _KEY, "expected_version": _VERSION}),
    (types.Put, {"account": _OWNER, "key": _KEY, "value": _VALUE, "expected_version": _VERSION}),
    (types.Delete, {"account": _OWNER, "key": _KEY, "expected_version": _VERSION}),
    (types.CloseAccount, {"account": _DECIMAL}),
    (
        types.Transfer,
        {"account": _DECIMAL, "to_account": _DECIMAL, "amounts": _AMOUNTS, "entries": _ENTRIES},
    ),
    (
        types.Offer,
        {"account": _DECIMAL, "offer": _DECIMAL, "to_account": _DECIMAL}
        | {"give": _AMOUNTS, "take": _AMOUNTS, "give_entries": _ENTRIES, "take_entries": _ENTRIES}
        | {"timeout_s": _SMALL_INTEGER},
    ),
    (
        types.AcceptOffer,
        {"account": _DECIMAL, "from_account": _DECIMAL, "offer": _DECIMAL}
        | dict.fromkeys(("give", "take"), _make_optional(_AMOUNTS))
        | {"give_entries": _OFFERED_ENTRIES, "take_entries": _ENTRIES},
    ),
    (types.CancelOffer, {"account": _DECIMAL, "offer": _DECIMAL}),
    (types.Memo, {"text": _KEY}),
]


# The source of a field's encoding. A location avoids the call in the usual cases.
_FIELD_SOURCE = "{name}(operation.{name})"
_LOCATION_SOURCE = (
    "pack_account(1, location.account) if type(location := operation.{name}) is Account else "
    "pack_cell(0, location.cell) if type(location) is Cell else {name}(location)"
)


def _find_layout(operation_type: type) -> tuple[int, dict[str, _Field]]:
    for tag, (layout_type, fields) in enumerate(_LAYOUTS):
        if issubclass(operation_type, layout_type):
            return tag, fields
    raise TypeError(f"a command cannot contain an object of type {operation_type.__name__}")


class _Encoders(dict[type, tuple[Callable[[Any], bytes], int]]):
    """The encoder of each type of operation, and its number of gets."""

    def __missing__(self, operation_type: type) -> tuple[Callable[[Any], bytes], int]:
        """Compiles the layout, as `dataclass` does, because a loop over it takes twice as long."""
        tag, fields = _find_layout(operation_type)
        sources = [
            (_LOCATION_SOURCE if field is _LOCATION else _FIELD_SOURCE).format(name=name)
            for name, field in fields.items()
        ]
        namespace: dict[str, object] = {name: field.encode for name, field in fields.items()}
        namespace |= {"pack_account": _pack_account, "Account": Account}
        namespace |= {"pack_cell": _pack_cell, "Cell": Cell}
        source = f"lambda operation: b''.join(({bytes([tag])!r}, {', '.join(sources)}))"
        self[operation_type] = eval(source, namespace), int(issubclass(operation_type, types.Get))
        return self[operation_type]


_ENCODERS = _Encoders()


def _check_fields(operation: object) -> None:
    """Raises an error that names the first field which cannot be encoded."""
    operation_type = type(operation)
    for name, field in _find_layout(operation_type)[1].items():
        try:
            field.encode(getattr(operation, name))
        except (struct.error, AttributeError, TypeError) as error:
            detail = f"{operation_type.__name__}.{name} is {getattr(operation, name)!r:.80}"
            raise ValueError(f"{detail}: {error}") from error


def _check_region(region: object) -> None:
    if not (isinstance(region, int) and 0 <= region < 1 << 32):
        raise TypeError(f"region is {region!r}; expected an unsigned 32-bit int")


def encode_command(region: int, key: int, operations: Sequence[Operation]) -> tuple[bytes, int]:
    """Returns the message of a command, and its number of `get` operations."""
    body, get_count = b"", 0
    try:
        for operation in operations:
            encode, added_count = _ENCODERS[type(operation)]
            body += encode(operation)
            get_count += added_count
        header = _COMMAND_HEADER.pack(_COMMAND_FIELD_BYTES + len(body), region, key.to_bytes(16))
    except (struct.error, AttributeError, TypeError):
        _check_region(region)
        for operation in operations:
            _check_fields(operation)
        raise
    return header + body, get_count


def read_command_key(message: bytes) -> UUID:
    return UUID(bytes=_COMMAND_HEADER.unpack_from(message)[2])


def encode_read(region: int, account: int | None, key: str | None) -> bytes:
    """Returns the message that reads the entry `key`, or the whole account if that is None."""
    _check_region(region)
    try:
        if key is None:
            target = b"\0" + _U64.pack(account)
        else:
            target = b"\1" + _OWNER.encode(account) + _KEY.encode(key)
    except struct.error:
        raise TypeError(f"account is {account!r}; expected an unsigned 64-bit int") from None
    return _encode_bytes(_U32.pack(region) + target)


def decode_entry(value: bytes) -> StateEntry:
    return _read_entry(_Reader(value))


def _read_entry(reader: _Reader) -> StateEntry:
    entry = StateEntry(version=reader.read_integer(_U64), value=b"")
    # The constructor would take it for Base64.
    entry.value = reader.read_bytes()
    return entry


def decode_account(value: bytes) -> AccountState:
    reader = _Reader(value)
    return AccountState(
        region=reader.read_integer(_U32),
        in_transit_to=reader.read_integer(_U32) if reader.read_integer(_U8) else None,
        balances={
            reader.read_bytes().decode(): reader.read_integer(_U64)
            for _ in range(reader.read_integer(_U32))
        },
        state={
            reader.read_bytes().decode(): _read_entry(reader)
            for _ in range(reader.read_integer(_U32))
        },
        offers=_RECEIVED_OFFERS.validate_json(text) if (text := reader.read_bytes()) else [],
        made_offers=_MADE_OFFERS.validate_json(text) if (text := reader.read_bytes()) else [],
    )


def convert_to_json(message: bytes) -> dict[str, Any]:
    """Returns the JSON document of a message from `encode_command`."""
    _, region, key = _COMMAND_HEADER.unpack_from(message)
    reader, operations = _Reader(message, _COMMAND_HEADER.size), []
    while reader.offset < len(message):
        operation_type, fields = _LAYOUTS[reader.read_integer(_U8)]
        values = {name.removesuffix("_"): field.read_json(reader) for name, field in fields.items()}
        operations.append({"type": operation_type.type} | values)
    return {"region": region, "key": str(UUID(bytes=key)), "operations": operations}


def take_replies(data: bytearray) -> list[Reply]:
    """Removes the whole messages from `data`. It raises `ConnectionError` for a malformed one."""
    replies, offset = [], 0
    while (start := offset + _U32.size) <= len(data):
        end = start + _U32.unpack_from(data, offset)[0]
        if end > len(data):
            break
        try:
            replies.append(_decode_reply(_Reader(bytes(data[start:end]))))
        except struct.error as error:
            raise ConnectionError(f"the node's message is malformed: {error}") from error
        offset = end
    del data[:offset]
    return replies


def _decode_reply(reader: _Reader) -> Reply:
    tag = reader.read_integer(_U8) if reader.data else None
    if tag == _VALUE_TAG:
        index = reader.read_integer(_U64)
        return Reply([range(index, index + 1)], reader.data[reader.offset :])
    if tag not in {_APPLIED_TAG, _PROBLEM_TAG, _LEADER_TAG}:
        return Reply([], None)
    index_ranges = []
    for _ in range(reader.read_integer(_U32)):
        first_index = reader.read_integer(_U64)
        index_ranges.append(range(first_index, first_index + reader.read_integer(_U32)))
    if tag == _APPLIED_TAG:
        tick, output_count = reader.read_integer(_U64), reader.read_integer(_U32)
        outputs = [_read_output(reader) for _ in range(output_count)]
        return Reply(index_ranges, CommandResult(tick=tick, outputs=outputs))
    model = Problem if tag == _PROBLEM_TAG else LeaderHint
    return Reply(index_ranges, model.model_validate_json(reader.data[reader.offset :]))


def _read_output(reader: _Reader) -> OperationOutput:
    output = OperationOutput(
        operation_index=reader.read_integer(_U16), version=reader.read_integer(_U64)
    )
    # The constructor would take it for Base64.
    output.value = reader.read_bytes() if reader.read_integer(_U8) else None
    return output
