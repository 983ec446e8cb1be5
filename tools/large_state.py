"""Measures a world of many idle accounts: its import, backup, restarts, repairs and memory.

Usage: python3 tools/large_state.py DIRECTORY REGION_COUNT ACCOUNTS_PER_REGION [options]

Three further regions are empty and tick at 60 Hz. Each step prints the latency of their commands,
and that of commands to up to eight of the large regions. It needs Linux.
"""

import argparse
import base64
import contextlib
import http.client
import json
import multiprocessing
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

SMALL_REGION_COUNT = 3
TIMEOUT_S = 900
STEP_NAMES = ["audit", "backup", "write", "move", "kill", "wipe", "replace", "restart"]
STEP_NAMES += ["first_use", "remove", "fill"]
FILLER_BYTES = 60_000
RECEIVED_METRIC = "blob_received_bytes_total"


def generate_key() -> str:
    """Returns a UUIDv7."""
    return f"{int(time.time() * 1000):012x}70008{os.urandom(8).hex()[:15]}"


def measure_wait(is_done: Callable[[], bool]) -> str:
    """Returns the time until `is_done` holds. A refused connection counts as false."""
    start_time = time.monotonic()
    while time.monotonic() < start_time + TIMEOUT_S:
        try:
            if is_done():
                return f"{time.monotonic() - start_time:.1f} s"
        except (OSError, http.client.HTTPException):
            pass
        time.sleep(0.1)
    raise TimeoutError(f"the condition is false after {TIMEOUT_S} s")


def write_import(
    path: Path, region_count: int, account_count: int, state_bytes: int
) -> None:
    """Gives each account six balances and its own random state, which no store can deduplicate."""
    total_count = SMALL_REGION_COUNT + region_count
    records: list[dict[str, Any]] = [{"world": {"name": "large"}}]
    records += [{"quantity": {"name": f"q{index}"}} for index in range(6)]
    for region in range(total_count):
        tick_hz = 60 if region < SMALL_REGION_COUNT else 1
        records.append({"region": {"id": region, "cell_count": 4, "tick_hz": tick_hz}})
        regions = [region, (region + 1) % total_count]
        records.append({"border": {"regions": regions, "cell_pairs": [[0, 1]]}})
    with path.open("w") as file:
        file.writelines(json.dumps(record) + "\n" for record in records)
        for account in range(account_count):
            region = SMALL_REGION_COUNT + account % region_count
            balances = ",".join(
                f'"q{index}":{1 + account * 7 % 9973 + index}' for index in range(6)
            )
            value = os.urandom(state_bytes // 2).hex()
            file.write(
                f'{{"account":{{"id":{account},"region":{region},"balances":{{{balances}}}}}}}\n'
                f'{{"state":{{"account":{account},"key":"profile","value":"{value}"}}}}\n'
            )


class Cluster:
    """Nodes that `zinc-flux up` has created. A restarted one is a child of this process."""

    def __init__(self, arguments: argparse.Namespace, world_argument: str) -> None:
        self.arguments, self.directory = arguments, arguments.directory / "cluster"
        self.children: list[subprocess.Popen[bytes]] = []
        self.nodes: list[dict[str, Any]] = []
        self._hold_counts: dict[tuple[int, str], int] = {}
        options = [f"--nodes={arguments.nodes}", f"--http-port={arguments.http_port}"]
        options += [world_argument, f"--data-dir={self.directory}"]
        self.supervisor = self._spawn_process([arguments.binary, "up", *options])

    def _spawn_process(self, command: list[str]) -> subprocess.Popen[bytes]:
        with (self.arguments.directory / "processes.log").open("a") as log:
            self.children.append(subprocess.Popen(command, stdout=log, stderr=log))
        return self.children[-1]

    def is_started(self) -> bool:
        """Loads the cluster file, once the world runs."""
        if self.supervisor.poll() is not None:
            raise RuntimeError(
                f"`up` exited with {self.supervisor.returncode}; see processes.log"
            )
        contents = json.loads((self.directory / "cluster.json").read_text())
        self.nodes, self.token = contents["nodes"], contents["token"]
        return True

    def connect(self, node: int) -> http.client.HTTPConnection:
        """Returns a new connection to `node`."""
        return http.client.HTTPConnection(
            "127.0.0.1", self.arguments.http_port + node, timeout=10
        )

    def send_request(
        self,
        connection: http.client.HTTPConnection,
        path: str,
        body: object = None,
        key: str = "",
    ) -> tuple[int, bytes]:
        """Returns the status and the body of the response."""
        headers = {"Authorization": f"Bearer {self.token}"} | (
            {"Idempotency-Key": key} if key else {}
        )
        text = None if body is None else json.dumps(body)
        connection.request("GET" if body is None else "POST", path, text, headers)
        response = connection.getresponse()
        return response.status, response.read()

    def is_ready(self, node: int) -> bool:
        """Returns whether `node` passes its readiness probe."""
        return self.send_request(self.connect(node), "/readyz")[0] == 200

    def list_regions(self) -> list[dict[str, Any]]:
        """Returns the status of each region."""
        connection = self.connect(self.list_running_nodes()[0])
        regions: list[dict[str, Any]] = json.loads(
            self.send_request(connection, "/v1/status")[1]
        )["regions"]
        return regions

    def list_running_nodes(self) -> list[int]:
        """Returns the nodes that have not been killed."""
        return [index for index, node in enumerate(self.nodes) if "pid" in node]

    def read_metric(self, name: str) -> dict[int, int]:
        """Returns the value of the metric `name` on each running node."""
        values = {}
        for node in self.list_running_nodes():
            text = self.send_request(self.connect(node), "/metrics")[1].decode()
            values[node] = int(re.findall(rf"(?m)^\w*{name} (\d+)", text)[0])
        return values

    def execute_operation(self, region: int, operation: dict[str, object]) -> int:
        """Returns the HTTP status of a command with one operation, which is 200 or 409."""
        path, key = f"/v1/regions/{region}/commands", generate_key()
        with contextlib.closing(
            self.connect(self.list_running_nodes()[0])
        ) as connection:
            status, body = 503, b""
            while status == 503:
                status, body = self.send_request(
                    connection, path, {"operations": [operation]}, key
                )
        if status != 200 and b"limit_exceeded" not in body:
            raise RuntimeError(f"{operation['type']} in region {region} got {body!r}")
        return status

    def run_cli(self, *arguments: str) -> str:
        """Runs a command of `zinc-flux`, and returns its duration."""
        start_time, path = time.monotonic(), self.directory / "cluster.json"
        command = [
            self.arguments.binary,
            *arguments,
            f"--cluster={path}",
            f"--timeout={TIMEOUT_S}s",
        ]
        subprocess.run(
            command, check=True, stdout=subprocess.DEVNULL, timeout=TIMEOUT_S
        )
        return f"{time.monotonic() - start_time:.1f} s"

    def kill_node(self, node: int) -> None:
        """Kills `node`, unless it is stopped."""
        if process_id := self.nodes[node].pop("pid", None):
            os.kill(process_id, signal.SIGKILL)

    def start_node(self, node: int) -> None:
        """Starts `node` again."""
        self.nodes[node]["pid"] = self._spawn_process(self.nodes[node]["command"]).pid

    def describe_memory(self) -> str:
        """Returns the current and the peak resident size of each node."""
        sizes = []
        for node in (node for node in self.nodes if "pid" in node):
            lines = Path(f"/proc/{node['pid']}/status").read_text().splitlines()
            fields = {
                line.split()[0]: line.split()[1]
                for line in lines
                if line.startswith("Vm")
            }
            sizes.append(f"{int(fields['VmRSS:']) >> 10}/{int(fields['VmHWM:']) >> 10}")
        return f"MiB now/peak {' '.join(sizes)}"

    def take_longest_lock_hold(self) -> str:
        """Returns the upper bound of the longest hold of a node's lock since the last call."""
        bound_s = 0.0
        for index, node in enumerate(self.nodes):
            if "pid" not in node:
                continue
            text = self.send_request(self.connect(index), "/metrics")[1].decode()
            buckets = re.findall(r'lock_hold_seconds_bucket\{le="(.+)"\} (\d+)', text)
            previous_total = 0
            for bound, total in buckets:
                key, count = (node["pid"], bound), int(total) - previous_total
                if count > self._hold_counts.get(key, 0):
                    bound_s = max(bound_s, float(bound))
                self._hold_counts[key], previous_total = count, int(total)
        return f"lock < {bound_s * 1000:g} ms"

    def stop_processes(self) -> None:
        """Ends every process. The supervisor ends the nodes that it has started."""
        for child in self.children:
            child.terminate()
        for child in self.children:
            child.wait()


class LatencyProbe:
    """Sends a command to each region every 10 ms, and retries it on the next node.

    It runs in its own process, so that no step holds its interpreter lock.
    """

    def __init__(self, cluster: Cluster, regions: range) -> None:
        self._cluster = cluster
        self._samples: list[float] = []
        context = multiprocessing.get_context("fork")
        self._pipe, self._child_pipe = context.Pipe()
        context.Process(
            target=self._serve_samples, args=(regions,), daemon=True
        ).start()

    def _serve_samples(self, regions: range) -> None:
        for region in regions:
            threading.Thread(
                target=self._send_commands, args=(region,), daemon=True
            ).start()
        while self._child_pipe.recv():
            samples, self._samples = self._samples, []
            self._child_pipe.send(samples)

    def _send_commands(self, region: int) -> None:
        cluster, node = self._cluster, 0
        path, connection = f"/v1/regions/{region}/commands", cluster.connect(node)
        body = {"operations": [{"type": "put", "key": "door", "value": "AAEC"}]}
        while True:
            key, start_time = generate_key(), time.monotonic()
            while True:
                try:
                    if cluster.send_request(connection, path, body, key)[0] == 200:
                        break
                except (OSError, http.client.HTTPException):
                    pass
                node = (node + 1) % len(cluster.nodes)
                connection = cluster.connect(node)
                time.sleep(0.005)
            self._samples.append((time.monotonic() - start_time) * 1000)
            time.sleep(0.01)

    def take_summary(self) -> str:
        """Returns the latencies since the last call."""
        self._pipe.send(True)
        samples = sorted(self._pipe.recv())
        if not samples:
            return "no reply"
        return f"p99 {samples[len(samples) * 99 // 100]:.0f} max {samples[-1]:.0f} ms"


class Steps:
    """The operations that can be measured. Each prints one line per phase."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster, self._arguments = cluster, cluster.arguments
        end = SMALL_REGION_COUNT + min(self._arguments.region_count, 8)
        ranges = (range(SMALL_REGION_COUNT), range(SMALL_REGION_COUNT, end))
        self._probes = [LatencyProbe(cluster, regions) for regions in ranges]

    def print_phase(self, description: str) -> None:
        """Prints the latencies and the memory since the last phase."""
        time.sleep(1)
        small, large = (probe.take_summary() for probe in self._probes)
        memory = f"{self._cluster.take_longest_lock_hold()}; {self._cluster.describe_memory()}"
        print(f"{description}: small {small}; large {large}; {memory}", flush=True)

    def run_audit(self) -> None:
        self.print_phase(f"audit in {self._cluster.run_cli('audit')}")

    def run_backup(self) -> None:
        path = self._arguments.scratch_directory / "large.backup"
        duration = self._cluster.run_cli("backup", str(path))
        self.print_phase(f"backup of {path.stat().st_size >> 20} MiB in {duration}")
        path.unlink()
        self.print_phase("deletion of the backup")

    def run_write(self) -> None:
        """Replaces the state of random active accounts, so that the logs are compacted."""
        arguments, count, end_time = (
            self._arguments,
            0,
            time.monotonic() + self._arguments.write_s,
        )
        population = range(arguments.region_count * arguments.accounts_per_region)
        accounts = random.sample(
            population, min(arguments.active_accounts, len(population))
        )
        connection = self._cluster.connect(0)
        while time.monotonic() < end_time:
            commands = []
            for account in random.choices(accounts, k=100):
                value = base64.b64encode(os.urandom(arguments.state_bytes)).decode()
                put = {
                    "type": "put",
                    "account": str(account),
                    "key": "profile",
                    "value": value,
                }
                region = SMALL_REGION_COUNT + account % arguments.region_count
                commands.append(
                    {"region": region, "key": generate_key(), "operations": [put]}
                )
            _, body = self._cluster.send_request(
                connection, "/v1/commands", {"commands": commands}
            )
            count += body.count(b'"applied"')
        self.print_phase(f"{count / arguments.write_s:.0f} puts/s")

    def run_first_use(self) -> None:
        """Sends commands to random idle accounts, with no pack file in the page cache."""
        arguments, directory = self._arguments, self._cluster.directory
        account_count = arguments.region_count * arguments.accounts_per_region
        numbers = (
            20_000,
            10,
            account_count,
            SMALL_REGION_COUNT,
            arguments.region_count,
        )
        for kind in ("source", "transfer", "get", "put"):
            for path in directory.glob("node-*/**/*.pack"):
                with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            command = [arguments.load_binary, str(directory / "cluster.json"), kind]
            output = subprocess.check_output([*command, *map(str, numbers)], text=True)
            self.print_phase(output.strip())

    def run_fill(self) -> None:
        """Fills the first large region to its limit, and checks that a carry to it is refused at the sender."""
        cluster, arguments, region = self._cluster, self._arguments, SMALL_REGION_COUNT
        traveler = str(arguments.region_count * arguments.accounts_per_region)

        def put_entry(region: int, account: str) -> int:
            value = base64.b64encode(os.urandom(FILLER_BYTES)).decode()
            put = {"type": "put", "account": account, "key": "filler", "value": value}
            return cluster.execute_operation(region, {**put})

        def carry_traveler() -> int:
            carry = {"type": "carry", "account": traveler, "to_region": region}
            return cluster.execute_operation(region - 1, carry)

        def is_traveler_in(region: int) -> bool:
            connection = cluster.connect(cluster.list_running_nodes()[0])
            _, body = cluster.send_request(connection, f"/v1/accounts/{traveler}")
            account = json.loads(body)
            return account.get("region") == region and not account.get("in_transit_to")

        put_entry(region - 1, traveler)
        filled_accounts = []
        for account in map(str, range(0, int(traveler), arguments.region_count)):
            if put_entry(region, account) == 409:
                break
            filled_accounts.append(account)
        else:
            raise RuntimeError(f"region {region} has room after a put to every account")
        self.print_phase(f"full after {len(filled_accounts)} puts")
        if carry_traveler() != 409 or not is_traveler_in(region - 1):
            raise RuntimeError(f"a carry to the full region {region} has left")
        for account in filled_accounts[-20:]:
            deletion = {"type": "delete", "account": account, "key": "filler"}
            cluster.execute_operation(region, {**deletion})
        duration = measure_wait(lambda: carry_traveler() == 200)
        measure_wait(lambda: is_traveler_in(region))
        self.print_phase(f"carry refused, and accepted {duration} after a deletion")

    def run_remove(self) -> None:
        """Removes the last large region. No later step may use its accounts."""
        region = SMALL_REGION_COUNT + self._arguments.region_count - 1
        command = [
            "region",
            "remove",
            str(region),
            "--into",
            str(region - 1),
            "--modulo",
        ]
        self.print_phase(f"removal in {self._cluster.run_cli(*command)}")

    def run_move(self) -> None:
        """Moves the replicas of a large region. It needs four or more nodes."""
        replicas = self._cluster.list_regions()[SMALL_REGION_COUNT]["replicas"]
        nodes = sorted(range(len(self._cluster.nodes)), key=replicas.__contains__)[:3]
        command = ["region", "move", str(SMALL_REGION_COUNT), *map(str, nodes)]
        self.print_phase(f"move in {self._cluster.run_cli(*command)}")

    def run_kill(self, wipes_disk: bool = False) -> None:
        node = self._cluster.list_regions()[SMALL_REGION_COUNT]["leader"]
        self._cluster.kill_node(node)
        time.sleep(0.5)
        if wipes_disk:
            shutil.rmtree(self._cluster.directory / f"node-{node}")
        self.print_phase(f"kill of node {node}")
        self._cluster.start_node(node)
        duration = measure_wait(lambda: self._cluster.is_ready(node))
        self.print_phase(
            f"ready on {'an empty' if wipes_disk else 'its'} disk after {duration}"
        )
        time.sleep(12)
        self.print_phase("return of leaderships")

    def run_wipe(self) -> None:
        self.run_kill(wipes_disk=True)

    def run_replace(self) -> None:
        """Loses the node with the most state for good. It needs four or more nodes, and must be the last step."""
        cluster = self._cluster
        live_bytes = cluster.read_metric("blob_live_bytes")
        node = max(live_bytes, key=live_bytes.__getitem__)
        metrics = {"read": "blob_read_bytes_total", "received": RECEIVED_METRIC}
        initial_totals = {name: cluster.read_metric(name) for name in metrics.values()}
        leaders = [region["leader"] for region in cluster.list_regions()]
        cluster.kill_node(node)
        kill_time = time.monotonic()
        contents = f"{live_bytes[node] >> 20} MiB and {leaders.count(node)} leaders"
        self.print_phase(f"loss of node {node} with {contents}")
        shutil.rmtree(cluster.directory / f"node-{node}")

        def count_received_bytes() -> int:
            totals = cluster.read_metric(RECEIVED_METRIC).items()
            return sum(
                total - initial_totals[RECEIVED_METRIC][n] for n, total in totals
            )

        measure_wait(lambda: count_received_bytes() > 1 << 20)
        print(f"repair began after {time.monotonic() - kill_time:.1f} s", flush=True)

        def is_repaired(region: dict[str, Any]) -> bool:
            replicas = region["replicas"]
            return (
                node not in replicas
                and len(replicas) == 3
                and region["state"] == "serving"
            )

        duration = measure_wait(
            lambda: all(map(is_repaired, self._cluster.list_regions()))
        )
        self.print_phase(f"repair ended after a further {duration}")
        for label, name in metrics.items():
            sizes = {
                node: (total - initial_totals[name][node]) >> 20
                for node, total in cluster.read_metric(name).items()
            }
            print(f"MiB {label} by node: {sizes}", flush=True)

    def run_restart(self) -> None:
        nodes = range(len(self._cluster.nodes))
        for node in nodes:
            self._cluster.kill_node(node)
        time.sleep(1)
        for node in nodes:
            self._cluster.start_node(node)
        duration = measure_wait(lambda: all(map(self._cluster.is_ready, nodes)))
        self.print_phase(f"all nodes ready after {duration}")


def main() -> None:
    """Creates the world, runs the steps and deletes the data."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a new directory for all files")
    parser.add_argument("region_count", type=int)
    parser.add_argument("accounts_per_region", type=int)
    parser.add_argument("--binary", default="target/release/zinc-flux")
    parser.add_argument("--load-binary", default="target/release/examples/account_load")
    parser.add_argument("--state-bytes", type=int, default=1024)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--http-port", type=int, default=14300)
    parser.add_argument("--active-accounts", type=int, default=150_000)
    parser.add_argument("--write-s", type=float, default=60)
    parser.add_argument(
        "--scratch-directory", type=Path, help="for the import file and the backup"
    )
    default_steps = ["audit", "backup", "write", "kill", "wipe", "restart"]
    parser.add_argument("--steps", nargs="+", choices=STEP_NAMES, default=default_steps)
    arguments = parser.parse_args()
    # The probes must not wait for another thread of this process.
    sys.setswitchinterval(0.0002)
    arguments.directory.mkdir(parents=True)
    arguments.scratch_directory = arguments.scratch_directory or arguments.directory
    import_path = arguments.scratch_directory / "world.jsonl"
    account_count = arguments.region_count * arguments.accounts_per_region
    write_import(
        import_path, arguments.region_count, account_count, arguments.state_bytes
    )
    cluster = Cluster(arguments, f"--import={import_path}")
    try:
        print(
            f"import of {account_count} accounts in {measure_wait(cluster.is_started)}",
            flush=True,
        )
        import_path.unlink()
        steps = Steps(cluster)
        time.sleep(10)
        steps.print_phase("start")
        time.sleep(3)
        steps.print_phase("idle")
        for name in arguments.steps:
            getattr(steps, f"run_{name}")()
        cluster.run_cli("audit")
    finally:
        cluster.stop_processes()
        import_path.unlink(missing_ok=True)
        for directory in cluster.directory.glob("node-*"):
            shutil.rmtree(directory)


if __name__ == "__main__":
    main()
