"""Measures the client against a running world whose region 0 has the quantity `ore`.

Usage: python commands.py zinc-flux-data/cluster.json
"""

import asyncio
import sys
import time
from collections import deque
from concurrent.futures import Future

import zinc_flux as zf

CONCURRENCY = 4000
BATCH_LENGTH = 50_000


def build_operations() -> list[zf.Operation]:
    return [zf.Source(zf.Account(42), "ore", 1, "benchmark")]


def run_sequentially(client: zf.Client, command_count: int) -> None:
    for _ in range(command_count):
        client.execute_command(0, build_operations())


def run_futures(client: zf.Client, command_count: int) -> None:
    futures: deque[Future[zf.CommandResult]] = deque()
    for _ in range(command_count):
        futures.append(client.submit_command(0, build_operations()))
        if len(futures) > CONCURRENCY:
            futures.popleft().result()
    for future in futures:
        future.result()


def run_tasks(client: zf.Client, command_count: int) -> None:
    async def run_player() -> None:
        for _ in range(command_count // CONCURRENCY):
            await client.execute_command_async(0, build_operations())

    async def run_players() -> None:
        await asyncio.gather(*(run_player() for _ in range(CONCURRENCY)))

    asyncio.run(run_players())


def run_batches(client: zf.Client, command_count: int) -> None:
    for _ in range(command_count // BATCH_LENGTH):
        client.execute_commands([zf.Command(0, build_operations()) for _ in range(BATCH_LENGTH)])


def run_generators(client: zf.Client, command_count: int) -> None:
    for _ in range(command_count // BATCH_LENGTH):
        client.execute_commands(zf.Command(0, build_operations()) for _ in range(BATCH_LENGTH))


def main() -> None:
    with zf.Client.from_cluster_file(sys.argv[1]) as client:
        run_sequentially(client, 10)
        concurrent_runs = [
            (run, 400_000) for run in (run_futures, run_tasks, run_batches, run_generators)
        ]
        for run, count in [(run_sequentially, 1000), *concurrent_runs]:
            expected_balance = client.get_account(0, 42).balances["ore"] + count
            start_time, start_cpu_time = time.monotonic(), time.process_time()
            run(client, count)
            rate = count / (time.monotonic() - start_time)
            cpu_us = (time.process_time() - start_cpu_time) / count * 1e6
            assert client.get_account(0, 42).balances["ore"] == expected_balance
            print(f"{run.__name__}: {rate:.0f} commands/s, {cpu_us:.1f} us of client CPU each")


if __name__ == "__main__":
    main()
