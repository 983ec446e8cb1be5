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
from uuid import UUID

import httpx

from ._connection import cancel_until_done
from ._dispatcher import AnyFuture, Dispatcher, Submission
from ._encoding import MAX_COMMAND_BYTES, encode_command, generate_key_text
from ._interrupts import release_leaked_lock
from ._transport import ATTEMPT_TIMEOUT_S, Settings
from .errors import ApiError, ClientClosedError, ZincFluxError
from .models import CommandResult, Problem
from .operations import Operation

# A thread that submits more waits, which bounds memory and keeps keys from growing old unsent.
MAX_PENDING_COUNT = 16_384
# Beyond it, a region may still hold that limit divided by this, up to twice the limit in total.
_RESERVE_DIVISOR = 64

_Completion = tuple[AnyFuture, CommandResult | ZincFluxError]


class Worker:
    """Starts a thread, which ends after `stop`."""

    def __init__(self, settings: Settings) -> None:
        self._http_client = httpx.AsyncClient(
            headers=settings.headers,
            verify=settings.tls_context,
            trust_env=False,
            timeout=ATTEMPT_TIMEOUT_S,
            limits=httpx.Limits(max_connections=None),
        )
        self._dispatcher = Dispatcher(settings, self._http_client, self._complete_command)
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
        self._completions: list[_Completion] = []
        self._completed_regions: list[int] = []
        self._thread = threading.Thread(target=self._run_thread, name="zinc-flux", daemon=True)
        self._thread.start()

    def submit_command(
        self, region: int, key: UUID | None, operations: Sequence[Operation], future: AnyFuture
    ) -> None:
        try:
            key_text = _format_key(key) if key else generate_key_text(self._key_generator)
            line = encode_command(region, key_text, operations)
        except Exception as cause:  # The encoder reads the attributes of arbitrary objects.
            detail = f"the command cannot be encoded: {cause}"
            error = ApiError(Problem(status=400, code="bad_request", detail=detail))
            error.__cause__ = cause
            return future.set_exception(error)
        if len(line) > MAX_COMMAND_BYTES:
            detail = f"the command has {len(line)} bytes; the limit is {MAX_COMMAND_BYTES}"
            return future.set_exception(
                ApiError(Problem(status=413, code="payload_too_large", detail=detail))
            )
        command = Submission(region, key_text, line, line.count(b'"type":"get"'), future)
        try:
            self._enqueue_command(command)
        except BaseException:
            release_leaked_lock(self._lock)
            raise

    def _enqueue_command(self, command: Submission) -> None:
        may_block = isinstance(command.future, Future)
        with self._lock:
            while may_block and self._is_full(command.region) and not self.is_current():
                self._has_capacity.wait()
            if self._is_stopping:
                raise ClientClosedError
            # In this order, an interrupt cannot leave a queued command without a wake-up.
            if not self._submissions:
                self._loop.call_soon_threadsafe(self._take_submissions)
            self._pending_count += 1
            self._pending_counts_by_region[command.region] += 1
            self._submissions.append(command)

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

    def _complete_command(self, command: Submission, result: CommandResult | ZincFluxError) -> None:
        if not self._completions:
            self._loop.call_soon(self._deliver_results)
        self._completions.append((command.future, result))
        self._completed_regions.append(command.region)

    def _deliver_results(self) -> None:
        completions, self._completions = self._completions, []
        completed_counts, self._completed_regions = Counter(self._completed_regions), []
        with self._lock:
            self._pending_count -= len(completions)
            self._pending_counts_by_region.subtract(completed_counts)
            self._has_capacity.notify_all()
        by_loop: dict[asyncio.AbstractEventLoop | None, list[_Completion]] = defaultdict(list)
        for completion in completions:
            future = completion[0]
            by_loop[None if isinstance(future, Future) else future.get_loop()].append(completion)
        for completion in by_loop.pop(None, []):
            try:
                _resolve_futures([completion])
            except BaseException:  # `Future` logs only a callback's `Exception`, not `SystemExit`.
                logging.getLogger(__name__).exception("the callback of a command's future raised")
        for loop in filter(None, by_loop):
            with contextlib.suppress(RuntimeError):  # The caller's loop is closed.
                loop.call_soon_threadsafe(_resolve_futures, by_loop[loop])


def _format_key(key: object) -> str:
    try:
        return str(key if isinstance(key, UUID) else UUID(str(key)))
    except ValueError:
        raise ValueError(f"key is {key!r}; expected a UUID") from None


def _resolve_futures(completions: list[_Completion]) -> None:
    for future, result in completions:
        try:
            if isinstance(result, ZincFluxError):
                future.set_exception(result)
            else:
                future.set_result(result)
        except asyncio.InvalidStateError:
            pass  # The caller's task was cancelled.
