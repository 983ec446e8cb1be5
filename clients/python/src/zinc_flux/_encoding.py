"""Turns commands into lines of JSON. Pydantic's serializer takes several times as long."""

import functools
import random
import time
from collections.abc import Callable, Iterable
from typing import Any, get_type_hints

from pydantic import TypeAdapter
from pydantic_core import to_json

from .operations import Account, Cell, DecimalInteger, Operation

MAX_BODY_BYTES = 2 << 20
# A command of this size still fits in a batch.
MAX_COMMAND_BYTES = MAX_BODY_BYTES - len('{"commands":[]}')


def generate_key_text(generator: random.Random) -> str:
    """Returns a new UUIDv7 in its text form."""
    bits = generator.getrandbits(72).to_bytes(9).hex()
    return f"{_format_key_date(time.time_ns() // 1_000_000)}-7{bits[:3]}-8{bits[3:6]}-{bits[6:]}"


@functools.lru_cache(1)
def _format_key_date(unix_time_ms: int) -> str:
    return f"{unix_time_ms >> 16:08x}-{unix_time_ms & 0xFFFF:04x}"


def encode_command(region: int, key: str, operations: Iterable[Operation]) -> bytes:
    """Returns the JSON of a command, without a line break."""
    if not isinstance(region, int):
        raise TypeError(f"region is {region!r}; expected an int")
    documents = []
    for operation in operations:
        operation_type: type = type(operation)
        document = vars(operation).copy()
        for name, json_name, encode in _list_field_encoders(operation_type):
            document[json_name] = encode(document.pop(name))
        documents.append(document)
    return to_json({"region": region, "key": key, "operations": documents}, inf_nan_mode="strings")


@functools.cache
def _list_field_encoders(operation_type: type) -> list[tuple[str, str, Callable[[Any], object]]]:
    """Returns the name, JSON name and encoder of each field that is not sent as it is."""
    encoders: dict[str, Callable[[Any], object]] = {}
    plain_hints = get_type_hints(operation_type)
    for name, hint in get_type_hints(operation_type, include_extras=True).items():
        if hint == DecimalInteger:
            encoders[name] = str
        elif plain_hints[name] == Cell | Account:
            encoders[name] = _encode_location
        elif hint not in (str, int) and name != "type":
            dump_value = TypeAdapter(hint).dump_python
            encoders[name] = functools.partial(dump_value, mode="json", warnings="error")
    return [(name, name.removesuffix("_"), encode) for name, encode in encoders.items()]


def _encode_location(location: Cell | Account) -> object:
    if isinstance(location, Account):
        return {"account": str(location.account)}
    if isinstance(location, Cell):
        return {"cell": location.cell}
    raise TypeError(f"the location is {location!r}; expected a Cell or an Account")
