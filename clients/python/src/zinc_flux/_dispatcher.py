"""Sends each command to the leader of its region, and to other nodes if that is silent or fails.

Invariant: every attempt of a command has the same key, an earlier attempt stays open, and the first
final result counts. A region that answers gets no duplicates, however slow it is.
"""

import asyncio
import contextlib
import math
import random
import time
from collections.abc import Callable
from concurrent.futures import Future
from dataclasses import dataclass, field
from uuid import UUID

import httpx
from pydantic import BaseModel

from ._connection import MAX_SILENCE_S, MIN_SILENCE_S, Connection, LeaderHint, Outcome
from ._transport import (
    ATTEMPT_ERRORS,
    FailedAttempts,
    Settings,
    build_error,
    is_final_for_command,
    parse_response,
    validate_url,
)
from .errors import OutcomeUnknownError, ZincFluxError
from .models import CommandResult, Problem

# A region counts as silent after this multiple of its latest reply time.
_SILENCE_MULTIPLE = 3
# The permitted silence doubles after this many nodes have been tried in vain.
_FAILURES_PER_DOUBLING = 3
# Until a silent region answers, each further node gets only this many of its earlier commands, so
# that a pause of a busy leader does not double its load.
_MAX_PROBE_COUNT = 64
_BUSY_CHECK_INTERVAL_S = 0.02
_IDLE_CHECK_INTERVAL_S = 2
_ROUTE_REFRESH_INTERVAL_S = 2

AnyFuture = Future[CommandResult] | asyncio.Future[CommandResult]


class _RouteTable(BaseModel):
    node_urls: dict[int, str]
    replicas: list[list[int]]
    later_replicas: dict[int, list[int]] = {}


@dataclass(slots=True, eq=False)
class Submission:
    """A command that has no final result yet."""

    region: int
    key: str
    line: bytes
    get_count: int
    future: AnyFuture
    retry_deadline: float = 0
    send_time: float = 0
    # The nodes at which an attempt is open.
    urls: tuple[str, ...] = ()
    failures: FailedAttempts | None = None

    def record_error(self, url: str, error: Exception) -> FailedAttempts:
        self.failures = self.failures or FailedAttempts(UUID(self.key), is_final_for_command)
        self.failures.record_error(url, error)
        return self.failures


@dataclass(slots=True)
class _Region:
    id: int
    target: Connection[Submission]
    # The commands with an open attempt, as an ordered set.
    commands: dict[Submission, None] = field(default_factory=dict)
    # Since when the region has owed a result without giving one.
    silence_start: float = math.inf
    reply_duration_s: float = 0
    # The number of changes of `target` since the last result.
    failure_count: int = 0
    # Whether some commands may have no attempt at `target`.
    has_stragglers: bool = False
    # The number of commands repeated since the last failure.
    probe_count: int = 0

    def is_silent(self, now: float) -> bool:
        factor = 1 << min(self.failure_count // _FAILURES_PER_DOUBLING, 8)
        silence_s = max(self.reply_duration_s * _SILENCE_MULTIPLE, MIN_SILENCE_S)
        return now - self.silence_start >= min(silence_s * factor, MAX_SILENCE_S)


class Dispatcher:
    """Runs on one event loop, and passes each final result to `complete`."""

    def __init__(
        self,
        settings: Settings,
        http_client: httpx.AsyncClient,
        complete: Callable[[Submission, CommandResult | ZincFluxError], None],
    ) -> None:
        self._settings = settings
        self._http_client = http_client
        self._complete = complete
        self._connections: dict[str, Connection[Submission]] = {}
        self._regions: dict[int, _Region] = {}
        self._default_url = random.choice(settings.urls)
        self._replica_urls: dict[int, list[str]] = {}
        self._route_task: asyncio.Task[None] | None = None
        self._retry_timers: dict[Submission, asyncio.TimerHandle] = {}
        self._check_timer: asyncio.TimerHandle | None = None
        self._is_busy = False

    def submit_commands(self, commands: list[Submission]) -> None:
        now = time.monotonic()
        for command in commands:
            command.retry_deadline = now + self._settings.retry_timeout_s
            self._send_command(now, command)

    def fail_commands(self) -> None:
        """Ends every command, because the client is closing."""
        open_commands = [each for region in self._regions.values() for each in region.commands]
        self._regions.clear()
        for command in [*self._retry_timers, *open_commands]:
            command.urls = ()
            self._complete(command, OutcomeUnknownError(UUID(command.key)))
        for timer in filter(None, [self._check_timer, *self._retry_timers.values()]):
            timer.cancel()

    def _send_command(self, now: float, command: Submission) -> None:
        region = self._regions.get(command.region) or self._add_region(command.region)
        if not region.commands:
            region.silence_start = min(region.silence_start, now)
            if not self._is_busy:
                self._schedule_check(is_busy=True)
        region.commands[command] = None
        command.send_time = now
        command.urls += (region.target.url,)
        region.target.send_command(now, command)

    def _add_region(self, region_id: int) -> _Region:
        if not self._regions:
            self._refresh_routes()
        url = next(iter(self._replica_urls.get(region_id, [])), self._default_url)
        return self._regions.setdefault(region_id, _Region(region_id, self._get_connection(url)))

    def _get_connection(self, url: str) -> Connection[Submission]:
        if url not in self._connections:
            self._connections[url] = Connection(url, self._http_client, self)
        return self._connections[url]

    def finish_attempts(self, url: str, commands: list[Submission], outcome: Outcome) -> None:
        now = time.monotonic()
        for command in commands:
            if url not in command.urls:
                continue
            region = self._regions[command.region]
            result = (
                outcome
                if type(outcome) is CommandResult
                else self._handle_failure(now, region, command, url, outcome)
            )
            if result is not None:
                region.commands.pop(command, None)
                region.silence_start = now if region.commands else math.inf
                region.failure_count = 0
                region.reply_duration_s, command.urls = now - command.send_time, ()
                self._complete(command, result)

    def _handle_failure(
        self, now: float, region: _Region, command: Submission, url: str, outcome: Outcome
    ) -> ZincFluxError | None:
        """Returns the error if it is the region's answer, and otherwise deals with `command`."""
        assert not isinstance(outcome, CommandResult)
        error = build_error(outcome) if isinstance(outcome, Problem) else outcome
        failures = command.record_error(url, error)
        if not failures.is_retryable:
            return failures.error
        command.urls = tuple(other for other in command.urls if other != url)
        # An overloaded leader is still the best node. If it is cut off, the silence shows that.
        is_overloaded = isinstance(outcome, Problem) and outcome.code in (
            "overloaded",
            "rate_limited",
        )
        if region.target.url == url and (not is_overloaded or region.is_silent(now)):
            self._change_target(now, region)
        if not command.urls:
            del region.commands[command]
            backoff_s = failures.draw_backoff_s(command.retry_deadline - now)
            self._retry_timers[command] = asyncio.get_running_loop().call_later(
                backoff_s, self._retry_command, command, failures.error
            )
        return None

    def _retry_command(self, command: Submission, error: ZincFluxError) -> None:
        del self._retry_timers[command]
        now = time.monotonic()
        if now >= command.retry_deadline:
            self._complete(command, error)
        else:
            self._send_command(now, command)

    def follow_hint(self, url: str, hint: LeaderHint) -> None:
        region = self._regions.get(hint.region)
        if region and self._settings.routes_to_leaders:
            with contextlib.suppress(ValueError):
                leader = self._get_connection(validate_url(hint.url))
                # This also probes a node that has failed.
                leader.connect(time.monotonic())
                target = self._connections[url] if leader.is_suspected else leader
                region.has_stragglers |= target is not region.target
                region.target = target

    def _change_target(self, now: float, region: _Region) -> None:
        """Tries the replicas in turn, because they learn of a new leader first, then any node."""
        replicas = self._replica_urls.get(region.id, [])
        for _ in range(_FAILURES_PER_DOUBLING):
            url, turn = region.target.url, region.failure_count % (len(replicas) + 1)
            if len(replicas) > 1 and turn < len(replicas):
                index = replicas.index(url) + 1 if url in replicas else turn
                url = replicas[index % len(replicas)]
            else:
                url = self._default_url = self._settings.choose_other_url(url)
            region.target = self._get_connection(url)
            region.failure_count += 1
            if not region.target.is_suspected:
                break
        region.silence_start, region.has_stragglers, region.probe_count = now, True, 0
        self._refresh_routes()

    def _schedule_check(self, *, is_busy: bool) -> None:
        if self._check_timer:
            self._check_timer.cancel()
        interval_s = _BUSY_CHECK_INTERVAL_S if is_busy else _IDLE_CHECK_INTERVAL_S
        self._is_busy = is_busy
        self._check_timer = asyncio.get_running_loop().call_later(
            interval_s, self._check_regions, time.monotonic() + interval_s
        )

    def _check_regions(self, due_time: float) -> None:
        """Silence counts only until `due_time`, because a late thread has not read its replies."""
        now = time.monotonic()
        for connection in list(self._connections.values()):
            connection.check_silence(due_time)
        busy_regions = [region for region in self._regions.values() if region.commands]
        for region in busy_regions:
            if region.is_silent(due_time):
                self._change_target(now, region)
            if region.has_stragglers:
                self._repeat_stragglers(now, region)
        if busy_regions or any(each.is_open() for each in self._connections.values()):
            self._schedule_check(is_busy=bool(busy_regions))
        else:
            self._is_busy = False

    def _repeat_stragglers(self, now: float, region: _Region) -> None:
        region.has_stragglers = False
        for command in region.commands:
            if region.target.url in command.urls or now >= command.retry_deadline:
                continue
            is_recent = now - command.send_time < MIN_SILENCE_S
            if region.probe_count >= _MAX_PROBE_COUNT if region.failure_count else is_recent:
                region.has_stragglers = True
            else:
                region.probe_count += 1
                command.record_error(command.urls[-1], TimeoutError("the node is silent"))
                self._send_command(now, command)

    def _refresh_routes(self) -> None:
        if self._settings.routes_to_leaders and (not self._route_task or self._route_task.done()):
            self._route_task = asyncio.create_task(self._load_routes())

    async def _load_routes(self) -> None:
        """Without the table, routes are learned from replies."""
        try:
            url = f"{self._default_url}/v1/routes"
            response = await self._http_client.get(url, timeout=MAX_SILENCE_S)
            table = parse_response(_RouteTable, response)
            urls = {node: validate_url(url) for node, url in table.node_urls.items()}
            self._replica_urls = {
                region: [urls[node] for node in nodes if node in urls]
                for region, nodes in [*enumerate(table.replicas), *table.later_replicas.items()]
            }
        except (*ATTEMPT_ERRORS, ValueError):
            self._default_url = self._settings.choose_other_url(self._default_url)
        await asyncio.sleep(_ROUTE_REFRESH_INTERVAL_S)
