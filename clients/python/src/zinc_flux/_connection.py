"""Carries commands to one node: on a command stream, or in batches if a proxy refuses the upgrade.

Invariant: every command that is sent gets exactly one outcome, also if the connection fails.
"""

import asyncio
import itertools
import ssl
import time
from collections.abc import Iterable, Iterator
from typing import Generic, Protocol, TypeVar

import httpcore
import httpx
from pydantic import BaseModel

from ._encoding import MAX_COMMAND_BYTES
from ._transport import ATTEMPT_ERRORS, build_error, parse_response
from .models import BatchResponse, BatchSuccess, CommandResult, Problem

# A connection with unanswered commands is pinged after this much silence, and later closed.
MIN_SILENCE_S = 0.1
MAX_SILENCE_S = 2
# Shorter than the server's idle timeout, so that the client closes idle connections first.
_IDLE_TIMEOUT_S = 20
_READ_BUFFER_BYTES = 256 << 10
_MAX_BATCH_COMMAND_COUNT = 1024
_MAX_BATCH_GET_COUNT = 256
_BATCH_INTERVAL_S = 0.005
_UPGRADE_HEADERS = {"Connection": "upgrade", "Upgrade": "zinc-flux-commands"}
# Any other answer to the upgrade means that something on the path does not support it.
_UPGRADE_ERROR_STATUSES = frozenset({401, 403, 408, 429, 500, 502, 503, 504})
_CONNECTION_ERRORS = (
    *ATTEMPT_ERRORS,
    httpcore.NetworkError,
    ssl.SSLError,
    ConnectionError,
)


class LeaderHint(BaseModel):
    """Where the commands of `region` need no forwarding."""

    region: int
    url: str


class _StreamReply(BaseModel):
    indexes: tuple[int, ...] = ()
    applied: CommandResult | None = None
    problem: Problem | None = None
    leader: LeaderHint | None = None


class _EncodedCommand(Protocol):
    region: int
    line: bytes


Item = TypeVar("Item", bound=_EncodedCommand)
Outcome = CommandResult | Problem | Exception


class Listener(Protocol[Item]):
    """Receives what the node at `url` answers."""

    def finish_attempts(self, url: str, commands: list[Item], outcome: Outcome) -> None: ...

    def follow_hint(self, url: str, hint: LeaderHint) -> None: ...


class Connection(Generic[Item]):
    """The path to the node at `url`. It connects whenever it has commands."""

    def __init__(self, url: str, http_client: httpx.AsyncClient, listener: Listener[Item]) -> None:
        self.url = url
        # Whether the node has failed or been silent, and has not answered since.
        self.is_suspected = False
        self._http_client = http_client
        self._listener = listener
        self._task: asyncio.Task[None] | None = None
        # `None` is a ping, which the node answers at once.
        self._unsent: list[Item | None] = []
        self._has_unsent = asyncio.Event()
        self._unanswered: dict[int, Item] = {}
        # The later of the last reply and the time since which a reply is expected.
        self._activity_time = 0.0

    def send_command(self, now: float, command: Item) -> None:
        if not self._unsent:
            if not self._unanswered:
                self._activity_time = now
            self._has_unsent.set()
            self.connect(now)
        self._unsent.append(command)

    def connect(self, now: float) -> None:
        """Starts to connect, unless the connection is open."""
        if self._task is None:
            self._task, self._activity_time = asyncio.create_task(self._run_connection()), now

    def is_open(self) -> bool:
        return self._task is not None

    def check_silence(self, now: float) -> None:
        """Pings a silent node, and closes the connection if it is dead or idle."""
        silence_s = now - self._activity_time
        if not (self._unanswered or self._unsent):
            if silence_s >= _IDLE_TIMEOUT_S:
                self._close(ConnectionError("the connection is idle"))
        elif silence_s >= MAX_SILENCE_S and self.is_suspected:
            self._close(TimeoutError(f"silent for {MAX_SILENCE_S} s"))
        elif silence_s >= MIN_SILENCE_S and not self.is_suspected:
            self.is_suspected, self._activity_time = True, now
            self._unsent.append(None)
            self._has_unsent.set()

    def _close(self, error: Exception) -> None:
        if self._task:
            self._task.cancel()
        commands = [*self._unanswered.values(), *filter(None, self._unsent)]
        self._task, self._unanswered, self._unsent = None, {}, []
        self._listener.finish_attempts(self.url, commands, error)

    def _record_reply(self) -> None:
        self.is_suspected, self._activity_time = False, time.monotonic()

    async def _run_connection(self) -> None:
        try:
            url = f"{self.url}/v1/commands/stream"
            async with self._http_client.stream("GET", url, headers=_UPGRADE_HEADERS) as response:
                if response.status_code in _UPGRADE_ERROR_STATUSES:
                    raise build_error(Problem.model_validate_json(await response.aread()))
                self._record_reply()
                if response.status_code == httpx.codes.SWITCHING_PROTOCOLS:
                    async with asyncio.TaskGroup() as tasks:
                        tasks.create_task(self._write_lines(response.extensions["network_stream"]))
                        await self._read_replies(response.extensions["network_stream"])
            await self._post_batches()
        except* _CONNECTION_ERRORS as errors:
            if self._task is asyncio.current_task():
                self._task, self.is_suspected = None, True
                self._close(errors.exceptions[0])

    async def _take_unsent(self, indexes: Iterator[int]) -> tuple[dict[int, Item], bool]:
        """Waits for unsent commands, and returns them by index, and whether to send a ping."""
        await self._has_unsent.wait()
        self._has_unsent.clear()
        unsent, self._unsent = self._unsent, []
        commands = {next(indexes): command for command in unsent if command}
        self._unanswered |= commands
        return commands, len(commands) < len(unsent)

    async def _write_lines(self, stream: httpcore.AsyncNetworkStream) -> None:
        indexes = itertools.count()
        while True:
            commands, has_ping = await self._take_unsent(indexes)
            lines = [command.line for command in commands.values()] + [b""] * (1 + has_ping)
            await stream.write(b"\n".join(lines))

    async def _read_replies(self, stream: httpcore.AsyncNetworkStream) -> None:
        rest = b""
        while chunk := await stream.read(_READ_BUFFER_BYTES):
            self._record_reply()
            *lines, rest = (rest + chunk).split(b"\n")
            for reply in map(_StreamReply.model_validate_json, lines):
                if outcome := reply.applied or reply.problem:
                    self._finish_attempts(reply.indexes, outcome)
                elif reply.leader:
                    self._listener.follow_hint(self.url, reply.leader)
        raise ConnectionError("the node closed the command stream")

    def _finish_attempts(self, indexes: Iterable[int], outcome: Outcome) -> None:
        commands = [self._unanswered.pop(index) for index in indexes if index in self._unanswered]
        self._listener.finish_attempts(self.url, commands, outcome)

    async def _post_batches(self) -> None:
        indexes = itertools.count()
        async with asyncio.TaskGroup() as tasks:
            while True:
                commands, has_ping = await self._take_unsent(indexes)
                if has_ping:  # Each batch has a timeout of its own.
                    self._record_reply()
                for lines in _split_batches(commands):
                    tasks.create_task(self._post_batch(lines))
                await asyncio.sleep(_BATCH_INTERVAL_S)

    async def _post_batch(self, lines: dict[int, bytes]) -> None:
        body = b'{"commands":[%b]}' % b",".join(lines.values())
        error: Exception = ConnectionError("the batch lacks some results")
        try:
            response = await self._http_client.post(f"{self.url}/v1/commands", content=body)
            results = parse_response(BatchResponse, response).results
            for index, result in zip(lines, results, strict=False):
                outcome = result.applied if isinstance(result, BatchSuccess) else result.problem
                self._finish_attempts([index], outcome)
        except ATTEMPT_ERRORS as cause:
            error = cause
        self._finish_attempts(lines, error)


def _split_batches(commands: dict[int, Item]) -> Iterator[dict[int, bytes]]:
    """A batch holds the commands of one region, so that an unavailable region delays no other."""
    by_region = sorted(commands, key=lambda index: commands[index].region)
    for _, indexes in itertools.groupby(by_region, lambda index: commands[index].region):
        lines: dict[int, bytes] = {}
        byte_count = get_count = 0
        for index in indexes:
            line = commands[index].line
            line_get_count = line.count(b'"type":"get"')
            if lines and (
                len(lines) == _MAX_BATCH_COMMAND_COUNT
                or byte_count + len(line) > MAX_COMMAND_BYTES
                or get_count + line_get_count > _MAX_BATCH_GET_COUNT
            ):
                yield lines
                lines, byte_count, get_count = {}, 0, 0
            lines[index] = line
            byte_count += len(line) + 1
            get_count += line_get_count
        yield lines
