"""The client's side of a command stream, in either encoding, and of a read stream."""

import http.client
import io
import json
from collections.abc import Callable, Iterator
from typing import NamedTuple

from ..history import JsonObject
from . import binary_encoding


class StreamEncoding(NamedTuple):
    """A protocol of the `Upgrade` header. `read_reply` returns `None` at the end of the stream."""

    name: str
    protocol: str
    encode_command: Callable[[JsonObject], bytes]
    read_reply: Callable[[io.BufferedIOBase], JsonObject | None]
    path: str = "/v1/commands/stream"


def select_request_fields(command: JsonObject) -> JsonObject:
    """Returns `command` without the fields that only the history has."""
    return {name: command[name] for name in ("region", "key", "operations")}


def encode_json_command(command: JsonObject) -> bytes:
    """Returns the line of `command`."""
    return json.dumps(select_request_fields(command)).encode() + b"\n"


def read_json_reply(reader: io.BufferedIOBase) -> JsonObject | None:
    """Reads one whole line."""
    line = reader.readline()
    return dict(json.loads(line)) if line.endswith(b"\n") else None


def read_binary_reply(reader: io.BufferedIOBase) -> JsonObject | None:
    """Reads one whole message."""
    if len(header := reader.read(4)) < 4:
        return None
    length = int.from_bytes(header, "little")
    body = reader.read(length)
    return binary_encoding.decode_reply(body) if len(body) == length else None


JSON_LINES = StreamEncoding("JSON", "zinc-flux-commands", encode_json_command, read_json_reply)
BINARY = StreamEncoding(
    "binary", "zinc-flux-binary-commands", binary_encoding.encode_command, read_binary_reply
)
READS = StreamEncoding(
    "binary",
    "zinc-flux-binary-reads",
    binary_encoding.encode_read,
    read_binary_reply,
    "/v1/reads/stream",
)


def exchange_messages(
    connection: http.client.HTTPConnection,
    headers: dict[str, str],
    encoding: StreamEncoding,
    payload: bytes,
    indexes: set[int],
) -> Iterator[tuple[int, JsonObject]]:
    """Upgrades `connection` and sends `payload`. Yields the replies to the commands `indexes`."""
    upgrade = {"Connection": "upgrade", "Upgrade": encoding.protocol}
    connection.request("GET", encoding.path, headers=headers | upgrade)
    with connection.sock.makefile("rb") as reader:
        if b" 101 " not in reader.readline():
            return
        http.client.parse_headers(reader)
        connection.sock.sendall(payload)
        unanswered_indexes = set(indexes)
        while unanswered_indexes and (reply := encoding.read_reply(reader)) is not None:
            for index in filter(indexes.__contains__, reply.get("indexes", [])):
                # A second result of one command raises `KeyError`, which fails the run.
                unanswered_indexes.remove(index)
                yield index, reply
