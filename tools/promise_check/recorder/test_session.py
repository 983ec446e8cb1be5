"""Tests of the choice of nodes."""

import json
import unittest
from itertools import count
from pathlib import Path
from tempfile import TemporaryDirectory
from unittest.mock import Mock, patch

from .session import Session


class NodeChoiceTest(unittest.TestCase):
    """Uses a mock clock and opens no socket."""

    def test_a_silent_node_is_skipped_and_later_retried(self) -> None:
        """Each reading of the clock takes 1 s, and so does the failed connection."""
        nodes = [{"id": node, "http_url": "http://node.invalid"} for node in (0, 1)]
        with TemporaryDirectory() as directory:
            path = Path(directory, "cluster.json")
            path.write_text(json.dumps({"token": "test", "nodes": nodes}), encoding="utf-8")
            session = Session("unused", path, Mock())
        with (
            patch("time.monotonic", side_effect=count()),
            patch("http.client.HTTPConnection.connect", side_effect=TimeoutError),
        ):
            session.send_request("/healthz", node=0)
        for now, expected_nodes in ((2, {1}), (60, {0, 1})):
            with patch("time.monotonic", return_value=now):
                assert {session.choose_node() for _ in range(100)} == expected_nodes
