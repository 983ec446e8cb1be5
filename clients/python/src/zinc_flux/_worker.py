"""The thread that runs the dispatcher, and the queues between it and the callers.

Invariant: a group of commands costs one wake-up of the thread, and a group of results one wake-up
of each caller's event loop.
"""

import asyncio
import contextlib
import logging
import random
import threading
from collections import Counter, defaultdict
from collections.abc import Sequence
from concurrent.futures import Future
from dataclasses import dataclass, field
from typing import cast
from uuid import UUID

import httpx

from ._connection import cancel_until_done
from ._dispatcher import Dispatcher, Submission
from ._encoding import MAX_COMMAND_BYTES, build_key, encode_command
from ._interrupts import create_future, release_leaked_lock
from ._transport import ATTEMPT_TIMEOUT_S, Settings
from .errors import ApiError, ClientClosedError, ZincFluxError
from .models import CommandResult, Problem
from .operations import Operation

# A thread that submits more waits, which bounds memory and keeps keys from growing old unsent.
MAX_PENDING_COUNT = 16_384
# Beyond it, a region may still hold that limit divided by this, up to twice the limit in total.
_RESERVE_DIVISOR = 64

# `execute_commands` encodes this many commands while the thread sends the previous ones.
_GROUP_LENGTH = 512

AnyFuture = Future[CommandResult] | asyncio.Future[CommandResult]
CommandArguments = tuple[int, UUID | None, Sequence[Operation]]


@dataclass(slots=True)
class _Group:
    """Commands that share one future, which costs more than a command."""

    unanswered_count: int = 0
    future: Future[None] = field(default_factory=create_future)


class Worker:
    """Starts a thread, which ends after `stop`."""

    def __init__(self, settings: Settings) -> None:
        self._http_client = httpx.AsyncClient(
            auth=settings.world_pin,
            headers=settings.headers,
            verify=settings.tls_context,
            trust_env=False,
            timeout=ATTEMPT_TIMEOUT_S,
            limits=httpx.Limits(max_connections=None),
        )
        self._dispatcher = Dispatcher(settings, self._http_client, self._complete_commands)
        self._loop = asyncio.new_event_loop()
        self._stop_signal = asyncio.Event()
        self._lock = threading.RLock()
        self._has_capacity = threading.Condition(self._lock)
        self._submissions: list[Submission] = []
        self._pending_count = 0
        self._pending_counts_by_region = Counter[int]()
        self._is_stopping = False
        # `os.urandom` releases the GIL, so the thread would wake for every command.
        self._key_generator = random.Random()
        self._completions: list[Submission] = []
        self._thread = threading.Thread(target=self._run_thread, name="zinc-flux", daemon=True)
        self._thread.start()

    def submit_command(
        self, region: int, key: UUID | None, operations: Sequence[Operation], future: AnyFuture
    ) -> None:
        command = self._create_submission(region, key, operations, future)
        if command.result:
            _resolve_futures([command])
        elif not self._enqueue_commands([command], may_block=isinstance(future, Future)):
            raise ClientClosedError

    def execute_commands(
        self, arguments: Sequence[CommandArguments]
    ) -> list[CommandResult | ZincFluxError]:
        submissions: list[Submission] = []
        futures = []
        for start in range(0, len(arguments), _GROUP_LENGTH):
            group = _Group()
            commands = [
                self._create_submission(region, key, operations, group)
                for region, key, operations in arguments[start : start + _GROUP_LENGTH]
            ]
            submissions += commands
            commands = [command for command in commands if command.result is None]
            group.unanswered_count = len(commands)
            accepted_count = self._enqueue_commands(commands, may_block=True)
            if accepted_count < len(commands):
                # The thread gives each accepted command a result before it ends.
                self.join()
            elif commands:
                futures.append(group.future)
        for future in futures:
            future.result()
        return [command.result or ClientClosedError() for command in submissions]

    def _create_submission(
        self, region: int, key: UUID | None, operations: Sequence[Operation], recipient: object
    ) -> Submission:
        """The result of a command that cannot be sent is already set."""
        try:
            key_bits = _parse_key(key) if key else build_key(self._key_generator.getrandbits(80))
            message, get_count = encode_command(region, key_bits, operations)
        except Exception as cause:  # The encoder reads the attributes of arbitrary objects.
            detail = f"the command cannot be encoded: {cause}"
            error = ApiError(Problem(status=400, code="bad_request", detail=detail))
            error.__cause__ = cause
        else:
            if len(message) <= MAX_COMMAND_BYTES:
                return Submission(region, key_bits, message, get_count, recipient)
            detail = f"the command has {len(message)} bytes; the limit is {MAX_COMMAND_BYTES}"
            error = ApiError(Problem(status=413, code="payload_too_large", detail=detail))
        return Submission(0, 0, b"", 0, recipient, error)

    def _enqueue_commands(self, commands: list[Submission], *, may_block: bool) -> int:
        """Returns how many of `commands` it has accepted before the client was closed."""
        offset = 0
        try:
            with self._lock:
                while offset < len(commands):
                    region = commands[offset].region
                    while may_block and self._is_full(region) and not self.is_current():
                        self._has_capacity.wait()
                    if self._is_stopping:
                        break
                    free_count = max(1, MAX_PENDING_COUNT - self._pending_count)
                    accepted_commands = commands[offset : offset + free_count]
                    offset += len(accepted_commands)
                    # In this order, an interrupt cannot leave a queued command without a wake-up.
                    if not self._submissions:
                        self._loop.call_soon_threadsafe(self._take_submissions)
                    self._pending_count += len(accepted_commands)
                    self._submissions += accepted_commands
                    self._pending_counts_by_region.update(
                        [each.region for each in accepted_commands]
                    )
        except BaseException:
            release_leaked_lock(self._lock)
            raise
        return offset

    def _is_full(self, region: int) -> bool:
        return self._pending_count >= MAX_PENDING_COUNT and (
            self._pending_counts_by_region[region] >= MAX_PENDING_COUNT // _RESERVE_DIVISOR
            or self._pending_count >= 2 * MAX_PENDING_COUNT
        )

    def is_current(self) -> bool:
        """Returns whether the caller runs on the worker's thread, as a future's callback does."""
        return threading.current_thread() is self._thread

    def stop(self) -> None:
        """Fails the unanswered commands and closes the connections."""
        with contextlib.suppress(RuntimeError):  # The loop is already closed.
            self._loop.call_soon_threadsafe(self._stop_signal.set)

    def join(self) -> None:
        if not self.is_current():
            self._thread.join()

    def _run_thread(self) -> None:
        with asyncio.Runner(loop_factory=lambda: self._loop) as runner:
            runner.run(self._serve_until_stopped())

    async def _serve_until_stopped(self) -> None:
        await self._stop_signal.wait()
        with self._lock:
            self._is_stopping = True
        self._take_submissions()
        self._dispatcher.fail_commands()
        self._deliver_results()
        tasks = asyncio.all_tasks() - {asyncio.current_task()}
        for task in tasks:
            cancel_until_done(task)
        await asyncio.gather(*tasks, return_exceptions=True)
        await self._http_client.aclose()

    def _take_submissions(self) -> None:
        with self._lock:
            commands, self._submissions = self._submissions, []
        self._dispatcher.submit_commands(commands)

    def _complete_commands(
        self, commands: list[Submission], result: CommandResult | ZincFluxError
    ) -> None:
        if not self._completions:
            self._loop.call_soon(self._deliver_results)
        for command in commands:
            command.result = result
        self._completions += commands

    def _deliver_results(self) -> None:
        completions, self._completions = self._completions, []
        completed_counts = Counter([command.region for command in completions])
        with self._lock:
            self._pending_count -= len(completions)
            self._pending_counts_by_region.subtract(completed_counts)
            self._has_capacity.notify_all()
        by_loop: dict[asyncio.AbstractEventLoop | None, list[Submission]] = defaultdict(list)
        for completion in completions:
            recipient = completion.recipient
            if isinstance(recipient, _Group):
                recipient.unanswered_count -= 1
                if not recipient.unanswered_count:
                    recipient.future.set_result(None)
            elif isinstance(recipient, asyncio.Future):
                by_loop[recipient.get_loop()].append(completion)
            else:
                by_loop[None].append(completion)
        for completion in by_loop.pop(None, []):
            try:
                _resolve_futures([completion])
            except BaseException:  # `Future` logs only a callback's `Exception`, not `SystemExit`.
                logging.getLogger(__name__).exception("the callback of a command's future raised")
        for loop in filter(None, by_loop):
            with contextlib.suppress(RuntimeError):  # The caller's loop is closed.
                loop.call_soon_threadsafe(_resolve_futures, by_loop[loop])


def _parse_key(key: object) -> int:
    try:
        return (key if isinstance(key, UUID) else UUID(str(key))).int
    except ValueError:
        raise ValueError(f"key is {key!r}; expected a UUID") from None


def _resolve_futures(commands: list[Submission]) -> None:
    for command in commands:
        future, result = cast(AnyFuture, command.recipient), command.result
        try:
            if isinstance(result, ZincFluxError):
                future.set_exception(result)
            else:
                future.set_result(cast(CommandResult, result))
        except asyncio.InvalidStateError:
            pass  # The caller's task was cancelled.
