"""Times the way from a lost group to a serving world, on local node processes.

    python3 tools/salvage_time.py target/release/zinc-flux --nodes 200

It starts Zirconia, kills two replicas of one region and then does what the runbook says.
"""

import argparse
import contextlib
import json
import os
import signal
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

POLL_INTERVAL_S = 0.1


class Cluster:
    """The processes of one run, which all end with `stop_processes`."""

    def __init__(self, binary: Path, directory: Path) -> None:
        self.binary = binary
        self.directory = directory
        self.cluster_path = directory / "zinc-flux-data/cluster.json"
        self.processes: list[subprocess.Popen[bytes]] = []

    def run_command(self, *arguments: str) -> str:
        command = [str(self.binary), *arguments]
        return subprocess.check_output(command, cwd=self.directory, text=True)

    def spawn_process(self, command: list[str]) -> subprocess.Popen[bytes]:
        with (self.directory / "processes.log").open("ab") as log:
            self.processes.append(
                subprocess.Popen(command, cwd=self.directory, stdout=log, stderr=log)
            )
        return self.processes[-1]

    def stop_processes(self) -> None:
        for process in self.processes:
            process.terminate()
        for process in self.processes:
            process.wait()
        self.processes = []

    def read_status(self) -> Any:
        command = [str(self.binary), "status", "--json"]
        result = subprocess.run(command, cwd=self.directory, capture_output=True, check=False)
        return json.loads(result.stdout)

    def is_serving(self) -> bool:
        status = self.read_status()
        return (
            all(region["state"] == "serving" for region in status["regions"])
            and bool(status["registry"])
            and all(shard["is_complete"] for shard in status["registry"])
        )

    def wait_until_serving(self) -> None:
        while not self.is_serving():
            time.sleep(POLL_INTERVAL_S)


@contextlib.contextmanager
def record_duration(durations_s: dict[str, float], name: str) -> Iterator[None]:
    start_time = time.monotonic()
    yield
    durations_s[name] = round(time.monotonic() - start_time, 2)


def measure_salvage(cluster: Cluster, node_count: int, warmup_s: float) -> dict[str, object]:
    (cluster.directory / "world.toml").write_text(cluster.run_command("world", "zirconia"))
    command = [str(cluster.binary), "up", "world.toml", "--nodes", str(node_count)]
    supervisor = cluster.spawn_process(command)
    while not cluster.cluster_path.exists():
        if supervisor.poll() is not None:
            raise RuntimeError((cluster.directory / "processes.log").read_text())
        time.sleep(POLL_INTERVAL_S)
    time.sleep(warmup_s)
    nodes = json.loads(cluster.cluster_path.read_text())["nodes"]
    regions = cluster.read_status()["regions"]
    lost_nodes = max(regions, key=lambda region: region["tick_hz"])["replicas"][:2]
    for node in lost_nodes:
        os.kill(nodes[node]["pid"], signal.SIGKILL)

    durations_s: dict[str, float] = {}
    with record_duration(durations_s, "total"):
        with record_duration(durations_s, "salvage"):
            options = ["--output", "world.backup", "--accept-data-loss", "--json"]
            report = json.loads(cluster.run_command("salvage", *options))
        with record_duration(durations_s, "prepare_restore"):
            cluster.run_command("node", "prepare-restore", "world.backup")
        with record_duration(durations_s, "restart"):
            cluster.stop_processes()
            for node in nodes:
                if node["id"] not in lost_nodes:
                    cluster.spawn_process(node["command"])
        with record_duration(durations_s, "restore"):
            cluster.run_command("restore", "world.backup")
        with record_duration(durations_s, "until_serving"):
            cluster.wait_until_serving()
    return {
        "durations_s": durations_s,
        "backup_bytes": (cluster.directory / "world.backup").stat().st_size,
        "unread_nodes": [node["node"] for node in report["unread_nodes"]],
        "risk_count": len(report["risks"]),
        "adjustment_count": len(report["adjustments"]),
        "verdict": json.loads(cluster.run_command("audit", "--json"))["verdict"],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--nodes", type=int, default=200)
    parser.add_argument("--warmup-s", type=float, default=10)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(arguments.binary.resolve(), Path(directory))
        try:
            print(json.dumps(measure_salvage(cluster, arguments.nodes, arguments.warmup_s)))
        finally:
            cluster.stop_processes()


if __name__ == "__main__":
    main()
