"""Measures the longest wait of a command in each phase of a rolling upgrade, on local processes.

    cargo build --release && .ci/next-release --release && pip install ./clients/python
    python3 tools/upgrade_pauses.py target/release/zinc-flux target/release/zinc-flux-next

One thread for every fifth region sends commands in a closed loop.
More would measure the interpreter. Any failed command fails the run.
"""

import argparse
import json
import os
import signal
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from salvage_time import POLL_INTERVAL_S, Cluster
from zinc_flux import Account, Client, Source

COMMAND_INTERVAL_S = 0.02
SETTLING_DURATION_S = 3

# The start time and the latency of a command.
Sample = tuple[float, float]


def send_commands(
    client: Client, region: int, stop_event: threading.Event
) -> list[Sample]:
    operation = Source(
        to=Account(10**9 + region), quantity="ore", amount=1, reason="load"
    )
    samples = []
    while not stop_event.wait(COMMAND_INTERVAL_S):
        start_time = time.monotonic()
        client.execute_command(region, [operation])
        samples.append((start_time, time.monotonic() - start_time))
    return samples


class Operator:
    """Restarts the nodes of `cluster` as the manual says."""

    def __init__(self, cluster: Cluster, client: Client) -> None:
        self.cluster, self.client = cluster, client
        self.nodes = json.loads(cluster.cluster_path.read_text())["nodes"]
        self.processes: dict[int, subprocess.Popen[bytes]] = {}

    def restart_node(self, node: int, binary: Path) -> None:
        while self.client.check_restart(node).blockers:
            time.sleep(POLL_INTERVAL_S)
        if process := self.processes.get(node):
            process.terminate()
            process.wait()
        else:
            os.kill(self.nodes[node]["pid"], signal.SIGTERM)
            while Path(f"/proc/{self.nodes[node]['pid']}").exists():
                time.sleep(POLL_INTERVAL_S / 10)
        command = [str(binary), *self.nodes[node]["command"][1:]]
        self.processes[node] = self.cluster.spawn_process(command)

    def restart_nodes(self, binary: Path) -> None:
        for batch in self.client.plan_restart().batches:
            with ThreadPoolExecutor(len(batch)) as executor:
                list(executor.map(self.restart_node, batch, [binary] * len(batch)))

    def finalize_upgrade(self) -> None:
        version = self.client.get_upgrade_status().active_format_version
        if self.client.finalize_upgrade().active_format_version == version:
            raise ValueError(f"next_binary has no later format than {version}")


def measure_pauses(
    cluster: Cluster, client: Client, next_binary: Path
) -> dict[str, object]:
    operator, stop_event = Operator(cluster, client), threading.Event()
    phases = {
        "warmup": lambda: None,
        "steady": lambda: None,
        "upgrade": lambda: operator.restart_nodes(next_binary),
        "rollback": lambda: operator.restart_nodes(cluster.binary),
        "second_upgrade": lambda: operator.restart_nodes(next_binary),
        "finalization": operator.finalize_upgrade,
    }
    regions, periods = [region.id for region in client.list_regions()[::5]], {}
    with ThreadPoolExecutor(len(regions)) as executor:
        futures = [
            executor.submit(send_commands, client, region, stop_event)
            for region in regions
        ]
        try:
            for name, run_phase in phases.items():
                start_time = time.monotonic()
                run_phase()
                duration_s = time.monotonic() - start_time
                time.sleep(SETTLING_DURATION_S)
                periods[name] = (start_time, time.monotonic(), duration_s)
        finally:
            stop_event.set()
    samples = [sample for future in futures for sample in future.result()]
    report: dict[str, object] = {"verdict": client.run_audit().verdict}
    for name, (start_time, end_time, duration_s) in list(periods.items())[1:]:
        latencies_s = sorted(
            value for when, value in samples if start_time <= when < end_time
        )
        report[name] = {
            "duration_s": round(duration_s, 2),
            "command_count": len(latencies_s),
            "p99_ms": round(latencies_s[len(latencies_s) * 99 // 100] * 1e3, 1),
            "max_ms": round(latencies_s[-1] * 1e3, 1),
        }
    return report


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("next_binary", type=Path)
    parser.add_argument("--nodes", type=int, default=9)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(arguments.binary.resolve(), Path(directory))
        try:
            command = [str(cluster.binary), "up", "--nodes", str(arguments.nodes)]
            supervisor = cluster.spawn_process(command)
            while not cluster.cluster_path.exists():
                if supervisor.poll() is not None:
                    raise RuntimeError(
                        (cluster.directory / "processes.log").read_text()
                    )
                time.sleep(POLL_INTERVAL_S)
            with Client.from_cluster_file(cluster.cluster_path) as client:
                print(
                    json.dumps(
                        measure_pauses(cluster, client, arguments.next_binary.resolve())
                    )
                )
        finally:
            cluster.stop_processes()


if __name__ == "__main__":
    main()
