"""Tests against a mock server that sends a fixed sequence of responses."""

import contextlib
import json
import threading
import time
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, HTTPServer

import httpx
import pytest

import zinc_flux as zf
from zinc_flux._transport import ATTEMPT_TIMEOUT_S

Response = tuple[int, object]
CHANGE_KEY = zf.generate_command_key()


@contextlib.contextmanager
def connect_to_mock(responses: list[Response], retry_timeout_s: float = 30) -> Iterator[zf.Client]:
    """Also checks that every response is requested."""

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            status, body = responses.pop(0)
            self.send_response(status)
            self.end_headers()
            self.wfile.write(json.dumps(body).encode())

        def do_POST(self) -> None:
            self.rfile.read(int(self.headers["Content-Length"]))
            assert self.path.endswith(f"?key={CHANGE_KEY}")
            self.do_GET()

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            url = f"http://127.0.0.1:{server.server_port}"
            with zf.Client(url, "token", retry_timeout_s=retry_timeout_s) as client:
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


def create_problem(status: int) -> Response:
    return status, {"status": status, "code": "test", "detail": "test"}


@pytest.mark.parametrize("status", [401, 403, 404, 500])
def test_an_accepted_topology_change_raises_no_error(status: int) -> None:
    progress = {"version": 7, "is_complete": False, "pending_work": "", "skipped_accounts": []}
    with connect_to_mock([(200, progress), create_problem(status)]) as client:
        assert client.remove_region(1, heir=0, key=CHANGE_KEY).version == 7


@pytest.mark.parametrize(
    ("statuses", "expected_type"),
    [
        ([403], zf.ApiError),
        ([410], zf.OutcomeUnknownError),
        ([500], zf.OutcomeUnknownError),
        ([504, 403], zf.OutcomeUnknownError),
        ([504, 400], zf.ApiError),
        ([504, 409], zf.RefusedError),
    ],
)
def test_a_topology_change_fails_definitely_only_if_no_attempt_can_have_run(
    statuses: list[int], expected_type: type
) -> None:
    with (
        connect_to_mock(list(map(create_problem, statuses))) as client,
        pytest.raises(zf.ZincFluxError) as error,
    ):
        client.remove_region(1, heir=0, key=CHANGE_KEY)
    assert error.type is expected_type


def test_a_topology_change_without_an_answer_reports_its_key() -> None:
    with (
        connect_to_mock([(504, "")], retry_timeout_s=0) as client,
        pytest.raises(zf.OutcomeUnknownError) as error,
    ):
        client.remove_region(1, heir=0, key=CHANGE_KEY)
    assert error.value.key == CHANGE_KEY


@pytest.mark.parametrize("retry_timeout_s", [None, "30", float("nan")])
def test_refuses_a_retry_timeout_that_is_no_number(retry_timeout_s: float) -> None:
    with pytest.raises(ValueError, match="retry_timeout_s is"):
        zf.Client("http://localhost", "token", retry_timeout_s=retry_timeout_s)


def test_a_feed_read_leaves_a_silent_node_early_and_outwaits_a_slow_one() -> None:
    timeouts_s = []

    def handle_request(request: httpx.Request) -> httpx.Response:
        timeouts_s.append(request.extensions["timeout"]["read"])
        if timeouts_s[-1] < ATTEMPT_TIMEOUT_S:
            raise httpx.ReadTimeout("the node is silent")
        return httpx.Response(200, json=create_page(1))

    with zf.Client("http://localhost", "token", retry_timeout_s=600) as client:
        client._transport.http_client = httpx.Client(transport=httpx.MockTransport(handle_request))
        client.read_feed(0)
    assert timeouts_s == [1, 2, 4, ATTEMPT_TIMEOUT_S]
