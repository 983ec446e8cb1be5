"""Tests of generated keys."""

import copy
import dataclasses
import multiprocessing
import pickle
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace
from uuid import UUID

import pytest

import zinc_flux as zf

TIMEOUT_S = 60


@pytest.fixture
def stopped_clock(monkeypatch: pytest.MonkeyPatch) -> None:
    time_ns = time.time_ns() + 10**9
    monkeypatch.setattr("zinc_flux._keys.time", SimpleNamespace(time_ns=lambda: time_ns))


def generate_keys(region: int, count: int) -> list[UUID]:
    return [zf.Command(region, []).key for _ in range(count)]


@pytest.mark.usefixtures("stopped_clock")
def test_the_keys_of_a_region_are_consecutive_and_all_are_distinct() -> None:
    keys = [zf.Command(index % 2, []).key for index in range(6000)]
    assert [key.int - keys[0].int for key in keys[:2048:2]] == list(range(1024))
    with ThreadPoolExecutor(4) as executor:
        keys += [key for part in executor.map(generate_keys, [0] * 4, [2000] * 4) for key in part]
    assert len(set(keys)) == len(keys)
    assert {key.version for key in keys} == {7}


@pytest.mark.usefixtures("stopped_clock")
def test_a_forked_process_does_not_continue_the_series_of_its_parent() -> None:
    context = multiprocessing.get_context("fork")
    queue = context.Queue()
    generate_keys(0, 1)
    child = context.Process(target=lambda: queue.put(generate_keys(0, 2000)), daemon=True)
    child.start()
    assert set(queue.get(timeout=TIMEOUT_S)).isdisjoint(generate_keys(0, 2000))
    child.join(TIMEOUT_S)


def test_every_copy_of_a_command_has_its_key() -> None:
    command = zf.Command(0, [zf.RequireAccount(42)])
    copies = [copy.deepcopy(command), pickle.loads(pickle.dumps(command))]
    copies += [dataclasses.replace(command), zf.Command(**vars(command))]
    assert copies == [command] * 4
    assert [each.key for each in copies] == [command.key] * 4
    assert dataclasses.asdict(command)["key"] == command.key
