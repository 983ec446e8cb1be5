"""The connections and the threads that a client has in each process.

Invariant: a forked process never uses or closes those that it inherits. Two processes on one socket
would read each other's responses, and an inherited lock may stay locked forever.
"""

import os
import threading
import weakref

from ._interrupts import release_leaked_lock
from ._transport import Settings, Transport
from ._worker import Worker
from .errors import ClientClosedError

ProcessId = tuple[int, int]

_fork_count = 0


def _count_fork() -> None:
    global _fork_count
    _fork_count += 1


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_count_fork)


def get_process_id() -> ProcessId:
    """A PID alone may equal an ancestor's, and a fork by native code runs no Python hook."""
    return os.getpid(), _fork_count


class ProcessResources:
    """What one client owns in the process that constructs this object."""

    def __init__(self, settings: Settings) -> None:
        self.transport = Transport(settings)
        self._settings = settings
        # The worker of the commands and that of the reads, by `has_reads`.
        self._workers: dict[bool, Worker] = {}
        self._lock = threading.RLock()

    def get_worker(self, *, has_reads: bool) -> Worker:
        """Starts the worker at the first call."""
        if worker := self._workers.get(has_reads):
            return worker
        try:
            return self._start_worker(has_reads=has_reads)
        except BaseException:
            release_leaked_lock(self._lock)
            raise

    def _start_worker(self, *, has_reads: bool) -> Worker:
        with self._lock:
            if self.transport.http_client.is_closed:
                raise ClientClosedError
            if has_reads not in self._workers:
                worker = self._workers[has_reads] = Worker(self._settings, has_reads=has_reads)
                weakref.finalize(self, _stop_worker, worker, get_process_id()).atexit = False
            return self._workers[has_reads]

    def close(self) -> None:
        try:
            with self._lock:
                self.transport.http_client.close()
        except BaseException:
            release_leaked_lock(self._lock)
            raise
        for worker in self._workers.values():
            worker.stop()
        for worker in self._workers.values():
            worker.join()


def _stop_worker(worker: Worker, owner_id: ProcessId) -> None:
    if get_process_id() == owner_id:
        worker.stop()
