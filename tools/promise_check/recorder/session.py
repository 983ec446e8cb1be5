"""Recorded access to one cluster."""

import http.client
import json
import random
import ssl
import subprocess
import threading
import time
import uuid
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from functools import cache
from pathlib import Path
from typing import Any, NamedTuple
from urllib.parse import urlsplit

from ..history import NO_RESPONSE, RETRYABLE_STATUSES, HistoryWriter, JsonObject
from .binary_encoding import decode_value
from .command_stream import (
    BINARY,
    JSON_LINES,
    READS,
    StreamEncoding,
    exchange_messages,
    select_request_fields,
)

# Above the server's 5 s limit, so that a client also receives its 503 responses.
REQUEST_TIMEOUT_S = 7.0
CONNECT_TIMEOUT_S = 1.0
# After a failed connection, a node is skipped for this many times the duration of the attempt.
RETRY_DELAY_FACTOR = 5
PROGRESS_TIMEOUT_S = 180.0
STREAMED_ATTEMPT_FRACTION = 0.3
TRANSPORT_ERRORS = (OSError, http.client.HTTPException)


class Response(NamedTuple):
    """An HTTP status or exit code, and the decoded JSON or the text that came with it."""

    status: int
    body: Any


def wait_until(condition: Callable[[], bool], description: str, interval_s: float = 0.05) -> None:
    """Polls `condition`, and raises `TimeoutError` after `PROGRESS_TIMEOUT_S`."""
    deadline = time.monotonic() + PROGRESS_TIMEOUT_S
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {PROGRESS_TIMEOUT_S} s for {description}")
        time.sleep(interval_s)


@cache
def read_version(binary: str) -> str:
    """Returns the version number that `binary` prints."""
    return subprocess.check_output([binary, "--version"], text=True).split()[1]


def generate_key(offset_s: float = 0) -> str:
    """Returns a UUIDv7 that is dated `offset_s` after the current time."""
    time_ms = int((time.time() + offset_s) * 1000)
    return str(uuid.UUID(int=time_ms << 80 | 7 << 76 | 2 << 62 | random.getrandbits(62)))


def generate_consecutive_keys(count: int) -> list[str]:
    """Returns `count` keys, up to 1,024, of which each is one greater than the previous one."""
    first_key = uuid.UUID(generate_key()).int >> 10 << 10
    return [str(uuid.UUID(int=first_key + index)) for index in range(count)]


class Session:
    """Sends requests to the nodes of `cluster_path` and runs `binary` against them."""

    def __init__(self, binary: str, cluster_path: Path, history: HistoryWriter) -> None:
        cluster = json.loads(cluster_path.read_text(encoding="utf-8-sig"))
        self.binary = binary
        self.cluster_path = cluster_path
        self.history = history
        self.urls: dict[int, str] = {node["id"]: node["http_url"] for node in cluster["nodes"]}
        self.authorization = {"Authorization": f"Bearer {cluster['token']}"}
        self.stop_event = threading.Event()
        self._running_commands: list[list[str]] = []
        self._binary_lock = threading.Lock()
        self._retry_times = dict.fromkeys(self.urls, 0.0)
        self._tls_context = ssl.create_default_context(cadata=cluster.get("ca_certificate"))

    @property
    def has_trades(self) -> bool:
        """Whether `binary` is later than 0.1.0, which lacks trades and topology changes."""
        return read_version(self.binary) != "0.1.0"

    @property
    def has_format_4(self) -> bool:
        """Whether `binary` is 0.4.0 or later."""
        return tuple(map(int, read_version(self.binary).split(".")[:2])) >= (0, 4)

    @contextmanager
    def replace_binary(self, binary: str) -> Iterator[None]:
        """Runs the body between the last `run_cli` of the earlier binary and the first of `binary`.

        An earlier command refuses the formats of later nodes.
        """
        with self._binary_lock:
            wait_until(lambda: not self._running_commands, "the earlier command to exit")
            yield
            self.binary = binary

    def choose_node(self) -> int:
        """Returns a random node, preferably one whose retry delay has ended."""
        now = time.monotonic()
        nodes = [node for node, retry_time in self._retry_times.items() if retry_time <= now]
        return random.choice(nodes or list(self.urls))

    def open_connection(self, node: int | None, timeout_s: float) -> http.client.HTTPConnection:
        """Returns a connection to `node`, or to a random node."""
        node = self.choose_node() if node is None else node
        url = urlsplit(self.urls[node])
        connection = http.client.HTTPConnection(url.netloc, timeout=CONNECT_TIMEOUT_S)
        if url.scheme == "https":
            connection = http.client.HTTPSConnection(
                url.netloc, timeout=CONNECT_TIMEOUT_S, context=self._tls_context
            )
        start = time.monotonic()
        try:
            connection.connect()
        except OSError:
            # A refusal takes no time, so a restarted node receives requests at once.
            end = time.monotonic()
            self._retry_times[node] = end + RETRY_DELAY_FACTOR * (end - start)
            raise
        connection.sock.settimeout(timeout_s)
        return connection

    def send_request(
        self,
        path: str,
        body: JsonObject | None = None,
        headers: dict[str, str] | None = None,
        node: int | None = None,
        timeout_s: float = REQUEST_TIMEOUT_S,
    ) -> Response:
        """Sends one unrecorded GET, or a POST if there is a `body`."""
        try:
            with closing(self.open_connection(node, timeout_s)) as connection:
                method, payload = ("GET", None) if body is None else ("POST", json.dumps(body))
                connection.request(method, path, payload, self.authorization | (headers or {}))
                response = connection.getresponse()
                text = response.read().decode()
        except TRANSPORT_ERRORS as error:
            return Response(NO_RESPONSE, repr(error))
        is_json = "json" in response.getheader("Content-Type", "")
        return Response(response.status, json.loads(text) if is_json else text)

    def send_command(self, command: JsonObject, kind: str = "command") -> Response:
        """Records one attempt. Some attempts time out early and leave the command in flight."""
        start = time.monotonic()
        response = self.send_request(
            f"/v1/regions/{command['region']}/commands",
            {"operations": command["operations"]},
            {"Idempotency-Key": command["key"]},
            timeout_s=random.choice((0.005, 0.5, 0.5, 0.5, REQUEST_TIMEOUT_S)),
        )
        self.history.append_event(kind, start=start, **command, **response._asdict())
        return response

    def execute_command(
        self, region: int, operations: list[JsonObject], is_modeled: bool = True
    ) -> Response:
        """Retries a new command until its outcome is known.

        `is_modeled` tells the checker to replay it on the model of `region`.
        """
        key = generate_key()
        command = {"region": region, "key": key, "operations": operations, "is_modeled": is_modeled}

        def send_attempt() -> Response:
            if random.random() < STREAMED_ATTEMPT_FRACTION:
                return self.send_stream([command])[0]
            return self.send_command(command)

        return retry_request(send_attempt)

    def send_batch(self, commands: list[JsonObject]) -> list[Response]:
        """Records one attempt of each of `commands`, sent in one request."""
        start, responses = time.monotonic(), []
        request = {"commands": list(map(select_request_fields, commands))}
        response = self.send_request("/v1/commands", request, timeout_s=1)
        for index, command in enumerate(commands):
            status, body = response
            if status == 200:
                status, body = decode_batch_result(body["results"][index])
            self.history.append_event("command", start=start, **command, status=status, body=body)
            responses.append(Response(status, body))
        return responses

    def choose_encoding(self) -> StreamEncoding:
        """Returns a random one of the encodings that `binary` has."""
        return random.choice((JSON_LINES, BINARY)) if self.has_format_4 else JSON_LINES

    def stream_payload(
        self, encoding: StreamEncoding, payload: bytes, indexes: set[int], timeout_s: float
    ) -> Iterator[tuple[int, JsonObject]]:
        """Sends `payload` on a new stream, and yields those replies to `indexes` that arrive."""
        with (
            suppress(*TRANSPORT_ERRORS),
            closing(self.open_connection(None, timeout_s)) as connection,
        ):
            yield from exchange_messages(connection, self.authorization, encoding, payload, indexes)

    def send_stream(self, commands: list[JsonObject]) -> list[Response]:
        """Records one attempt of each of `commands`, sent on a new command stream."""
        start, encoding = time.monotonic(), self.choose_encoding()
        payload = b"".join(map(encoding.encode_command, commands))
        responses = [Response(NO_RESPONSE, None)] * len(commands)
        for index, reply in self.stream_payload(encoding, payload, set(range(len(commands))), 1):
            responses[index] = decode_batch_result(reply)
            fields = commands[index] | responses[index]._asdict()
            self.history.append_event("command", start=start, encoding=encoding.name, **fields)
        for command, response in zip(commands, responses, strict=True):
            if response.status == NO_RESPONSE:
                self.history.append_event("command", start=start, **command, status=NO_RESPONSE)
        return responses

    def record_read(self, kind: str, path: str, **fields: object) -> Response:
        """Records one GET as an event with `kind` and `fields`."""
        start = time.monotonic()
        response = self.send_request(path, timeout_s=random.choice((0.5, REQUEST_TIMEOUT_S)))
        self.history.append_event(kind, start=start, **fields, **response._asdict())
        return response

    def record_streamed_read(self, kind: str, read: JsonObject, **fields: object) -> Response:
        """Like `record_read`, on a new read stream. It sometimes follows a batch of copies."""
        start, count = time.monotonic(), random.choice((1, 1, 1, 700))
        payload, timeout_s = (
            READS.encode_command(read) * count,
            random.choice((0.5, REQUEST_TIMEOUT_S)),
        )
        response = Response(NO_RESPONSE, None)
        for _, reply in self.stream_payload(READS, payload, {count - 1}, timeout_s):
            if "value" in reply:
                response = Response(200, decode_value(read, reply["value"]))
            else:
                response = decode_batch_result(reply)
        self.history.append_event(
            kind, start=start, is_streamed=True, **fields, **response._asdict()
        )
        return response

    def run_cli(self, *arguments: object) -> Response:
        """Records one run of the command line. Returns its exit code and standard output."""
        with self._binary_lock:
            start, words = time.monotonic(), list(map(str, arguments))
            self._running_commands.append(words)
        process = subprocess.run(
            [self.binary, *words, "--cluster", self.cluster_path],
            capture_output=True,
            text=True,
            timeout=PROGRESS_TIMEOUT_S,
            check=False,
        )
        self._running_commands.remove(words)
        response = Response(process.returncode, process.stdout)
        self.history.append_event(
            "cli", start=start, arguments=words, stderr=process.stderr, **response._asdict()
        )
        return response

    def retry_cli(self, *arguments: object) -> Response:
        """Repeats `run_cli` until its exit code is not 3, which means incomplete."""
        responses = []

        def try_command() -> bool:
            responses.append(self.run_cli(*arguments))
            return responses[-1].status != 3

        wait_until(try_command, f"the command {arguments}")
        return responses[-1]

    def start_thread(self, run_step: Callable[[], object]) -> threading.Thread:
        """Repeats `run_step` until `stop_event` is set. An exception becomes a `failure` event."""

        def run_steps() -> None:
            try:
                while not self.stop_event.is_set():
                    run_step()
            except Exception as error:
                self.history.append_event("failure", message=f"{run_step}: {error!r}")

        thread = threading.Thread(target=run_steps, daemon=True)
        thread.start()
        return thread


def decode_batch_result(result: JsonObject) -> Response:
    """Returns the response that the command of `result` would have received alone."""
    if "applied" in result:
        return Response(200, result["applied"])
    return Response(result["problem"]["status"], result["problem"])


def retry_request(send: Callable[[], Response]) -> Response:
    """Repeats `send` until its status is not retryable."""
    deadline = time.monotonic() + PROGRESS_TIMEOUT_S
    while (response := send()).status in RETRYABLE_STATUSES:
        if time.monotonic() > deadline:
            raise TimeoutError(f"the response is still {response} after {PROGRESS_TIMEOUT_S} s")
        time.sleep(0.03)
    return response
