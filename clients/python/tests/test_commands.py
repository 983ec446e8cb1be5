"""Tests of retries and failover against mock nodes."""

import contextlib
import json
import threading
from collections.abc import Callable, Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

import zinc_flux as zf

OPERATIONS = [zf.RequireAccount(42)]


def create_result(status: int) -> dict[str, object]:
    if status == 200:
        return {"applied": {"tick": 1, "outputs": []}}
    code = "region_removed" if status in {404, 410} else "test"
    return {"problem": {"status": status, "code": code, "detail": "test"}}


@contextlib.contextmanager
def start_mock_node(
    get_status: Callable[[str], int | None], *, has_stream: bool = True
) -> Iterator[str]:
    """Yields a URL. `get_status` maps a key to its status, or to None for no answer."""

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            is_upgrade = has_stream and self.path == "/v1/commands/stream"
            self.send_response(101 if is_upgrade else 404)
            self.end_headers()
            index = 0
            while is_upgrade and (line := self.rfile.readline()):
                reply = {}
                if line.strip():
                    if status := get_status(json.loads(line)["key"]):
                        reply = create_result(status) | {"indexes": [index]}
                    index += 1
                self.wfile.write(json.dumps(reply).encode() + b"\n")

        def do_POST(self) -> None:
            commands = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["commands"]
            results = [create_result(get_status(command["key"]) or 503) for command in commands]
            self.send_response(200 if len(commands) <= 256 else 400)
            self.end_headers()
            self.wfile.write(json.dumps({"results": results}).encode())

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


@pytest.mark.parametrize("has_stream", [True, False])
@pytest.mark.parametrize(
    ("statuses", "expected_type"),
    [
        ([401], zf.ApiError),
        ([429, 401], zf.ApiError),
        ([503, 401], zf.OutcomeUnknownError),
        ([503, 429, 409], zf.RefusedError),
        ([503, 404], zf.ApiError),
        ([410], zf.OutcomeUnknownError),
        ([503, 200], zf.CommandResult),
    ],
)
def test_a_failure_is_definite_only_if_no_attempt_can_have_run(
    statuses: list[int], expected_type: type, has_stream: bool
) -> None:
    command, other_command = zf.Command(0, OPERATIONS), zf.Command(0, OPERATIONS)
    remaining = {str(command.key): list(statuses), str(other_command.key): [200]}
    with (
        start_mock_node(lambda key: remaining[key].pop(0), has_stream=has_stream) as url,
        zf.Client(url, "token") as client,
    ):
        results = client.execute_commands([command, other_command])
    assert list(map(type, results)) == [expected_type, zf.CommandResult]
    assert list(remaining.values()) == [[], []]


def test_batches_respect_the_limit_on_gets() -> None:
    with start_mock_node(lambda _: 200, has_stream=False) as url, zf.Client(url, "token") as client:
        results = client.execute_commands(zf.Command(0, [zf.Get("map")]) for _ in range(1000))
    assert set(map(type, results)) == {zf.CommandResult}


def test_a_command_without_an_answer_is_repeated_on_another_node() -> None:
    keys: list[str] = []

    def answer_second_attempt(key: str) -> int | None:
        keys.append(key)
        return 403 if len(keys) == 2 else None

    with (
        start_mock_node(answer_second_attempt) as first_url,
        start_mock_node(answer_second_attempt) as second_url,
        zf.Client([first_url, second_url], "token") as client,
        pytest.raises(zf.OutcomeUnknownError) as error,
    ):
        client.execute_command(0, OPERATIONS)
    assert keys == [str(error.value.key)] * 2


def test_closing_fails_unanswered_commands() -> None:
    with start_mock_node(lambda _: None) as url, zf.Client(url, "token") as client:
        future = client.submit_command(0, OPERATIONS)
        with pytest.raises(zf.ApiError, match="the limit is"):
            client.execute_command(0, [zf.Put("map", bytes(2 << 20))])
    assert isinstance(future.exception(0), zf.OutcomeUnknownError)
    with pytest.raises(RuntimeError, match="closed"):
        client.execute_command(0, OPERATIONS)
