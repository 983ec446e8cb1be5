"""Carries commands or reads to one node on a stream.

If a proxy refuses the upgrade, it posts commands in batches, and returns reads to their callers.

Invariant: every command that is sent gets exactly one outcome, also if the connection fails.
Indexes restart on each connection, so its tasks can reach only its own table of commands.
"""

import asyncio
import bisect
import ipaddress
import itertools
import operator
import ssl
import time
from collections import defaultdict, deque
from collections.abc import AsyncIterator, Collection, Iterable
from dataclasses import dataclass
from typing import Protocol

import httpcore
import httpx
from pydantic import ValidationError
from pydantic_core import to_json

from ._encoding import MAX_COMMAND_BYTES, PING, LeaderHint, convert_to_json, take_replies
from ._submission import Run, Submission
from ._transport import ATTEMPT_ERRORS, build_error, parse_response
from ._world_pin import check_stream_world
from .errors import ZincFluxError
from .models import BatchResponse, BatchSuccess, CommandResult, Problem

# A connection with unanswered commands is pinged after this much silence, and later closed.
MIN_SILENCE_S = 0.1
MAX_SILENCE_S = 2
# A node that is short of CPU answers a ping within this time.
_MAX_PING_DELAY_S = 0.4
# A connection to a host name may take this long, which exceeds the system's default timeouts of two
# silent name servers. Meanwhile its commands also go to other nodes.
_NAMED_CONNECT_TIMEOUT_S = 12
# Shorter than the server's idle timeout, so that the client closes idle connections first.
_IDLE_TIMEOUT_S = 20
_READ_BUFFER_BYTES = 256 << 10
# The write timeout applies to each part of a batch of this size.
_WRITE_CHUNK_BYTES = 64 << 10
_MAX_BATCH_COMMAND_COUNT = 1024
# A node also stops reading a stream that has this many unanswered gets.
_MAX_BATCH_GET_COUNT = 256
# Further regions share the overflow connections of a node.
_MAX_OVERFLOW_CONNECTION_COUNT = 4
# Each unanswered batch occupies a connection, and the pool's work is quadratic in their number.
# With this many unanswered flushes, a region's next one waits. The delay doubles with each further.
_UNDELAYED_FLUSH_COUNT = 2
_INITIAL_FLUSH_DELAY_S = 0.5
# How often a delayed flush fails the commands whose retry timeout has passed.
_EXPIRY_INTERVAL_S = 0.1
_BATCH_INTERVAL_S = 0.005
_CANCELLATION_INTERVAL_S = 0.5
# Any other answer to the upgrade means that something on the path does not support it.
_UPGRADE_ERROR_STATUSES = frozenset({401, 403, 408, 429, 500, 502, 503, 504})
_CONNECTION_ERRORS = (
    *ATTEMPT_ERRORS,
    httpcore.NetworkError,
    ssl.SSLError,
    ConnectionError,
)


class NoStreamError(ZincFluxError):
    """The read was not sent, because something on the way to the node refuses read streams."""


Outcome = CommandResult | bytes | Problem | Exception


class Listener(Protocol):
    """Receives what the node at `url` answers."""

    # Whether the stream carries reads.
    has_reads: bool

    def finish_run(self, url: str, run: Run, positions: range, outcome: Outcome) -> None: ...

    def finish_attempts(self, url: str, commands: list[Submission], outcome: Outcome) -> None: ...

    def follow_hint(self, url: str, hint: LeaderHint) -> None: ...


def cancel_until_done(task: asyncio.Task[object]) -> None:
    """anyio before 4.16 absorbs a cancellation that coincides with the end of `connect_tcp`."""
    if task.cancel():
        task.get_loop().call_later(_CANCELLATION_INTERVAL_S, cancel_until_done, task)


@dataclass(slots=True)
class _SentRun:
    first_index: int
    run: Run
    unanswered_count: int


_get_first_index = operator.attrgetter("first_index")


class _CommandTable:
    """The commands of one connection, from its opening to its closure."""

    def __init__(self) -> None:
        self._unsent: dict[int, Submission] = {}
        self._unsent_messages: list[bytes] = []
        self._has_ping = False
        self._has_unsent = asyncio.Event()
        self._unanswered: dict[int, Submission] = {}
        # The runs with unanswered commands, in ascending order.
        self._runs: list[_SentRun] = []
        self._next_index = 0
        self.get_count = 0
        self.is_streaming = False
        self.may_be_resolving = False

    def is_empty(self) -> bool:
        return not (self._unanswered or self._runs or self._unsent or self._has_ping)

    def push_commands(self, commands: list[Submission], get_count: int) -> None:
        self.get_count += get_count
        self._unsent.update(enumerate(commands, self._next_index))
        self._push_messages([command.message for command in commands])

    def push_run(self, run: Run) -> None:
        self._runs.append(_SentRun(self._next_index, run, len(run.messages)))
        self._push_messages(run.messages)

    def _push_messages(self, messages: list[bytes]) -> None:
        self._unsent_messages += messages
        self._next_index += len(messages)
        self._has_unsent.set()

    def push_ping(self) -> None:
        self._has_ping = True
        self._has_unsent.set()

    async def take_unsent(self) -> tuple[dict[int, Submission], list[bytes], bool]:
        """Waits for the unsent single commands by index, all unsent messages, and a due ping."""
        await self._has_unsent.wait()
        self._has_unsent.clear()
        commands, self._unsent = self._unsent, {}
        messages, self._unsent_messages = self._unsent_messages, []
        has_ping, self._has_ping = self._has_ping, False
        self._unanswered |= commands
        return commands, messages, has_ping

    def take_answered_runs(self, indexes: range) -> list[tuple[Run, range]]:
        """Returns each run that has some of `indexes`, with their positions in it."""
        start = max(0, bisect.bisect_right(self._runs, indexes.start, key=_get_first_index) - 1)
        stop = bisect.bisect_left(self._runs, indexes.stop, key=_get_first_index)
        parts = []
        for each in self._runs[start:stop]:
            first, end = indexes.start - each.first_index, indexes.stop - each.first_index
            if positions := range(max(0, first), min(len(each.run.messages), end)):
                parts.append((each.run, positions))
                each.unanswered_count -= len(positions)
        self._runs[start:stop] = [each for each in self._runs[start:stop] if each.unanswered_count]
        return parts

    def take_answered(self, indexes: Iterable[int]) -> list[Submission]:
        if not self._unanswered:
            return []
        commands = [self._unanswered.pop(index) for index in indexes if index in self._unanswered]
        if self.get_count:
            self.get_count -= sum(command.get_count for command in commands)
        return commands

    def has_runs(self) -> bool:
        return bool(self._runs)

    def take_all(self) -> tuple[list[Submission], list[Run]]:
        commands = [*self._unanswered.values(), *self._unsent.values()]
        runs = [each.run for each in self._runs]
        self._unanswered, self._unsent, self._unsent_messages, self._runs = {}, {}, [], []
        self.get_count = 0
        return commands, runs


class Connection:
    """The path to the node at `url`. It connects whenever it has commands."""

    def __init__(self, url: str, http_client: httpx.AsyncClient, listener: Listener) -> None:
        self.url = url
        # Whether the node has failed or been silent, and has not answered since.
        self.is_suspected = False
        self._http_client = http_client
        self._listener = listener
        self._task: asyncio.Task[None] | None = None
        self._table = _CommandTable()
        # The later of the last reply and the time since which a reply is expected.
        self._activity_time = 0.0
        # Each overflow connection, with the region that owns it.
        self._overflow_regions: dict[Connection, int] = {}

    def send_commands(self, now: float, commands: list[Submission]) -> None:
        """Gets never fill the node's window here, so an unavailable region blocks no other."""
        get_count = sum([command.get_count for command in commands])
        if self._table.get_count + get_count < _MAX_BATCH_GET_COUNT:
            self._push_commands(now, commands, get_count)
        elif len(commands) == 1:
            connection = self._select_overflow_connection(commands[0].region)
            connection._push_commands(now, commands, get_count)
        else:
            for command in commands:
                self.send_commands(now, [command])

    def accepts_runs(self) -> bool:
        return self._table.is_streaming

    def send_run(self, now: float, run: Run) -> None:
        if self._table.is_empty():
            self._activity_time = now
        self._table.push_run(run)

    def _select_overflow_connection(self, region: int) -> "Connection":
        owners = self._overflow_regions
        for connection, owner in owners.items():
            if owner == region:
                return connection
        has_idle_connection = any(each._table.is_empty() for each in owners)
        if has_idle_connection or len(owners) == _MAX_OVERFLOW_CONNECTION_COUNT:
            connection = min(owners, key=lambda each: each._table.get_count)
        else:
            connection = Connection(self.url, self._http_client, self._listener)
        if connection._table.is_empty():
            owners[connection] = region
        return connection

    def _push_commands(self, now: float, commands: list[Submission], get_count: int) -> None:
        if self._table.is_empty():
            self._activity_time = now
            self.connect(now)
        self._table.push_commands(commands, get_count)

    def connect(self, now: float) -> None:
        """Starts to connect, unless the connection is open."""
        if self._task is None:
            self._task = asyncio.create_task(self._run_connection(self._table))
            self._activity_time = now

    def is_open(self) -> bool:
        return self._task is not None or any(each.is_open() for each in self._overflow_regions)

    def is_ping_overdue(self, now: float) -> bool:
        """Returns whether the connection is closed, or has left a ping unanswered for too long."""
        return self._task is None or (
            self.is_suspected and now - self._activity_time >= _MAX_PING_DELAY_S
        )

    def check_silence(self, now: float) -> None:
        """Pings a silent node, and closes the connection if it is dead or idle."""
        for connection in self._overflow_regions:
            connection.check_silence(now)
        silence_s = now - self._activity_time
        if self._table.is_empty():
            if silence_s >= _IDLE_TIMEOUT_S:
                self._close(ConnectionError("the connection is idle"))
        elif silence_s >= MAX_SILENCE_S and self.is_suspected and not self._table.may_be_resolving:
            self._close(TimeoutError(f"silent for {MAX_SILENCE_S} s"))
        elif silence_s >= MIN_SILENCE_S and not self.is_suspected:
            self.is_suspected, self._activity_time = True, now
            self._table.push_ping()

    def _close(self, error: Exception) -> None:
        if self._task:
            cancel_until_done(self._task)
        commands, runs = self._table.take_all()
        self._task, self._table = None, _CommandTable()
        self._listener.finish_attempts(self.url, commands, error)
        for run in runs:
            self._listener.finish_run(self.url, run, range(len(run.messages)), error)

    def _record_reply(self) -> None:
        self.is_suspected, self._activity_time = False, time.monotonic()

    async def _run_connection(self, table: _CommandTable) -> None:
        async def record_progress(event: str, _information: object) -> None:
            if table.may_be_resolving:
                self._activity_time = time.monotonic()
            table.may_be_resolving = has_host_name and event == "connection.connect_tcp.started"

        has_host_name = _has_host_name(self.url)
        timeout = httpx.Timeout(self._http_client.timeout.read, connect=_NAMED_CONNECT_TIMEOUT_S)
        try:
            kind = "reads" if self._listener.has_reads else "commands"
            url = f"{self.url}/v1/{kind}/stream"
            headers = {"Connection": "upgrade", "Upgrade": f"zinc-flux-binary-{kind}"}
            async with self._http_client.stream(
                "GET", url, headers=headers, timeout=timeout, extensions={"trace": record_progress}
            ) as response:
                await _check_upgrade_response(response)
                if table is not self._table:
                    return
                self._record_reply()
                if response.status_code == httpx.codes.SWITCHING_PROTOCOLS:
                    table.is_streaming = True
                    async with asyncio.TaskGroup() as tasks:
                        tasks.create_task(self._write_messages(table, response))
                        await self._read_replies(table, response.extensions["network_stream"])
            await (self._return_reads if self._listener.has_reads else self._post_batches)(table)
        except* _CONNECTION_ERRORS as errors:
            if table is self._table:
                self._task, self.is_suspected = None, True
                self._close(errors.exceptions[0])

    async def _write_messages(self, table: _CommandTable, response: httpx.Response) -> None:
        stream: httpcore.AsyncNetworkStream = response.extensions["network_stream"]
        while True:
            _, messages, has_ping = await table.take_unsent()
            check_stream_world(self._http_client, response)
            await stream.write(b"".join(messages) + PING * has_ping)

    async def _read_replies(
        self, table: _CommandTable, stream: httpcore.AsyncNetworkStream
    ) -> None:
        data = bytearray()
        while chunk := await stream.read(_READ_BUFFER_BYTES):
            self._record_reply()
            data += chunk
            for index_ranges, content in take_replies(data):
                if isinstance(content, LeaderHint):
                    self._listener.follow_hint(self.url, content)
                elif content is not None:
                    self._finish_attempts(table, itertools.chain(*index_ranges), content)
                    for indexes in index_ranges if table.has_runs() else ():
                        for run, positions in table.take_answered_runs(indexes):
                            self._listener.finish_run(self.url, run, positions, content)
        raise ConnectionError("the node closed the stream")

    def _finish_attempts(
        self, table: _CommandTable, indexes: Iterable[int], outcome: Outcome
    ) -> None:
        self._listener.finish_attempts(self.url, table.take_answered(indexes), outcome)

    async def _return_reads(self, table: _CommandTable) -> None:
        while True:
            reads, _, _ = await table.take_unsent()
            self._record_reply()
            self._finish_attempts(table, reads, NoStreamError())

    async def _post_batches(self, table: _CommandTable) -> None:
        """A flush posts all queued commands of one region, in as many batches as they need."""
        queues: dict[int, deque[tuple[int, Submission]]] = {}
        # The start time of each unanswered flush, by region.
        start_times: dict[int, dict[asyncio.Task[None], float]] = defaultdict(dict)

        async def post_queue(queue: deque[tuple[int, Submission]]) -> None:
            batches = []
            while queue and table is self._table:
                batches.append(tasks.create_task(self._post_batch(table, _take_batch(queue))))
            for batch in batches:
                await asyncio.wait([batch])

        async def flush_queue(region: int) -> None:
            flushes = start_times[region]
            while (delay_s := _compute_flush_delay_s(flushes.values())) > 0:
                timeout_s = min(delay_s, _EXPIRY_INTERVAL_S)
                await asyncio.wait(flushes, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED)
                if indexes := _take_expired(queues[region]):
                    error = TimeoutError("the region's earlier batches are unanswered")
                    self._finish_attempts(table, indexes, error)
            flush = tasks.create_task(post_queue(queues.pop(region)))
            flushes[flush] = time.monotonic()
            flush.add_done_callback(flushes.pop)

        async with asyncio.TaskGroup() as tasks:
            while True:
                commands, _, has_ping = await table.take_unsent()
                if has_ping:  # Each batch has a timeout of its own.
                    self._record_reply()
                # A batch holds one region's commands, so an unavailable region delays no other.
                for index, command in commands.items():
                    if command.region not in queues:
                        queues[command.region] = deque()
                        tasks.create_task(flush_queue(command.region))
                    queues[command.region].append((index, command))
                await asyncio.sleep(_BATCH_INTERVAL_S)

    async def _post_batch(self, table: _CommandTable, lines: dict[int, bytes]) -> None:
        body = b'{"commands":[%b]}' % b",".join(lines.values())
        error: Exception = ConnectionError("the batch lacks some results")
        try:
            response = await self._http_client.post(
                f"{self.url}/v1/commands",
                content=_split_body(body),
                headers={"Content-Length": str(len(body))},
            )
            results = parse_response(BatchResponse, response).results
            for index, result in zip(lines, results, strict=False):
                outcome = result.applied if isinstance(result, BatchSuccess) else result.problem
                self._finish_attempts(table, [index], outcome)
        except ATTEMPT_ERRORS as cause:
            error = cause
        self._finish_attempts(table, lines, error)


async def _split_body(body: bytes) -> AsyncIterator[bytes]:
    for offset in range(0, len(body), _WRITE_CHUNK_BYTES):
        yield body[offset : offset + _WRITE_CHUNK_BYTES]


def _has_host_name(url: str) -> bool:
    try:
        ipaddress.ip_address(httpx.URL(url).host)
    except ValueError:
        return True
    return False


async def _check_upgrade_response(response: httpx.Response) -> None:
    """Raises the error in `response`. A 403 without a problem document is a proxy's refusal."""
    if response.status_code in _UPGRADE_ERROR_STATUSES:
        try:
            raise build_error(Problem.model_validate_json(await response.aread()))
        except ValidationError:
            if response.status_code != httpx.codes.FORBIDDEN:
                raise


def _compute_flush_delay_s(start_times: Collection[float]) -> float:
    """Returns how long a region's next flush waits, given the start times of unanswered ones."""
    excess_count = len(start_times) - _UNDELAYED_FLUSH_COUNT
    if excess_count < 0:
        return 0
    return max(start_times) + _INITIAL_FLUSH_DELAY_S * (1 << excess_count) - time.monotonic()


def _take_expired(queue: deque[tuple[int, Submission]]) -> set[int]:
    """Removes the commands whose retry timeout has passed, and returns their indexes.

    A timeout of 0 permits one attempt, however late.
    """
    now = time.monotonic()
    indexes = {index for index, each in queue if each.send_time < each.retry_deadline <= now}
    if indexes:
        entries = [entry for entry in queue if entry[0] not in indexes]
        queue.clear()
        queue.extend(entries)
    return indexes


def _take_batch(queue: deque[tuple[int, Submission]]) -> dict[int, bytes]:
    """Removes the first commands that fit in one batch, and returns their lines by index."""
    lines: dict[int, bytes] = {}
    byte_count = get_count = 0
    while queue and len(lines) < _MAX_BATCH_COMMAND_COUNT:
        index, command = queue[0]
        line = to_json(convert_to_json(command.message))
        byte_count += len(line)
        get_count += command.get_count
        if lines and (
            byte_count + len(lines) > MAX_COMMAND_BYTES or get_count > _MAX_BATCH_GET_COUNT
        ):
            break
        lines[index] = line
        queue.popleft()
    return lines
