"""Protects shared locks from the exception of a signal handler, such as `KeyboardInterrupt`.

Invariant: the main thread takes no lock of the client through an `__enter__` that is written in
Python. The exception can arrive inside that method, and the lock then stays locked forever.
"""

import operator
import threading
from collections.abc import Callable
from concurrent.futures import Future
from typing import Any, TypeVar

Result = TypeVar("Result")


class _AtomicCondition(threading.Condition):
    """A `with` statement calls the lock's own methods, between which no signal handler runs."""

    __enter__: Any = property(operator.attrgetter("_lock.__enter__"))
    __exit__: Any = property(operator.attrgetter("_lock.__exit__"))

    def wait(self, timeout: float | None = None) -> bool:
        """An interrupt can skip the reacquisition, and `__exit__` would then raise instead."""
        try:
            return super().wait(timeout)
        finally:
            if not self._is_owned():  # type: ignore[attr-defined]
                self.acquire()


def create_future() -> Future[Any]:
    """Returns a running future. An interrupted wait for it cannot block the thread that ends it."""
    future: Future[Any] = Future()
    future._condition.__class__ = _AtomicCondition
    future.set_running_or_notify_cancel()
    return future


def call_without_interrupts(function: Callable[[], Result]) -> Result:
    """Calls `function` on a thread that runs no signal handlers. An interrupt ends the wait."""
    if threading.current_thread() is not threading.main_thread():
        return function()
    future: Future[Result] = create_future()

    def resolve_future() -> None:
        try:
            future.set_result(function())
        except BaseException as error:
            future.set_exception(error)

    try:
        threading.Thread(target=resolve_future, name="zinc-flux-request", daemon=True).start()
    except RuntimeError as error:
        if "new thread" not in str(error):
            raise
        # No thread can start while the interpreter exits, or at the process's limit.
        return function()
    return future.result()
