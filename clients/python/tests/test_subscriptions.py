"""Subscriptions against real nodes. The variable ZINC_FLUX is the path of the binary."""

import os
import random
import re
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from test_cluster import TIMEOUT_S, client, cluster_path, find_leader_pid, up_options

import zinc_flux as zf
from zinc_flux._cell_updates import UpdateDecoder

__all__ = ["client", "cluster_path", "up_options"]

MANUAL = (Path(__file__).parents[3] / "docs" / "subscriptions.md").read_text(encoding="utf-8")


def wait_for_cells(subscription: zf.Subscription, expected: list[int]) -> zf.LiveRegion:
    while True:
        region = subscription.receive_update(TIMEOUT_S)[0]
        if list(region.cells.get("ore", [])) == expected:
            return region


def test_the_messages_of_the_manual_decode_at_any_chunk_size() -> None:
    [text] = re.findall(r"```hex\n(.*?)```", MANUAL, re.DOTALL)
    decoder, buffer, updates = UpdateDecoder({2: 4}, ["ore"]), bytearray(), []
    for byte in bytes.fromhex(re.sub("#.*", "", text)):
        buffer.append(byte)
        if update := decoder.take_update(buffer):
            updates.append(update[2])
    assert [(each.tick, each.writer_id, list(each.cells["ore"])) for each in updates] == [
        (9, 42, [1000, 995, 1000, 1300]),
        (12, 42, [1000, 990, 1000, 1300]),
    ]


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_values_of_any_size_stay_exact_across_a_failover(
    client: zf.Client, cluster_path: Path, signal_number: int
) -> None:
    generator, values = random.Random(1), [1000] * 16

    def change_cells(bit_count: int) -> list[int]:
        operations: list[zf.Operation] = []
        for cell in generator.sample(range(16), 6):
            previous, values[cell] = values[cell], generator.getrandbits(bit_count) + 1
            operations.append(zf.Sink(zf.Cell(cell), "ore", previous, "test"))
            operations.append(zf.Source(zf.Cell(cell), "ore", values[cell], "test"))
        client.execute_command(0, operations)
        return values[9:] + values[:7]

    regions = {0: [range(9, 16), range(7)], 1: [range(1)]}
    subscriptions = [client.subscribe_cells(regions, ["ore"], rate_hz=60) for _ in range(4)]
    for bit_count in range(4, 61, 4):
        expected = change_cells(bit_count)
        writer_ids = {wait_for_cells(each, expected).writer_id for each in subscriptions}
    leader_pid = find_leader_pid(client, cluster_path)
    os.kill(leader_pid, signal_number)
    try:
        expected = change_cells(8)
        assert all(
            wait_for_cells(each, expected).writer_id not in writer_ids for each in subscriptions
        )
    finally:
        if signal_number == signal.SIGSTOP:
            os.kill(leader_pid, signal.SIGCONT)
    subscriptions[0].close()
    assert list(subscriptions[0]) == []
    client.close()
    with pytest.raises(zf.ClientClosedError):
        list(subscriptions[1])


def test_the_manual_example_runs_and_a_mistake_raises(
    client: zf.Client, cluster_path: Path
) -> None:
    [example] = re.findall(r"```python\n(.*?)```", MANUAL, re.DOTALL)
    command = [sys.executable, "-c", example]
    assert subprocess.check_output(command, cwd=cluster_path.parents[1]) == b"2 4\n3 4\n"
    with pytest.raises(zf.ApiError, match="exceeds the 16 cells"):
        next(client.subscribe_cells({0: [range(17)]}, ["ore"], rate_hz=1))
    with pytest.raises(ValueError, match="step 1"):
        client.subscribe_cells({0: [range(0, 4, 2)]}, ["ore"], rate_hz=1)
    with pytest.raises(TypeError, match="a list of ranges"):
        client.subscribe_cells({0: range(4)}, ["ore"], rate_hz=1)  # type: ignore[dict-item]
    names = iter(["ore"])
    with client.subscribe_cells({0: [range(2)]}, names, rate_hz=1) as subscription:  # type: ignore[arg-type]
        wait_for_cells(subscription, [1000, 1000])
