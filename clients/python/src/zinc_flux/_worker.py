"""The thread that runs the dispatcher, and the queues between it and the callers.

Invariant: a group of commands costs one wake-up of the thread, and a group of results one wake-up
of each caller's event loop.
"""

import asyncio
import contextlib
import itertools
import logging
import threading
from collections import Counter, defaultdict
from collections.abc import Iterable
from concurrent.futures import Future
from dataclasses import dataclass, field
from typing import Any, cast

import httpx

from ._connection import cancel_until_done
from ._dispatcher import Dispatcher
from ._interrupts import create_future, release_leaked_lock
from ._preparation import EncodedCommand
from ._submission import Result, Run, Submission
from ._transport import ATTEMPT_TIMEOUT_S, Settings
from .errors import ClientClosedError, ZincFluxError

# A thread that submits more waits, which bounds memory and keeps keys from growing old unsent.
MAX_PENDING_COUNT = 16_384
# Beyond it, a region may still hold that limit divided by this, up to twice the limit in total.
_RESERVE_DIVISOR = 64

AnyFuture = Future[Any] | asyncio.Future[Any]


@dataclass(slots=True)
class _Batch:
    """Commands that share one future, which costs more than a command."""

    # An accepted command gets its result from the thread.
    results: list[Result] = field(default_factory=list)
    unanswered_count: int = 0
    future: Future[None] = field(default_factory=create_future)


class Worker:
    """Starts a thread, which ends after `stop`. It serves either commands or reads."""

    def __init__(self, settings: Settings, *, has_reads: bool) -> None:
        self._http_client = httpx.AsyncClient(
            auth=settings.world_pin,
            headers=settings.headers,
            verify=settings.tls_context,
            trust_env=False,
            timeout=ATTEMPT_TIMEOUT_S,
            limits=httpx.Limits(max_connections=None),
        )
        self._dispatcher = Dispatcher(settings, self._http_client, self, has_reads=has_reads)
        self._loop = asyncio.new_event_loop()
        self._stop_signal = asyncio.Event()
        self._lock = threading.RLock()
        self._has_capacity = threading.Condition(self._lock)
        self._submissions: list[Submission | Run] = []
        self._pending_count = 0
        self._pending_counts_by_region = defaultdict[int, int](int)
        self._is_stopping = False
        self._completions: list[Submission] = []
        self._run_completions: list[tuple[Run, range, Result]] = []
        self._thread = threading.Thread(target=self._run_thread, name="zinc-flux", daemon=True)
        try:
            self._thread.start()
        except RuntimeError:
            self._loop.close()
            raise

    def submit_command(self, command: EncodedCommand, future: AnyFuture) -> None:
        if isinstance(command, ZincFluxError):
            future.set_exception(command)
        elif not self._enqueue(Submission(*command, future), 1, isinstance(future, Future)):
            raise ClientClosedError

    def execute_commands(self, groups: Iterable[Iterable[EncodedCommand]]) -> list[Result]:
        """Exhausts each of `groups` before it sends any of its commands."""
        batches = list(map(self._start_batch, groups))
        for batch in batches:
            batch.future.result()
        return [result for batch in batches for result in batch.results]

    def _start_batch(self, commands: Iterable[EncodedCommand]) -> _Batch:
        batch, runs, open_runs = _Batch(), list[Run](), dict[int, Run]()
        max_run_length = max(1, MAX_PENDING_COUNT // _RESERVE_DIVISOR)
        results, closed_error = batch.results, ClientClosedError()
        for command in commands:
            if isinstance(command, ZincFluxError):
                results.append(command)
                continue
            region, message, get_count = command
            run = open_runs.get(region)
            if not run or len(run.messages) == max_run_length:
                run = open_runs[region] = Run(region, batch)
                runs.append(run)
            if get_count:
                run.get_counts[len(run.messages)] = get_count
            run.messages.append(message)
            run.batch_indexes.append(len(results))
            results.append(closed_error)
        batch.unanswered_count = sum(len(run.messages) for run in runs)
        if not all(self._enqueue(run, len(run.messages), True) for run in runs):
            # The thread gives each accepted command a result before it ends.
            self.join()
        elif runs:
            return batch
        batch.future.set_result(None)
        return batch

    def _enqueue(self, submission: Submission | Run, count: int, may_block: bool) -> bool:
        """Returns false if the client was closed before it accepted these `count` commands."""
        region = submission.region
        try:
            with self._lock:
                while may_block and self._is_full(region, count) and not self.is_current():
                    self._has_capacity.wait()
                if self._is_stopping:
                    return False
                # In this order, an interrupt cannot leave a queued command without a wake-up.
                if not self._submissions:
                    self._loop.call_soon_threadsafe(self._take_submissions)
                self._pending_count += count
                self._pending_counts_by_region[region] += count
                self._submissions += (submission,)
        except BaseException:
            release_leaked_lock(self._lock)
            raise
        return True

    def _is_full(self, region: int, added_count: int) -> bool:
        total_count = self._pending_count + added_count
        return total_count > MAX_PENDING_COUNT and (
            self._pending_counts_by_region[region] + added_count
            > MAX_PENDING_COUNT // _RESERVE_DIVISOR
            or total_count > 2 * MAX_PENDING_COUNT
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
            submissions, self._submissions = self._submissions, []
        for kind, group in itertools.groupby(submissions, type):
            if kind is Run:
                for run in group:
                    self._dispatcher.submit_run(cast(Run, run))
            else:
                self._dispatcher.submit_commands(cast(list[Submission], list(group)))

    def complete_commands(self, commands: list[Submission], result: Result) -> None:
        self._schedule_delivery()
        for command in commands:
            command.result = result
        self._completions += commands

    def complete_run(self, run: Run, positions: range, result: Result) -> None:
        self._schedule_delivery()
        self._run_completions.append((run, positions, result))

    def _schedule_delivery(self) -> None:
        if not (self._completions or self._run_completions):
            self._loop.call_soon(self._deliver_results)

    def _deliver_results(self) -> None:
        completions, self._completions = self._completions, []
        run_completions, self._run_completions = self._run_completions, []
        completed_counts = Counter([command.region for command in completions])
        for run, positions, _ in run_completions:
            completed_counts[run.region] += len(positions)
        with self._lock:
            for region, count in completed_counts.items():
                self._pending_count -= count
                self._pending_counts_by_region[region] -= count
            self._has_capacity.notify_all()
        for run, positions, result in run_completions:
            _store_results(run, positions.start, positions.stop, result)
        by_loop: dict[asyncio.AbstractEventLoop | None, list[Submission]] = defaultdict(list)
        for completion in completions:
            recipient, position = completion.recipient, completion.position
            if isinstance(recipient, Run):
                _store_results(recipient, position, position + 1, cast(Result, completion.result))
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


def _store_results(run: Run, start: int, stop: int, result: Result) -> None:
    batch = cast(_Batch, run.recipient)
    results = batch.results
    for index in run.batch_indexes[start:stop]:
        results[index] = result
    batch.unanswered_count -= stop - start
    if not batch.unanswered_count:
        batch.future.set_result(None)


def _resolve_futures(commands: list[Submission]) -> None:
    for command in commands:
        future, result = cast(AnyFuture, command.recipient), command.result
        try:
            if isinstance(result, ZincFluxError):
                future.set_exception(result)
            else:
                future.set_result(result)
        except asyncio.InvalidStateError:
            pass  # The caller's task was cancelled.
