"""Tests of retries and failover against mock nodes."""

import asyncio
import contextlib
import json
import random
import struct
import sys
import threading
import time
from collections.abc import Callable, Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from types import SimpleNamespace
from typing import Any
from uuid import UUID

import anyio
import httpx
import pytest

import zinc_flux as zf
from zinc_flux._connection import MAX_SILENCE_S, _compute_flush_delay_s
from zinc_flux._encoding import convert_to_json
from zinc_flux._transport import ATTEMPT_TIMEOUT_S

OPERATIONS = [zf.RequireAccount(42)]
TIMEOUT_S = 60
RETRY_AFTER_MS = 20
# A mock node's status for 503 with the code `overloaded`.
OVERLOADED = 599
# Likewise for `account_unresolved`.
UNRESOLVED = 598


def create_result(status: int) -> dict[str, object]:
    if status == 200:
        return {"applied": {"tick": 1, "outputs": []}}
    if code := {OVERLOADED: "overloaded", UNRESOLVED: "account_unresolved"}.get(status):
        return {"problem": {"status": 503, "code": code, "detail": "test"}}
    if status == 429:
        problem = {"status": status, "code": "not_admitted", "detail": "test"}
        return {"problem": problem | {"retry_after_ms": RETRY_AFTER_MS}}
    code = "region_removed" if status in {404, 410} else "test"
    return {"problem": {"status": status, "code": code, "detail": "test"}}


def encode_reply(index: int, status: int) -> bytes:
    header = struct.pack("<BIQI", status != 200, 1, index, 1)
    if status == 200:
        return header + struct.pack("<QI", 1, 0)
    return header + json.dumps(create_result(status)["problem"]).encode()


@contextlib.contextmanager
def start_mock_node(
    get_status: Callable[[str], int | None], *, has_stream: bool = True, refusal_status: int = 404
) -> Iterator[str]:
    """Yields a URL. `get_status` maps a key to its status, or to None for no answer."""

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            is_upgrade = has_stream and self.path == "/v1/commands/stream"
            self.send_response(101 if is_upgrade else refusal_status)
            self.end_headers()
            index = unanswered_get_count = 0
            while is_upgrade and (header := self.rfile.read(4)):
                body = self.rfile.read(int.from_bytes(header, "little"))
                if unanswered_get_count >= 256:
                    continue
                reply = b""
                if body:
                    command = convert_to_json(header + body)
                    if status := get_status(command["key"]):
                        reply = encode_reply(index, status)
                    else:
                        unanswered_get_count += json.dumps(command).count('"get"')
                    index += 1
                self.wfile.write(struct.pack("<I", len(reply)) + reply)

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


@pytest.mark.parametrize("region_count", [1, 7])
def test_each_command_of_a_long_batch_gets_its_own_result(region_count: int) -> None:
    generator, scripts = random.Random(1), [[200]] * 20 + [[409], [503, 200], [429, 409], [410]]
    commands = [zf.Command(index % region_count, OPERATIONS) for index in range(2000)]
    remaining = {str(command.key): list(generator.choice(scripts)) for command in commands}
    types = {200: zf.CommandResult, 409: zf.RefusedError, 410: zf.OutcomeUnknownError}
    expected_types = [types[statuses[-1]] for statuses in remaining.values()]

    def get_status(key: str) -> int:
        """A silence may cause further attempts."""
        statuses = remaining.get(key, [200])
        return statuses.pop(0) if len(statuses) > 1 else statuses[0]

    with start_mock_node(get_status) as url, zf.Client(url, "token") as client:
        client.execute_command(0, OPERATIONS)  # It opens the stream.
        results = client.execute_commands(commands)
    assert list(map(type, results)) == expected_types
    for command, result in zip(commands, results, strict=True):
        assert not isinstance(result, zf.OutcomeUnknownError) or result.key == command.key


def test_the_unanswered_commands_of_a_batch_are_repeated_on_another_node() -> None:
    commands = [zf.Command(0, OPERATIONS) for _ in range(600)]
    dropped_keys = {str(command.key) for command in commands[100:500:3]}

    def drop_first_attempt(key: str) -> int | None:
        is_dropped = key in dropped_keys
        dropped_keys.discard(key)
        return None if is_dropped else 200

    with (
        start_mock_node(drop_first_attempt) as first_url,
        start_mock_node(drop_first_attempt) as second_url,
        zf.Client([first_url, second_url], "token") as client,
    ):
        client.execute_command(0, OPERATIONS)
        assert set(map(type, client.execute_commands(commands))) == {zf.CommandResult}
    assert not dropped_keys


def test_closing_leaves_the_unanswered_commands_of_a_batch_unknown() -> None:
    commands = [zf.Command(0, OPERATIONS) for _ in range(100)]
    keys = [str(command.key) for command in commands]

    def close_at_last_command(key: str) -> int | None:
        if key == keys[-1]:
            client.close()
        return None if key in keys else 200

    with start_mock_node(close_at_last_command) as url, zf.Client(url, "token") as client:
        client.execute_command(0, OPERATIONS)
        results = client.execute_commands(commands)
    assert [str(each.key) for each in results if isinstance(each, zf.OutcomeUnknownError)] == keys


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


def test_a_lookup_may_take_longer_than_a_silent_node(monkeypatch: pytest.MonkeyPatch) -> None:
    connect_tcp = anyio.connect_tcp

    async def connect_after_slow_lookup(remote_port: int, **_: object) -> object:
        await asyncio.sleep(MAX_SILENCE_S + 0.5)
        return await connect_tcp("127.0.0.1", remote_port)

    monkeypatch.setattr(anyio, "connect_tcp", connect_after_slow_lookup)
    with (
        start_mock_node(lambda _: 200) as url,
        zf.Client(url.replace("127.0.0.1", "localhost"), "token") as client,
    ):
        assert client.execute_command(0, OPERATIONS).tick == 1


def test_closing_fails_unanswered_commands() -> None:
    with start_mock_node(lambda _: None) as url, zf.Client(url, "token") as client:
        future = client.submit_command(0, OPERATIONS)
        with pytest.raises(zf.ApiError, match="the limit is"):
            client.execute_command(0, [zf.Put("map", bytes(2 << 20))])
    assert isinstance(future.exception(0), zf.OutcomeUnknownError)
    with pytest.raises(RuntimeError, match="closed"):
        client.execute_command(0, OPERATIONS)


async def ignore_cancellation() -> None:
    """Waits for one cancellation and absorbs it, as anyio before 4.16 can."""
    with contextlib.suppress(asyncio.CancelledError):
        await asyncio.Event().wait()


def test_a_stream_that_survives_its_cancellation_swaps_no_results(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    connect_tcp = anyio.connect_tcp

    async def connect_after_cancellation(**options: Any) -> object:  # noqa: ANN401
        monkeypatch.undo()
        await ignore_cancellation()
        return await connect_tcp(**options)

    monkeypatch.setattr(anyio, "connect_tcp", connect_after_cancellation)
    statuses = {zf.generate_command_key(): status for status in [200, 409] * 5}

    def answer_slowly(key: str) -> int:
        time.sleep(0.05)
        return statuses.get(UUID(key), 200)

    with (
        start_mock_node(answer_slowly) as url,
        zf.Client(url, "token", routes_to_leaders=False) as client,
    ):
        client.execute_command(0, OPERATIONS)
        futures = []
        for key in statuses:
            futures.append(client.submit_command(0, OPERATIONS, key=key))
            time.sleep(0.01)  # Two streams would take separate commands in turn.
        results = [future.exception(TIMEOUT_S) or future.result() for future in futures]
    assert list(map(type, results)) == [zf.CommandResult, zf.RefusedError] * 5


def test_closing_ends_a_task_that_survives_its_cancellation(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    is_connecting = threading.Event()

    async def wait_forever(*arguments: object, **options: object) -> None:
        is_connecting.set()
        await ignore_cancellation()
        await asyncio.Event().wait()

    monkeypatch.setattr(httpx.AsyncClient, "send", wait_forever)
    with start_mock_node(lambda _: None) as url:
        client = zf.Client(url, "token", routes_to_leaders=False)
        client.submit_command(0, OPERATIONS)
        assert is_connecting.wait(TIMEOUT_S)
        thread = threading.Thread(target=client.close, daemon=True)
        thread.start()
        thread.join(TIMEOUT_S)
    assert not thread.is_alive()


def test_commands_use_batches_if_a_proxy_forbids_the_upgrade() -> None:
    with (
        start_mock_node(lambda _: 200, has_stream=False, refusal_status=403) as url,
        zf.Client(url, "token") as client,
    ):
        assert client.execute_command(0, OPERATIONS).tick == 1


@pytest.mark.parametrize(
    ("fields", "expected_text"),
    [
        ({"region": [0]}, "region is [0]"),
        ({"key": "sword"}, "key is 'sword'"),
        ({"operations": [zf.Put("name", "text")]}, "cannot be encoded"),  # type: ignore[arg-type]
        ({"operations": [zf.Carry(-1, 0)]}, "Carry.account is -1"),
        ({"operations": [7]}, "cannot be encoded"),
    ],
)
def test_an_invalid_command_fails_alone(fields: dict[str, Any], expected_text: str) -> None:
    valid = zf.Command(0, OPERATIONS)
    invalid = zf.Command(**vars(valid) | fields)
    with start_mock_node(lambda _: 200) as url, zf.Client(url, "token") as client:
        future = client.submit_command(invalid.region, invalid.operations, key=invalid.key)
        assert expected_text in str(future.exception(0))
        results = client.execute_commands([valid, invalid, valid])
    assert list(map(type, results)) == [zf.CommandResult, zf.ApiError, zf.CommandResult]


def test_no_command_is_sent_if_the_iterator_raises() -> None:
    keys: list[str] = []

    def record_key(key: str) -> int:
        keys.append(key)
        return 200

    key = zf.generate_command_key()
    with start_mock_node(record_key) as url, zf.Client(url, "token") as client:
        with pytest.raises(ZeroDivisionError):
            client.execute_commands(zf.Command(0 // divisor, OPERATIONS) for divisor in [1, 0])
        client.execute_command(0, OPERATIONS, key=key)
    assert keys == [str(key)]


def test_closing_during_execute_commands_reports_each_command(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr("zinc_flux._worker.MAX_PENDING_COUNT", 1)

    def close_client(_: str) -> None:
        client.close()

    with start_mock_node(close_client) as url, zf.Client(url, "token") as client:
        results = client.execute_commands(zf.Command(0, OPERATIONS) for _ in range(2))
    assert list(map(type, results)) == [zf.OutcomeUnknownError, zf.ClientClosedError]


def test_no_attempt_starts_after_the_retry_timeout(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(random, "uniform", lambda *_: 100)  # The first backoff is 1 s.
    statuses = [503, 200]
    with (
        start_mock_node(lambda _: statuses.pop(0)) as url,
        zf.Client(url, "token", retry_timeout_s=0.5) as client,
        pytest.raises(zf.OutcomeUnknownError),
    ):
        client.execute_command(0, OPERATIONS)


def test_gets_of_a_silent_region_block_no_other_region(monkeypatch: pytest.MonkeyPatch) -> None:
    # A blocked stream is never replaced, so a command on it gets no result.
    monkeypatch.setattr("zinc_flux._connection.MAX_SILENCE_S", 2 * TIMEOUT_S)
    key, gets = zf.generate_command_key(), [zf.Get("map")] * 16
    with start_mock_node({str(key): 200}.get) as url, zf.Client(url, "token") as client:
        for _ in range(100):
            client.submit_command(1, gets)
        assert client.submit_command(0, OPERATIONS, key=key).result(TIMEOUT_S).tick == 1
        assert client.submit_command(0, gets, key=key).result(TIMEOUT_S).tick == 1


def test_an_unanswered_region_occupies_few_batch_connections(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr("zinc_flux._connection._INITIAL_FLUSH_DELAY_S", TIMEOUT_S)
    release, blocked_keys = threading.Event(), []
    commands = [zf.Command(0, OPERATIONS) for _ in range(12)]
    keys = {str(command.key) for command in commands}

    def get_status(key: str) -> int:
        if key in keys and not release.is_set():
            blocked_keys.append(key)
            release.wait(TIMEOUT_S)
        return 200

    with start_mock_node(get_status, has_stream=False) as url, zf.Client(url, "token") as client:
        futures = []
        for command in commands:
            futures.append(client.submit_command(0, OPERATIONS, key=command.key))
            # Another region is not delayed, and its result separates the batches.
            client.execute_command(1, OPERATIONS)
        # A batch blocks at its first command, which a later attempt repeats.
        batch_count = len(set(blocked_keys))
        release.set()
        assert [future.result(TIMEOUT_S).tick for future in futures] == [1] * len(commands)
    assert batch_count <= 2


def test_the_default_delays_allow_few_unanswered_flushes(monkeypatch: pytest.MonkeyPatch) -> None:
    now = 0.0
    monkeypatch.setattr("zinc_flux._connection.time", SimpleNamespace(monotonic=lambda: now))
    start_times: list[float] = []
    for now in (index / 100 for index in range(ATTEMPT_TIMEOUT_S * 100)):
        if _compute_flush_delay_s(start_times) <= 0:
            start_times.append(now)
    assert start_times == pytest.approx([0, 0.01, 0.51, 1.51, 3.51], abs=0.05)


@pytest.mark.parametrize("later_command_count", [1, 600])
def test_unanswered_batches_do_not_block_the_later_commands_of_their_region(
    monkeypatch: pytest.MonkeyPatch, later_command_count: int
) -> None:
    monkeypatch.setattr("zinc_flux._worker.ATTEMPT_TIMEOUT_S", 10 * TIMEOUT_S)
    release, arrivals = threading.Event(), threading.Semaphore(0)

    def get_status(_: str) -> int:
        arrivals.release()
        release.wait()
        return 200

    with start_mock_node(get_status, has_stream=False) as url, zf.Client(url, "token") as client:
        futures = []
        try:
            for command_count in [1, 1, later_command_count]:
                futures += [client.submit_command(0, [zf.Get("map")]) for _ in range(command_count)]
                # A batch holds at most 256 gets, and blocks at its first.
                for _ in range(0, command_count, 256):
                    assert arrivals.acquire(timeout=TIMEOUT_S)
        finally:
            release.set()
        assert {future.result(TIMEOUT_S).tick for future in futures} == {1}


def test_a_delayed_batch_omits_the_commands_whose_retry_timeout_has_passed(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr("zinc_flux._worker.ATTEMPT_TIMEOUT_S", 10 * TIMEOUT_S)
    monkeypatch.setattr("zinc_flux._connection._INITIAL_FLUSH_DELAY_S", 10 * TIMEOUT_S)
    # A slow start of the mock node must not close the connection.
    monkeypatch.setattr("zinc_flux._connection.MAX_SILENCE_S", 10 * TIMEOUT_S)
    release, arrivals, keys = threading.Event(), threading.Semaphore(0), list[str]()

    def get_status(key: str) -> int:
        keys.append(key)
        arrivals.release()
        release.wait()
        return 200

    with (
        start_mock_node(get_status, has_stream=False) as url,
        zf.Client(url, "token", retry_timeout_s=0.2) as client,
    ):
        futures = []
        try:
            for _ in range(2):
                futures.append(client.submit_command(0, OPERATIONS))
                assert arrivals.acquire(timeout=TIMEOUT_S)
            with pytest.raises(zf.OutcomeUnknownError):
                client.submit_command(0, OPERATIONS).result(TIMEOUT_S)
        finally:
            release.set()
        assert [future.result(TIMEOUT_S).tick for future in futures] == [1, 1]
    assert len(keys) == 2


def test_a_callback_that_exits_stops_no_other_command() -> None:
    has_callback = threading.Event()

    def get_status(_key: str) -> int:
        has_callback.wait(TIMEOUT_S)
        return 200

    with start_mock_node(get_status) as url, zf.Client(url, "token") as client:
        futures = [client.submit_command(0, OPERATIONS) for _ in range(2)]
        futures[0].add_done_callback(lambda _: sys.exit())
        has_callback.set()
        assert [future.result(TIMEOUT_S).tick for future in futures] == [1, 1]
        assert client.submit_command(0, OPERATIONS).result(TIMEOUT_S).tick == 1


@pytest.mark.parametrize(
    ("first_status", "expected_type"), [(429, zf.OverloadedError), (503, zf.OutcomeUnknownError)]
)
def test_a_refusal_never_hides_an_earlier_attempt(first_status: int, expected_type: type) -> None:
    statuses = [first_status]
    with (
        start_mock_node(lambda _: statuses.pop() if statuses else 429) as url,
        zf.Client(url, "token", retry_timeout_s=0.3) as client,
    ):
        assert type(client.submit_command(0, OPERATIONS).exception(TIMEOUT_S)) is expected_type


def test_an_overloaded_region_gets_few_retries_and_then_all_its_commands(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    command_count, retry_count = 500, 200
    monkeypatch.setattr("zinc_flux._worker.MAX_PENDING_COUNT", command_count)
    monkeypatch.setattr("zinc_flux._dispatcher.MAX_OVERLOAD_WAIT_S", TIMEOUT_S)
    other_key, is_overloaded = zf.generate_command_key(), True
    refused_keys, retries = set(), threading.Semaphore(0)

    def get_status(key: str) -> int:
        if not is_overloaded or UUID(key) == other_key:
            return 200
        if key in refused_keys:
            retries.release()
        refused_keys.add(key)
        return 429

    with start_mock_node(get_status) as url, zf.Client(url, "token") as client:
        start_time = time.monotonic()
        futures = [client.submit_command(0, OPERATIONS) for _ in range(command_count)]
        assert all(retries.acquire(timeout=TIMEOUT_S) for _ in range(retry_count))
        # The budget grows with time, so it holds at any speed.
        assert retry_count <= 16 * (time.monotonic() - start_time) * 1000 / RETRY_AFTER_MS
        assert client.execute_command(1, OPERATIONS, key=other_key).tick == 1
        assert not any(future.done() for future in futures)
        is_overloaded = False
        assert {future.result(TIMEOUT_S).tick for future in futures} == {1}


def test_an_overloaded_region_sheds_commands_before_the_retry_timeout(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr("zinc_flux._dispatcher.MAX_OVERLOAD_WAIT_S", 0.1)
    with (
        start_mock_node(lambda _: 429) as url,
        zf.Client(url, "token", retry_timeout_s=10 * TIMEOUT_S) as client,
    ):
        error = client.submit_command(0, OPERATIONS).exception(TIMEOUT_S)
    assert type(error) is zf.OverloadedError


def test_an_overloaded_region_sheds_a_batch_that_waits_for_its_window(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr("zinc_flux._dispatcher.MAX_OVERLOAD_WAIT_S", 0.1)
    with (
        start_mock_node(lambda _: 429) as url,
        zf.Client(url, "token", retry_timeout_s=10 * TIMEOUT_S) as client,
    ):
        # The first command opens the stream, and shrinks the window below the length of a run.
        for count in (1, 1000):
            results = client.execute_commands(zf.Command(0, OPERATIONS) for _ in range(count))
            assert list(map(type, results)) == [zf.OverloadedError] * count


def test_coroutines_cannot_queue_without_limit_for_an_overloaded_region(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr("zinc_flux._dispatcher.MAX_OVERLOAD_WAIT_S", 10 * TIMEOUT_S)
    monkeypatch.setattr("zinc_flux._dispatcher.MAX_OVERLOAD_QUEUE_LENGTH", 4)

    async def submit_until_shed(client: zf.Client) -> None:
        async with asyncio.timeout(TIMEOUT_S), asyncio.TaskGroup() as tasks:
            while True:
                tasks.create_task(client.execute_command_async(0, OPERATIONS))
                await asyncio.sleep(0.005)

    with (
        start_mock_node(lambda _: 429) as url,
        zf.Client(url, "token", retry_timeout_s=10 * TIMEOUT_S) as client,
        pytest.raises(ExceptionGroup) as errors,
    ):
        asyncio.run(submit_until_shed(client))
    assert errors.group_contains(zf.OverloadedError, match="was not sent")


def test_gets_that_a_region_cannot_retain_delay_no_other_command() -> None:
    get_count, other_key, refusals = 100, zf.generate_command_key(), threading.Semaphore(0)

    def get_status(key: str) -> int:
        refusals.release()
        return 200 if UUID(key) == other_key else OVERLOADED

    with (
        start_mock_node(get_status) as url,
        zf.Client(url, "token", retry_timeout_s=10 * TIMEOUT_S) as client,
    ):
        for _ in range(get_count):
            client.submit_command(0, [zf.Get("name")])
        assert all(refusals.acquire(timeout=TIMEOUT_S) for _ in range(2 * get_count))
        assert client.submit_command(0, OPERATIONS, key=other_key).result(TIMEOUT_S).tick == 1
