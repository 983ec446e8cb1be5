"""Measures how long backups of large regions delay commands, on a temporary local cluster."""

import argparse
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from zinc_flux import Client, Put

CLIENT_THREAD_COUNT = 4
COMMAND_INTERVAL_S = 0.004
ROUND_COUNT = 3
WARMUP_S = 8
WORLD_TEMPLATE = """\
name = "planet"
ticks = {{ default_hz = 1 }}
planet = {{ seed = 7 }}

[grid]
topology = "hexagonal_torus"
column_count = {side_count}
row_count = {side_count}
region_width = {width}
region_height = {width}
"""


def measure_commands(client: Client, region_count: int, command_line: list[str]) -> str:
    """Sends commands to each region in turn while `command_line` runs, and returns a summary."""
    latencies_ms: list[float] = []
    start_time = time.monotonic()
    process = subprocess.Popen(command_line, stdout=subprocess.DEVNULL)

    def send_commands(thread_index: int) -> None:
        region = thread_index * region_count // CLIENT_THREAD_COUNT
        while process.poll() is None:
            region = (region + 1) % region_count
            send_time = time.monotonic()
            client.execute_command(region, [Put(key="door", value=b"open")])
            latencies_ms.append((time.monotonic() - send_time) * 1000)
            time.sleep(COMMAND_INTERVAL_S)

    with ThreadPoolExecutor(CLIENT_THREAD_COUNT) as executor:
        list(executor.map(send_commands, range(CLIENT_THREAD_COUNT)))
    if process.returncode != 0:
        raise subprocess.CalledProcessError(process.returncode, command_line)
    latencies_ms.sort()
    return (
        f"{time.monotonic() - start_time:.1f} s, command p99 "
        f"{latencies_ms[len(latencies_ms) * 99 // 100]:.0f} ms, max {latencies_ms[-1]:.0f} ms"
    )


def run_rounds(binary: str, directory: Path, region_count: int) -> None:
    """Alternates between a period without a backup and a backup."""
    cluster_file = directory / "data" / "cluster.json"
    up_command = [binary, "up", "--nodes", "3", "--data-dir", str(cluster_file.parent)]
    up_command.append(str(directory / "world.toml"))
    with subprocess.Popen(up_command, stdout=subprocess.DEVNULL) as cluster:
        try:
            while not cluster_file.exists() and cluster.poll() is None:
                time.sleep(0.1)
            time.sleep(WARMUP_S)
            with Client.from_cluster_file(cluster_file) as client:
                measure_commands(client, region_count, ["sleep", "2"])
                for index in range(ROUND_COUNT):
                    backup_command = [binary, "backup", "--cluster", str(cluster_file)]
                    backup_command.append(str(directory / f"backup-{index}"))
                    print("no backup:", measure_commands(client, region_count, ["sleep", "3"]))
                    print("backup:", measure_commands(client, region_count, backup_command))
        finally:
            cluster.terminate()


def main() -> None:
    """Runs the benchmark with the options of the command line."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", help="the path of zinc-flux")
    parser.add_argument("--side-count", type=int, default=10, help="regions per row and column")
    parser.add_argument("--width", type=int, default=256, help="cells per side of a region")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=".") as directory:
        world = WORLD_TEMPLATE.format(side_count=arguments.side_count, width=arguments.width)
        Path(directory, "world.toml").write_text(world)
        run_rounds(arguments.binary, Path(directory), arguments.side_count**2)


if __name__ == "__main__":
    main()
