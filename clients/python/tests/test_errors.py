"""Tests against a mock server that sends a fixed sequence of responses."""

import contextlib
import json
import threading
import time
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest

import zinc_flux as zf

Response = tuple[int, object]


@contextlib.contextmanager
def connect_to_mock(responses: list[Response]) -> Iterator[zf.Client]:
    """Also checks that every response is requested."""

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            status, body = responses.pop(0)
            self.send_response(status)
            self.end_headers()
            self.wfile.write(json.dumps(body).encode())

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            with zf.Client(f"http://127.0.0.1:{server.server_port}", "token") as client:
                yield client
        finally:
            server.shutdown()
    assert responses == []


def create_page(sequence: int) -> dict[str, object]:
    entry = {
        "sequence": sequence,
        "unix_time_ms": 0,
        "tick": 0,
        "key": str(zf.generate_command_key()),
        "caller": "",
        "operations": [],
    }
    return {"entries": [entry], "first_retained_sequence": sequence, "last_sequence": sequence}


def test_the_feed_reports_discarded_entries_and_crosses_a_skipped_range() -> None:
    page = create_page(900) | {"skipped_ranges": [{"first_sequence": 2, "last_sequence": 899}]}
    with connect_to_mock([(200, page)] * 3) as client:
        for position, valid_position in [(10, 1), (901, 900)]:
            with pytest.raises(zf.FeedGapError, match=f"after {valid_position}$"):
                list(client.iterate_feed(0, position))
        assert [entry.sequence for entry in client.iterate_feed(0, 1)] == [900]


def test_the_feed_reports_evicted_entries() -> None:
    page = create_page(9)
    with connect_to_mock([(200, page), (200, page)]) as client:
        with pytest.raises(zf.FeedGapError, match="4 to 8"):
            list(client.iterate_feed(0, 3))
        assert [entry.sequence for entry in client.iterate_feed(0, 3, allow_gaps=True)] == [9]


def test_keys_are_unique_and_never_dated_ahead() -> None:
    keys = {zf.generate_command_key() for _ in range(20_000)}
    assert (len(keys), {key.version for key in keys}) == (20_000, {7})
    assert max(keys).int >> 80 <= time.time() * 1000


@pytest.mark.parametrize("url", ["http://node.invalid", "node.invalid:7400", ""])
def test_refuses_a_url_that_would_expose_the_token(url: str) -> None:
    with pytest.raises(ValueError, match="expected https://"):
        zf.Client(url, "token")
