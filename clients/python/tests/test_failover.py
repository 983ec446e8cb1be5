"""Tests when a region leaves a node that still has an open stream."""

import contextlib
import threading
import time
from collections.abc import Callable, Iterator

import pytest
from test_commands import OPERATIONS, OVERLOADED, TIMEOUT_S, UNRESOLVED, start_mock_node

import zinc_flux as zf
from zinc_flux._window import HedgeBudget


@contextlib.contextmanager
def start_nodes(get_status: Callable[[], int | None]) -> Iterator[zf.Client]:
    """The first of two nodes to get a command calls `get_status`, and the other refuses all."""
    indexes: list[int] = []

    def answer_command(index: int) -> int | None:
        indexes.append(index)
        return get_status() if index == indexes[0] else 409

    with (
        start_mock_node(lambda _: answer_command(0)) as first_url,
        start_mock_node(lambda _: answer_command(1)) as second_url,
        zf.Client([first_url, second_url], "token") as client,
    ):
        yield client


def has_left_first_node(client: zf.Client) -> bool:
    error = client.submit_command(0, OPERATIONS).exception(TIMEOUT_S)
    assert error is None or isinstance(error, zf.RefusedError)
    return error is not None


@pytest.fixture
def empty_budget(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(HedgeBudget, "take_token", lambda *_: False)


def test_hedges_are_limited_to_a_burst_and_then_to_a_rate() -> None:
    budget = HedgeBudget()
    counts = [sum(budget.take_token(time_s) for _ in range(1000)) for time_s in [0, 2, 1000]]
    assert counts == [256, 16, 256]


@pytest.mark.usefixtures("empty_budget")
@pytest.mark.parametrize(
    ("status", "changes_node"), [(UNRESOLVED, False), (OVERLOADED, False), (503, True)]
)
def test_an_error_from_the_leader_does_not_change_the_node(status: int, changes_node: bool) -> None:
    statuses = [200, status]
    with start_nodes(statuses.pop) as client:
        assert has_left_first_node(client) == changes_node


@pytest.mark.usefixtures("empty_budget")
def test_a_silent_region_keeps_a_node_that_answers_pings_until_its_longest_timeout() -> None:
    with start_nodes(lambda: None) as client:
        start_time = time.monotonic()
        assert has_left_first_node(client)
        assert time.monotonic() - start_time >= 2


@pytest.mark.usefixtures("empty_budget")
def test_a_silent_region_leaves_a_node_whose_ping_is_overdue(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    for module in ["_connection", "_dispatcher"]:
        monkeypatch.setattr(f"zinc_flux.{module}.MAX_SILENCE_S", 2 * TIMEOUT_S)
    is_finished = threading.Event()
    with start_nodes(lambda: is_finished.wait(2 * TIMEOUT_S) and 200) as client:
        try:
            assert has_left_first_node(client)
        finally:
            is_finished.set()
