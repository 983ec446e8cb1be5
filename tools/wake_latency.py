"""Measures the time from a carry into a sleeping region to that region's first committed tick.

    cargo build --release && pip install ./clients/python
    python3 tools/wake_latency.py target/release/zinc-flux [--hosts 3] [--no-wake]

The time runs from before the carry is sent until a linearizable read shows the tick. It thus also
holds the sender's commit, the tick's commit and one read.
"""

import argparse
import json
import random
import statistics
import tempfile
import time
from pathlib import Path

from salvage_time import POLL_INTERVAL_S, Cluster
from zinc_flux import Account, Carry, Client, Source

# The player advances by this many regions in each trial.
TRIAL_REGION_COUNT = 4
WORLD = """name = "row"
grid = {{ topology = "grid", column_count = {}, row_count = 1, region_width = 64, region_height = 64 }}
ticks = {{ default_hz = 0.1 }}
planet = {{ seed = 5 }}
"""
WAKE_TABLE = "wake = { occupied_hz = 60, neighboring_hz = 1 }\n"


def read_tick(client: Client, region: int) -> int:
    return client.read_cells(region, "ore", cell_count=1).tick


def list_owners(client: Client) -> set[tuple[int, int | None, str | None]]:
    return {(region.id, region.leader, region.host) for region in client.list_regions()}


def measure_carry_ms(
    client: Client, account: int, regions: tuple[int, int], watched_region: int
) -> float:
    """Carries `account` between `regions`, and waits for the next tick of `watched_region`."""
    tick = read_tick(client, watched_region)
    start_time = time.monotonic()
    client.execute_command(regions[0], [Carry(account, regions[1])])
    while read_tick(client, watched_region) == tick:
        time.sleep(0.0005)
    return (time.monotonic() - start_time) * 1000


def measure_trials(client: Client, trial_count: int) -> dict[str, list[float]]:
    """One player moves along the row, so that only a few regions are awake at a time."""
    account, region = 1, 0
    client.execute_command(
        region, [Source(to=Account(account), quantity="ore", amount=1, reason="load")]
    )
    latencies_ms: dict[str, list[float]] = {
        "distant": [],
        "neighbor_of_arrival": [],
        "border": [],
    }
    for _ in range(trial_count):
        for kind, distance, watched_distance in (
            ("distant", 2, 2),
            ("border", 1, 1),
            ("neighbor_of_arrival", 1, 2),
        ):
            # A fixed delay would fix the phase within the frame.
            time.sleep(random.uniform(0.2, 0.4))
            regions = (region, region + distance)
            latencies_ms[kind].append(
                measure_carry_ms(client, account, regions, region + watched_distance)
            )
            region += distance
    return latencies_ms


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--hosts", type=int, help="the number of remote hosts")
    parser.add_argument("--trial-count", type=int, default=30)
    parser.add_argument("--no-wake", action="store_true", help="omit the wake rates")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(arguments.binary.absolute(), Path(directory))
        world = WORLD.format(TRIAL_REGION_COUNT * arguments.trial_count + 2)
        (cluster.directory / "world.toml").write_text(
            world + ("" if arguments.no_wake else WAKE_TABLE)
        )
        command = [str(cluster.binary), "up", "world.toml", "--nodes", "3"]
        supervisor = cluster.spawn_process(
            command + (["--hosts", str(arguments.hosts)] if arguments.hosts else [])
        )
        try:
            while not cluster.cluster_path.exists():
                if supervisor.poll() is not None:
                    raise RuntimeError(
                        (cluster.directory / "processes.log").read_text()
                    )
                time.sleep(POLL_INTERVAL_S)
            cluster.wait_until_serving()
            with Client.from_cluster_file(cluster.cluster_path) as client:
                while not all(region.tick for region in client.list_regions()):
                    time.sleep(POLL_INTERVAL_S)
                owners = list_owners(client)
                latencies_ms = measure_trials(client, arguments.trial_count)
                moved_region_count = len(owners - list_owners(client))
        finally:
            cluster.stop_processes()
    for kind, values in latencies_ms.items():
        summary = {
            "median_ms": round(statistics.median(values), 1),
            "max_ms": round(max(values), 1),
        }
        print(json.dumps({"case": kind, "count": len(values), **summary}))
    print(json.dumps({"moved_region_count": moved_region_count}))


if __name__ == "__main__":
    main()
