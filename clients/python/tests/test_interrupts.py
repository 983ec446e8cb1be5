"""Tests of exceptions from signal handlers, such as `KeyboardInterrupt`."""

import concurrent.futures
import contextlib
import itertools
import subprocess
import sys
import threading
from collections.abc import Callable

import pytest
from test_commands import OPERATIONS, TIMEOUT_S, start_mock_node

import zinc_flux as zf
from zinc_flux._interrupts import call_without_interrupts


def interrupt_call(call: Callable[[], object], event_index: int) -> bool:
    """Raises at one of the points where CPython runs signal handlers, if `call` has that many."""
    indexes = itertools.count()

    def raise_interrupt(_frame: object, event: str, _argument: object) -> None:
        if event in ("call", "c_return") and next(indexes) == event_index:
            raise KeyboardInterrupt

    with contextlib.suppress(KeyboardInterrupt):
        try:
            sys.setprofile(raise_interrupt)
            call()
        finally:
            sys.setprofile(None)
    return next(indexes) > event_index


def execute_command(client: zf.Client) -> None:
    client.execute_command(0, OPERATIONS)


def read_state(client: zf.Client) -> None:
    # The mock node has no document to return.
    with contextlib.suppress(zf.UnavailableError):
        client.read_state(0, "key")


@pytest.mark.parametrize("call", [execute_command, read_state])
def test_an_interrupted_call_blocks_no_later_one(call: Callable[[zf.Client], None]) -> None:
    with start_mock_node(lambda _key: 200) as url:
        client = zf.Client(url, "token", retry_timeout_s=0 if call is read_state else TIMEOUT_S)
        call(client)
        for event_index in itertools.count():
            if not interrupt_call(lambda: call(client), event_index):
                break
            thread = threading.Thread(target=call, args=[client], daemon=True)
            thread.start()
            thread.join(TIMEOUT_S)
            assert not thread.is_alive(), f"a call hangs after an interrupt at event {event_index}"
        client.close()
    assert event_index > 10


@pytest.mark.xfail(raises=TimeoutError, strict=True, reason="N520: `wait` leaks the futures' locks")
def test_an_interrupt_inside_futures_wait_blocks_no_later_command() -> None:
    may_answer = threading.Event()

    def raise_after_acquisition(_frame: object, event: str, function: object) -> None:
        if event == "c_return" and getattr(function, "__name__", None) == "acquire":
            raise KeyboardInterrupt

    with (
        start_mock_node(lambda _key: 200 if may_answer.wait(TIMEOUT_S) else None) as url,
        zf.Client(url, "token") as client,
    ):
        future = client.submit_command(0, OPERATIONS)
        with pytest.raises(KeyboardInterrupt):
            sys.setprofile(raise_after_acquisition)
            concurrent.futures.wait([future])
        sys.setprofile(None)
        may_answer.set()
        try:
            # The first of these may be answered before `future` is.
            for _ in range(100):
                client.submit_command(0, OPERATIONS).result(2)
        finally:
            # Otherwise `close` would wait for the blocked thread.
            with contextlib.suppress(RuntimeError):
                future._condition.release()


FINALIZER_PROGRAM = """
import sys
from zinc_flux._interrupts import call_without_interrupts

class Owner:
    def __del__(self):
        call_without_interrupts(lambda: print(sys.is_finalizing(), flush=True))

owner = Owner()
"""


def test_a_request_during_finalization_waits_for_no_thread() -> None:
    command = [sys.executable, "-c", FINALIZER_PROGRAM]
    assert subprocess.check_output(command, text=True, timeout=TIMEOUT_S) == "True\n"


THREAD_LIST_PROGRAM = """
import threading
from zinc_flux._interrupts import call_without_interrupts

call_without_interrupts(threading.current_thread)  # As a log record does.
print(threading.active_count())
"""


def test_a_read_leaves_no_thread_registered() -> None:
    command = [sys.executable, "-c", THREAD_LIST_PROGRAM]
    assert subprocess.check_output(command, text=True, timeout=TIMEOUT_S) == "1\n"


def test_the_thread_of_a_read_can_be_joined() -> None:
    thread = call_without_interrupts(threading.current_thread)
    thread.join()
    assert thread not in threading.enumerate()


def test_a_read_runs_if_no_second_thread_can_start(monkeypatch: pytest.MonkeyPatch) -> None:
    def raise_limit_error(_thread: threading.Thread) -> None:
        raise RuntimeError("can't start new thread")

    monkeypatch.setattr(threading.Thread, "start", raise_limit_error)
    assert call_without_interrupts(threading.get_ident) != threading.get_ident()
