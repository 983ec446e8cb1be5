"""Sends each command to the leader of its region, and to other nodes if that is silent or fails.

Invariant: every attempt of a command has the same key, an earlier attempt stays open, and the first
final result counts. A region that answers gets no duplicates, however slow it is. The work of a
step does not grow with the number of pending commands.
"""

import asyncio
import contextlib
import itertools
import math
import operator
import random
import time
from collections import deque
from dataclasses import dataclass, field
from typing import Protocol

import httpx
from pydantic import BaseModel

from ._connection import MAX_SILENCE_S, MIN_SILENCE_S, Connection, NoStreamError, Outcome
from ._encoding import LeaderHint
from ._submission import Result, Run, Submission
from ._transport import (
    ATTEMPT_ERRORS,
    NOT_ADMITTED,
    Settings,
    build_error,
    parse_response,
    validate_url,
)
from ._window import HedgeBudget, Window
from .errors import ApiError, ClientClosedError, OutcomeUnknownError, ZincFluxError
from .models import CommandResult, Problem

# A region counts as silent after this multiple of its latest reply time.
_SILENCE_MULTIPLE = 3
# The permitted silence doubles after this many nodes have been tried in vain.
_FAILURES_PER_DOUBLING = 3
# Until a silent region answers, each further node gets its earlier commands only up to this size,
# so that a slow leader does not receive them all again.
_MAX_PROBE_BYTES = 2 << 10
# Beyond this many failures, a region's replicas may be outdated even though they answer pings.
_MAX_REPLICA_FAILURE_COUNT = 12
_MAX_SCAN_LENGTH = 4096
# A leader that is overloaded or waits for the registry is still the best node. If it is cut off,
# the silence shows that.
_LEADER_CODES = frozenset({"overloaded", "account_unresolved"})
# The delay after a refusal that states none.
_DEFAULT_REFUSAL_DELAY_S = 0.025
# A region counts as overloaded for this time after a `not_admitted`.
_OVERLOAD_DURATION_S = 1
# Its commands are then shed after this time, unless an attempt may have run. A key that is first
# admitted after 10 s can get 410, which leaves the outcome unknown.
MAX_OVERLOAD_WAIT_S = 5
# Further ones are shed at once. Only callers that cannot block, such as coroutines, get this far.
MAX_OVERLOAD_QUEUE_LENGTH = 16_384
# A shorter run costs more than its commands do singly.
_MIN_RUN_LENGTH = 4
# A run that has waited this long for its slots joins the queue of single commands.
_MAX_RUN_WAIT_S = 0.25
_BUSY_CHECK_INTERVAL_S = 0.02
_IDLE_CHECK_INTERVAL_S = 2
_ROUTE_REFRESH_INTERVAL_S = 2


_get_region_id = operator.attrgetter("region")


class _RouteTable(BaseModel):
    node_urls: dict[int, str]
    replicas: list[list[int]]
    later_replicas: dict[int, list[int]] = {}


class Receiver(Protocol):
    """Takes the final results."""

    def complete_commands(self, commands: list[Submission], result: Result) -> None: ...

    def complete_run(self, run: Run, positions: range, result: Result) -> None: ...


def _is_expired(command: Submission, now: float, *, is_region_overloaded: bool) -> bool:
    """Returns whether `command` must leave its region's queue unsent."""
    return now >= command.retry_deadline or (
        is_region_overloaded
        and now >= command.start_time + MAX_OVERLOAD_WAIT_S
        and not (command.failures and command.failures.may_have_executed)
    )


@dataclass(slots=True)
class _Region:
    id: int
    target: Connection
    # The commands with an open attempt, as an ordered set.
    commands: dict[Submission, None] = field(default_factory=dict)
    # The runs with open commands, likewise.
    runs: dict[Run, None] = field(default_factory=dict)
    window: Window = field(default_factory=Window)
    # Commands that wait for a slot. Those that have had an attempt go first.
    retry_queue: deque[Submission] = field(default_factory=deque)
    new_queue: deque[Submission] = field(default_factory=deque)
    run_queue: deque[Run] = field(default_factory=deque)
    overload_end_time: float = -math.inf
    # Since when the region has owed a result without giving one.
    silence_start: float = math.inf
    reply_duration_s: float = 0
    # The number of changes of `target` since the last result.
    failure_count: int = 0
    # The commands that may have no attempt at `target`.
    stragglers: deque[Submission] = field(default_factory=deque)
    # The time of the latest result from a node other than `target`.
    indirect_result_time: float = -math.inf
    # The number of commands repeated since the last failure.
    probe_bytes: int = 0

    def is_idle(self) -> bool:
        return not (self.has_open_attempts() or self.has_queued_commands())

    def has_queued_commands(self) -> bool:
        return bool(self.retry_queue or self.new_queue or self.run_queue)

    def has_open_attempts(self) -> bool:
        return bool(self.commands or self.runs)

    def split_runs(self) -> None:
        """Moves the open commands of the runs to `commands`, so that they can be repeated."""
        for run in self.runs:
            commands = run.detach_open_commands()
            run.detached_commands.update({command.position: command for command in commands})
            self.commands.update(dict.fromkeys(commands))
        self.runs.clear()

    def list_stragglers(self) -> deque[Submission]:
        self.split_runs()
        return deque(self.commands)

    def is_silent(self, now: float) -> bool:
        factor = 1 << min(self.failure_count // _FAILURES_PER_DOUBLING, 8)
        silence_s = max(self.reply_duration_s * _SILENCE_MULTIPLE, MIN_SILENCE_S)
        return now - self.silence_start >= min(silence_s * factor, MAX_SILENCE_S)


class Dispatcher:
    """Runs on one event loop, and serves either commands or reads."""

    def __init__(
        self,
        settings: Settings,
        http_client: httpx.AsyncClient,
        receiver: Receiver,
        *,
        has_reads: bool,
    ) -> None:
        self.has_reads = has_reads
        self._settings = settings
        self._http_client = http_client
        self._complete = receiver.complete_commands
        self._complete_run = receiver.complete_run
        self._connections: dict[str, Connection] = {}
        self._regions: dict[int, _Region] = {}
        # The regions that have had commands since the last check.
        self._busy_regions: dict[int, _Region] = {}
        self._hedge_budget = HedgeBudget()
        self._default_url = random.choice(settings.urls)
        self._replica_urls: dict[int, list[str]] = {}
        self._route_task: asyncio.Task[None] | None = None
        self._retry_timers: dict[Submission, asyncio.TimerHandle] = {}
        self._check_timer: asyncio.TimerHandle | None = None
        self._is_busy = False

    def submit_commands(self, commands: list[Submission]) -> None:
        now = time.monotonic()
        retry_deadline = now + self._settings.retry_timeout_s
        for command in commands:
            command.start_time, command.retry_deadline = now, retry_deadline
        for region_id, group in itertools.groupby(commands, _get_region_id):
            region = self._regions.get(region_id) or self._add_region(region_id)
            region_commands = list(group)
            free_count = 0 if region.new_queue else region.window.count_free_slots()
            self._start_commands(now, region, region_commands[:free_count])
            for command in region_commands[free_count:]:
                if (
                    now < region.overload_end_time
                    and len(region.new_queue) >= MAX_OVERLOAD_QUEUE_LENGTH
                ):
                    self._complete([command], command.build_failure())
                else:
                    region.new_queue.append(command)
                    self._mark_busy(region)

    def submit_run(self, run: Run) -> None:
        now, count = time.monotonic(), len(run.messages)
        region = self._regions.get(run.region) or self._add_region(run.region)
        run.is_open = bytearray(b"\1" * count)
        run.start_time, run.retry_deadline = now, now + self._settings.retry_timeout_s
        if not (self.has_reads or run.get_counts or count < _MIN_RUN_LENGTH):
            if not region.has_queued_commands() and self._start_run(now, region, run):
                return
            if region.target.accepts_runs():
                region.run_queue.append(run)
                self._mark_busy(region)
                return
        self.submit_commands(run.detach_open_commands())

    def _start_run(self, now: float, region: _Region, run: Run) -> bool:
        """Returns false if `run` must wait."""
        count = len(run.messages)
        if count > region.window.count_free_slots() or not region.target.accepts_runs():
            return False
        self._occupy_slots(now, region, count)
        region.runs[run] = None
        run.send_time, run.urls = now, (region.target.url,)
        region.target.send_run(now, run)
        return True

    def fail_commands(self) -> None:
        """Ends every command, because the client is closing."""
        regions = list(self._regions.values())
        self._regions.clear()
        self._busy_regions.clear()
        started_commands = list(self._retry_timers)
        for region in regions:
            region.split_runs()
            started_commands += [*region.commands, *region.retry_queue]
            for run in region.run_queue:
                region.new_queue += run.detach_open_commands()
            for command in region.new_queue:
                self._complete([command], ClientClosedError())
        for command in started_commands:
            command.urls = ()
            error = (
                ClientClosedError() if self.has_reads else OutcomeUnknownError(command.get_key())
            )
            self._complete([command], error)
        for timer in filter(None, [self._check_timer, *self._retry_timers.values()]):
            timer.cancel()

    def _mark_busy(self, region: _Region) -> None:
        self._busy_regions[region.id] = region
        if not self._is_busy:
            self._schedule_check(is_busy=True)

    def _send_queued_commands(self, now: float, region: _Region) -> None:
        """Fills the window from the queues, and fails the expired commands at their heads."""
        while region.run_queue:
            run = region.run_queue[0]
            if now >= min(run.start_time + _MAX_RUN_WAIT_S, run.retry_deadline):
                region.new_queue += run.detach_open_commands()
            elif region.retry_queue or region.new_queue or not self._start_run(now, region, run):
                break
            region.run_queue.popleft()
        is_overloaded = now < region.overload_end_time
        commands: list[Submission] = []
        free_count = region.window.count_free_slots()
        for queue in (region.retry_queue, region.new_queue):
            while queue:
                if _is_expired(queue[0], now, is_region_overloaded=is_overloaded):
                    command = queue.popleft()
                    self._complete([command], command.build_failure())
                elif len(commands) < free_count:
                    commands.append(queue.popleft())
                else:
                    break
        self._start_commands(now, region, commands)

    def _start_commands(self, now: float, region: _Region, commands: list[Submission]) -> None:
        if not commands:
            return
        self._occupy_slots(now, region, len(commands))
        region.commands.update(dict.fromkeys(commands))
        self._send_attempts(now, region, commands)

    def _occupy_slots(self, now: float, region: _Region, count: int) -> None:
        if not region.has_open_attempts():
            region.silence_start = min(region.silence_start, now)
            self._mark_busy(region)
        region.window.occupied_count += count

    def _send_attempts(self, now: float, region: _Region, commands: list[Submission]) -> None:
        urls = (region.target.url,)
        for command in commands:
            command.send_time = now
            command.urls += urls
        region.target.send_commands(now, commands)

    def _add_region(self, region_id: int) -> _Region:
        if not self._regions:
            self._refresh_routes()
        url = next(iter(self._replica_urls.get(region_id, [])), self._default_url)
        return self._regions.setdefault(region_id, _Region(region_id, self._get_connection(url)))

    def _get_connection(self, url: str) -> Connection:
        if url not in self._connections:
            self._connections[url] = Connection(url, self._http_client, self)
        return self._connections[url]

    def finish_run(self, url: str, run: Run, positions: range, outcome: Outcome) -> None:
        """Skips the `positions` whose first attempt already has an outcome."""
        now, region = time.monotonic(), self._regions.get(run.region)
        if not region:
            return
        start, stop, count = positions.start, positions.stop, len(positions)
        if isinstance(outcome, CommandResult) and run.is_open.count(1, start, stop) == count:
            run.is_open[start:stop] = bytes(count)
            if 1 not in run.is_open:
                del region.runs[run]
            self._record_results(now, region, url, count, run.send_time)
            self._complete_run(run, positions, outcome)
            if region.has_queued_commands():
                self._send_queued_commands(now, region)
            return
        commands = []
        for position in positions:
            if run.is_open[position]:
                commands.append(run.detach_command(position))
                region.commands[commands[-1]] = None
            elif command := run.detached_commands.pop(position, None):
                commands.append(command)
        if 1 not in run.is_open:
            region.runs.pop(run, None)
        self.finish_attempts(url, commands, outcome)

    def finish_attempts(self, url: str, commands: list[Submission], outcome: Outcome) -> None:
        now = time.monotonic()
        for region_id, group in itertools.groupby(commands, _get_region_id):
            # A command that was retried while an attempt was open can have two on one stream.
            open_commands = [command for command in dict.fromkeys(group) if url in command.urls]
            if not open_commands:
                continue
            region = self._regions[region_id]
            if isinstance(outcome, (CommandResult, bytes, NoStreamError)):
                self._finish_commands(now, region, url, open_commands, outcome)
            else:
                for command in open_commands:
                    if error := self._handle_failure(now, region, command, url, outcome):
                        self._finish_commands(now, region, url, [command], error)
            if region.has_queued_commands():
                self._send_queued_commands(now, region)

    def _finish_commands(
        self,
        now: float,
        region: _Region,
        url: str,
        commands: list[Submission],
        result: Result,
    ) -> None:
        for command in commands:
            del region.commands[command]
            command.urls = ()
        self._record_results(now, region, url, len(commands), commands[-1].send_time)
        self._complete(commands, result)

    def _record_results(
        self, now: float, region: _Region, url: str, count: int, send_time: float
    ) -> None:
        region.silence_start = now if region.has_open_attempts() else math.inf
        region.failure_count, region.reply_duration_s = 0, now - send_time
        region.window.record_results(now, count, region.reply_duration_s)
        if region.stragglers and url != region.target.url:
            region.indirect_result_time = now

    def _handle_failure(
        self,
        now: float,
        region: _Region,
        command: Submission,
        url: str,
        outcome: Problem | Exception,
    ) -> ZincFluxError | None:
        """Returns the error if it is the region's answer, and otherwise deals with `command`."""
        error = build_error(outcome) if isinstance(outcome, Problem) else outcome
        failures = command.record_error(url, error, is_read=self.has_reads)
        if not failures.is_retryable:
            return failures.error
        command.urls = tuple(other for other in command.urls if other != url)
        problem = error.problem if isinstance(error, ApiError) else None
        is_refused = problem is not None and problem.status == httpx.codes.TOO_MANY_REQUESTS
        is_overloaded = problem is not None and problem.code == "overloaded"
        is_from_leader = problem is not None and problem.code in _LEADER_CODES
        if (
            region.target.url == url
            and not is_refused
            and (
                not is_from_leader or (region.is_silent(now) and self._hedge_budget.take_token(now))
            )
        ):
            self._change_target(now, region)
        if command.urls and not is_refused:
            return None
        command.urls = ()
        del region.commands[command]
        if is_refused and not region.has_open_attempts():
            region.silence_start = math.inf
        # A region that cannot retain more read values still executes the other commands.
        is_congested = is_refused or (is_overloaded and not command.get_count)
        self._schedule_retry(now, region, command, problem if is_congested else None)
        return None

    def _schedule_retry(
        self, now: float, region: _Region, command: Submission, refusal: Problem | None
    ) -> None:
        """`refusal` is the latest attempt's problem, if load has caused it."""
        assert command.failures
        remaining_s = command.retry_deadline - now
        if refusal:
            region.window.record_refusal(now)
            if refusal.code == NOT_ADMITTED:
                region.overload_end_time = now + _OVERLOAD_DURATION_S
            min_delay_s = (refusal.retry_after_ms or 0) / 1000 or _DEFAULT_REFUSAL_DELAY_S
            delay_s = min(min_delay_s * random.uniform(1, 2), remaining_s)
        else:
            region.window.occupied_count -= 1
            delay_s = command.failures.draw_backoff_s(remaining_s)
        self._retry_timers[command] = asyncio.get_running_loop().call_later(
            delay_s, self._retry_command, region, command, 1 if refusal else 0
        )

    def _retry_command(self, region: _Region, command: Submission, slot_count: int) -> None:
        del self._retry_timers[command]
        region.window.occupied_count -= slot_count
        region.retry_queue.append(command)
        self._mark_busy(region)
        self._send_queued_commands(time.monotonic(), region)

    def follow_hint(self, url: str, hint: LeaderHint) -> None:
        region = self._regions.get(hint.region)
        if region and self._settings.routes_to_leaders:
            with contextlib.suppress(ValueError):
                leader = self._get_connection(validate_url(hint.url))
                # This also probes a node that has failed.
                leader.connect(time.monotonic())
                target = self._connections[url] if leader.is_suspected else leader
                if target is not region.target:
                    region.target, region.stragglers = target, region.list_stragglers()

    def _change_target(self, now: float, region: _Region) -> None:
        """Tries the replicas in turn, because they learn of a new leader first, then any node."""
        replicas = self._replica_urls.get(region.id, [])
        for _ in range(_FAILURES_PER_DOUBLING):
            url, turn = region.target.url, region.failure_count % (len(replicas) + 1)
            # Any other node needs a new connection and relays.
            prefers_replica = region.failure_count < _MAX_REPLICA_FAILURE_COUNT and any(
                other != url and not self._get_connection(other).is_suspected for other in replicas
            )
            if len(replicas) > 1 and (turn < len(replicas) or prefers_replica):
                index = replicas.index(url) + 1 if url in replicas else turn
                url = replicas[index % len(replicas)]
            else:
                url = self._default_url = self._settings.choose_other_url(url)
            region.target = self._get_connection(url)
            region.failure_count += 1
            if not region.target.is_suspected:
                break
        region.silence_start, region.probe_bytes = now, 0
        region.stragglers = region.list_stragglers()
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
        for region in list(self._busy_regions.values()):
            # Beyond the budget, the node must be silent too, or the region for its longest timeout.
            if (
                region.has_open_attempts()
                and region.is_silent(due_time)
                and (
                    region.target.is_ping_overdue(due_time)
                    or due_time - region.silence_start >= MAX_SILENCE_S
                    or self._hedge_budget.take_token(now)
                )
            ):
                self._change_target(now, region)
            self._repeat_stragglers(now, region)
            self._send_queued_commands(now, region)
            if region.is_idle():
                del self._busy_regions[region.id]
        if self._busy_regions or any(each.is_open() for each in self._connections.values()):
            self._schedule_check(is_busy=bool(self._busy_regions))
        else:
            self._is_busy = False

    def _repeat_stragglers(self, now: float, region: _Region) -> None:
        """Sends earlier commands to the target, unless their nodes may still answer."""
        if not region.failure_count and now - region.indirect_result_time < MIN_SILENCE_S:
            return
        for _ in range(min(len(region.stragglers), _MAX_SCAN_LENGTH)):
            command = region.stragglers[0]
            urls = command.urls
            if urls and region.target.url not in urls and now < command.retry_deadline:
                is_recent = now - command.send_time < MIN_SILENCE_S
                if region.probe_bytes >= _MAX_PROBE_BYTES if region.failure_count else is_recent:
                    return
                region.probe_bytes += len(command.message)
                command.record_error(
                    urls[-1], TimeoutError("the node is silent"), is_read=self.has_reads
                )
                self._send_attempts(now, region, [command])
            region.stragglers.popleft()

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
