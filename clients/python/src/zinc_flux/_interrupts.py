"""Protects shared locks from the exception of a signal handler, such as `KeyboardInterrupt`.

Invariant: each lock that the client takes on the main thread is an `RLock`, and an exception is
followed by `release_leaked_lock`. A `with` statement is not enough: the exception can arrive inside
an `__enter__` that is written in Python, and in Python 3.14 after any `__enter__`.
"""

import _thread
import contextlib
import contextvars
import functools
import queue
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from typing import Any, TypeVar

Result = TypeVar("Result")


def release_leaked_lock(lock: "threading.RLock | threading.Condition") -> None:
    """Releases `lock` if this thread holds it. Call it in an `except` clause.

    After an interrupt, `Condition.wait` may not hold the lock, and the enclosing `with` statement
    then raises a `RuntimeError`. This function raises the interrupt in its place.
    """
    with contextlib.suppress(RuntimeError):
        lock.release()
    error = sys.exception()
    if isinstance(error, RuntimeError) and "un-acquired" in str(error) and error.__context__:
        raise error.__context__ from None


def _protect_method(method: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(method)
    def call_method(future: Future[Any], /, *arguments: object, **keywords: object) -> object:
        try:
            return method(future, *arguments, **keywords)
        except BaseException:
            # The lock has no public name. A version without it loses only this protection.
            if condition := getattr(future, "_condition", None):
                release_leaked_lock(condition)
            del future  # It may refer to the exception, whose traceback refers to this frame.
            raise

    return call_method


class _ProtectedFuture(Future[Any]):
    __repr__ = _protect_method(Future.__repr__)
    add_done_callback = _protect_method(Future.add_done_callback)
    cancel = _protect_method(Future.cancel)
    cancelled = _protect_method(Future.cancelled)
    done = _protect_method(Future.done)
    exception = _protect_method(Future.exception)
    result = _protect_method(Future.result)
    running = _protect_method(Future.running)


def create_future() -> Future[Any]:
    """Returns a running future. Its interrupted methods cannot block the thread that ends it."""
    future = _ProtectedFuture()
    future.set_running_or_notify_cancel()
    return future


def _call_on_registered_thread(function: Callable[[], Result]) -> Result:
    """Calls `function`, which must not raise, on a `Thread`, and waits for that thread to end.

    On a thread that `threading` did not start, `current_thread` registers a dummy that cannot be
    joined. Each log record calls it, and so does `Thread.join`.
    """
    results: queue.SimpleQueue[Result] = queue.SimpleQueue()
    try:
        thread = threading.Thread(
            target=lambda: results.put(function()), name="zinc-flux-request", daemon=True
        )
        thread.start()
    except Exception:  # For example, the process is at its limit of threads.
        return function()
    result = results.get()
    while thread.is_alive():
        time.sleep(0)
    return result


def call_without_interrupts(function: Callable[[], Result]) -> Result:
    """Calls `function` on a thread that runs no signal handlers. An interrupt ends the wait."""
    # In Python 3.11, a thread that starts during finalization never runs.
    if sys.is_finalizing() or threading.current_thread() is not threading.main_thread():
        return function()
    outcomes: queue.SimpleQueue[tuple[Result] | BaseException] = queue.SimpleQueue()
    context = contextvars.copy_context()

    def compute_outcome() -> tuple[Result] | BaseException:
        try:
            return (context.run(function),)
        except BaseException as error:
            return error

    def store_outcome() -> None:
        outcomes.put(_call_on_registered_thread(compute_outcome))

    try:
        # `Thread.start` takes a lock that every new thread needs.
        _thread.start_new_thread(store_outcome, ())
    except RuntimeError as error:
        if "new thread" not in str(error):
            raise
        # No thread can start while the interpreter exits, or at the process's limit.
        return function()
    outcome = outcomes.get()
    if isinstance(outcome, tuple):
        return outcome[0]
    try:
        raise outcome
    finally:
        del outcome  # Its traceback refers to this frame.
