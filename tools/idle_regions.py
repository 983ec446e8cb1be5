"""Measures a world of many idle regions: its start, its CPU, and its elections after a kill.

Usage: python3 tools/idle_regions.py DIRECTORY COLUMN_COUNT ROW_COUNT [options]

Each region has 8 x 8 cells and ticks at 0.1 Hz. It needs Linux.
"""

import argparse
import os
import shutil
import time
from pathlib import Path

from large_state import Cluster, LatencyProbe, measure_wait

WORLD = """name = "idle"
[grid]
topology = "hexagonal_torus"
column_count = {column_count}
row_count = {row_count}
region_width = 8
region_height = 8
[ticks]
default_hz = 0.1
[[quantities]]
name = "ore"
initial_cell_value = 1000
"""


def read_cpu_seconds(cluster: Cluster) -> list[float]:
    """Returns the CPU time of each running node."""
    times = []
    for node in cluster.list_running_nodes():
        fields = Path(f"/proc/{cluster.nodes[node]['pid']}/stat").read_text().split()
        times.append((int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK"))
    return times


def count_leaders(cluster: Cluster) -> int:
    """Returns the number of regions that a running node leads."""
    return sum(cluster.read_metric("led_regions").values())


def measure_cpu(cluster: Cluster, duration_s: float) -> None:
    """Prints the cores of each node, and the elections meanwhile."""
    election_count = sum(cluster.read_metric("elections_total").values())
    cluster.take_longest_lock_hold()
    start_times = read_cpu_seconds(cluster)
    time.sleep(duration_s)
    cores = " ".join(
        f"{(end - start) / duration_s:.3f}"
        for start, end in zip(start_times, read_cpu_seconds(cluster), strict=True)
    )
    election_count = (
        sum(cluster.read_metric("elections_total").values()) - election_count
    )
    memory = f"{cluster.take_longest_lock_hold()}; {cluster.describe_memory()}"
    print(f"idle: cores {cores}; {election_count} elections; {memory}", flush=True)


def main() -> None:
    """Creates the world, measures it and deletes the data."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a new directory for all files")
    parser.add_argument("column_count", type=int)
    parser.add_argument("row_count", type=int)
    parser.add_argument("--binary", default="target/release/zinc-flux")
    parser.add_argument("--nodes", type=int, default=5)
    parser.add_argument("--http-port", type=int, default=14400)
    parser.add_argument("--idle-s", type=float, default=10)
    arguments = parser.parse_args()
    arguments.directory.mkdir(parents=True)
    world_path = arguments.directory / "world.toml"
    world_path.write_text(WORLD.format_map(vars(arguments)))
    region_count = arguments.column_count * arguments.row_count
    cluster = Cluster(arguments, str(world_path))
    try:
        print(f"start in {measure_wait(cluster.is_started)}", flush=True)
        # Every region ticks at once after its creation, and then at its own phase.
        time.sleep(10)
        measure_cpu(cluster, arguments.idle_s)
        probe = LatencyProbe(cluster, range(0, region_count, region_count // 8))
        last_node = str(arguments.nodes - 1)
        duration = cluster.run_cli("node", "check-restart", last_node, "--dry-run")
        lock_hold = cluster.take_longest_lock_hold()
        print(f"restart check in {duration}: {probe.take_summary()}; {lock_hold}")
        leader_counts = cluster.read_metric("led_regions")
        node = max(leader_counts, key=leader_counts.__getitem__)
        cluster.kill_node(node)
        duration = measure_wait(lambda: count_leaders(cluster) >= region_count)
        print(
            f"kill of node {node} with {leader_counts[node]} leaders: all regions led after {duration};",
            f"{probe.take_summary()}; {cluster.take_longest_lock_hold()}",
        )
    finally:
        cluster.stop_processes()
        for directory in cluster.directory.glob("node-*"):
            shutil.rmtree(directory)


if __name__ == "__main__":
    main()
