"""Tests of the binary encoding against the example of its specification."""

import io
import re
import unittest
from pathlib import Path

from .binary_encoding import decode_value
from .command_stream import BINARY, READS

SPECIFICATION_PATH = Path(__file__).parents[3] / "docs/command-stream.md"


class ExampleTest(unittest.TestCase):
    """Reads the example from the manual, so that neither can change alone."""

    def test_the_example_is_a_command_and_a_reply(self) -> None:
        """A truncated reply counts as the end of the stream."""
        example = SPECIFICATION_PATH.read_text(encoding="utf-8").split("```hex")[1].split("```")[0]
        messages = bytes.fromhex(re.sub("#.*", "", example))
        locations = {"from": {"cell": 1}, "to": {"account": "42"}}
        move = {"type": "move", "quantity": "ore", "amount": "5", **locations}
        key = "01a2f97c-3b10-7c4e-8d21-5f0e9a6b1c77"
        command = BINARY.encode_command({"region": 7, "key": key, "operations": [move]})
        assert messages.startswith(command)
        reply = messages.removeprefix(command)
        reader = io.BytesIO(reply + reply[:-1])
        expected_reply = {"indexes": [0, 1], "applied": {"tick": 9, "outputs": []}}
        assert [BINARY.read_reply(reader) for _ in range(2)] == [expected_reply, None]

    def test_the_second_example_is_a_read_and_its_reply(self) -> None:
        """The value has the JSON form of plain HTTP."""
        example = SPECIFICATION_PATH.read_text(encoding="utf-8").split("```hex")[2].split("```")[0]
        messages = bytes.fromhex(re.sub("#.*", "", example))
        read = {"region": 7, "account": "42", "key": "name"}
        assert messages.startswith(READS.encode_command(read))
        reply = READS.read_reply(io.BytesIO(messages.removeprefix(READS.encode_command(read))))
        assert reply is not None
        assert reply["indexes"] == [0]
        assert decode_value(read, reply["value"]) == {"version": 9, "value": "QWRh"}
