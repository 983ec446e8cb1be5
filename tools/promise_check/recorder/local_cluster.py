"""A cluster of `zinc-flux up`, and control over its processes and disks.

Invariant: only `up`, its children and the processes that this module restarts are signaled.
"""

import json
import os
import random
import shutil
import signal
import subprocess
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

from ..history import HistoryWriter, JsonObject
from .session import wait_until


def spawn_process(command: list[str], log_path: Path) -> subprocess.Popen[bytes]:
    """Starts `command` and appends its output to `log_path`."""
    with log_path.open("ab") as log:
        return subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)


def run_program(*words: object) -> str:
    """Runs a program and returns its output. Raises `ChildProcessError` if it fails."""
    process = subprocess.run(list(map(str, words)), capture_output=True, text=True, check=False)
    if process.returncode != 0:
        raise ChildProcessError(f"{words} exited with {process.returncode}: {process.stderr}")
    return process.stdout


class LocalProcess:
    """One node or remote host. Its methods are idempotent, so that faults can overlap."""

    def __init__(
        self, name: str, entry: JsonObject, log_path: Path, history: HistoryWriter
    ) -> None:
        self.name = name
        self.command_prefix: list[str] = []
        self._command: list[str] = entry["command"]
        self._log_path = log_path
        self._history = history
        self._lock = threading.RLock()
        self._process_id: int | None = entry["pid"]
        self._child: subprocess.Popen[bytes] | None = None

    def send_signal(self, signal_number: signal.Signals) -> None:
        """Signals the process unless it is stopped. An exit without a signal is a `failure`."""
        with self._lock:
            if self._process_id is None:
                return
            if self._has_exited():
                self._process_id = None
                self._history.append_event("failure", message=f"{self.name} exited")
            else:
                os.kill(self._process_id, signal_number)

    def stop_process(self, signal_number: signal.Signals = signal.SIGKILL) -> None:
        """Sends `signal_number` and waits for the exit."""
        with self._lock:
            if signal_number != signal.SIGKILL:
                self.send_signal(signal.SIGCONT)
            self.send_signal(signal_number)
            wait_until(self._has_exited, f"{self.name} to exit", 0.005)
            self._process_id = None

    def start_process(self) -> None:
        """Runs the `command` of cluster.json unless the process is running."""
        with self._lock:
            if self._process_id is None:
                self._child = spawn_process(self.command_prefix + self._command, self._log_path)
                self._process_id = self._child.pid

    def _has_exited(self) -> bool:
        if self._child is not None:
            return self._child.poll() is not None
        with suppress(ProcessLookupError):
            if self._process_id is not None:
                os.kill(self._process_id, 0)
                return False
        return True


class LocalNode(LocalProcess):
    """One node, and its disk."""

    def __init__(self, entry: JsonObject, history: HistoryWriter) -> None:
        self.node_id: int = entry["id"]
        self._data_dir = self._root_dir = Path(entry["data_dir"])
        self._copy_dir = self._data_dir.with_suffix(".copy")
        log_path = self._data_dir.parent / "logs" / f"node-{self.node_id}.log"
        super().__init__(f"node {self.node_id}", entry, log_path, history)

    def set_binary(self, binary: str) -> None:
        """Makes the next start use `binary`."""
        self._command[0] = binary

    def set_rack(self, rack: str) -> None:
        """Makes the next start use `rack`. The configuration must have none."""
        path = Path(self._command[self._command.index("--config") + 1])
        text = path.read_text(encoding="utf-8")
        path.write_text(f'rack = "{rack}"\n{text}', encoding="utf-8")

    def enter_successor(self, world_id: str) -> None:
        """Directs disk faults to the data of the world `world_id`, which a salvage has created."""
        self._data_dir = self._root_dir / world_id

    def modify_disk(self, modify: Callable[[], object]) -> None:
        """Kills the node, so that `modify` has exclusive access to its data directory."""
        with self._lock:
            self.stop_process()
            modify()

    def save_disk(self) -> None:
        """Copies the data directory for `restore_disk`."""
        shutil.rmtree(self._copy_dir, ignore_errors=True)
        shutil.copytree(self._data_dir, self._copy_dir)

    def restore_disk(self) -> None:
        """Replaces the data directory with the latest copy."""
        shutil.rmtree(self._data_dir)
        shutil.copytree(self._copy_dir, self._data_dir)

    def empty_disk(self) -> None:
        """Deletes the contents of the data directory."""
        shutil.rmtree(self._data_dir)
        self._data_dir.mkdir()

    def corrupt_disk(self, rng: random.Random) -> None:
        """Flips one bit in the written part of each of up to three files."""
        paths = sorted(self._data_dir.iterdir())
        for path in rng.sample(paths, min(len(paths), rng.randint(1, 3))):
            contents = bytearray(path.read_bytes())
            if written_length := len(contents.rstrip(b"\0")):
                contents[rng.randrange(written_length)] ^= 1 << rng.randrange(8)
                path.write_bytes(contents)


@dataclass
class LocalCluster:
    """Runs `up` with `directory` as its data directory."""

    binary: str
    # The argument of `up` that names the input.
    world: str
    node_count: int
    directory: Path
    history: HistoryWriter
    clock_rate: float = 1
    has_zones: bool = False
    has_salvages: bool = False
    has_rolling_upgrade: bool = False
    # If it is positive, the nodes are storage nodes.
    host_count: int = 0
    nodes: list[LocalNode] = field(default_factory=list)
    hosts: list[LocalProcess] = field(default_factory=list)
    _process: subprocess.Popen[bytes] | None = None

    @property
    def cluster_path(self) -> Path:
        """The path of cluster.json."""
        return self.directory / "cluster.json"

    def start_nodes(self) -> None:
        """Creates or resumes the cluster, and waits for cluster.json."""
        self.cluster_path.unlink(missing_ok=True)
        log_path = self.directory.with_name("up.log")
        options = [f"--nodes={self.node_count}", f"--clock-rate={self.clock_rate}"]
        options += [f"--hosts={self.host_count}"] if self.host_count else []
        command = [self.binary, "up", self.world, *options, f"--data-dir={self.directory}"]
        process = self._process = spawn_process(command, log_path)
        wait_until(lambda: self.cluster_path.exists() or process.poll() is not None, "cluster.json")
        if process.poll() is not None:
            raise ChildProcessError(f"up exited with {process.returncode}: {log_path.read_text()}")
        cluster = json.loads(self.cluster_path.read_text(encoding="utf-8"))
        self.nodes = [LocalNode(entry, self.history) for entry in cluster["nodes"]]
        self.hosts = [
            LocalProcess(
                host["name"], host, self.directory / "logs" / f"{host['name']}.log", self.history
            )
            for host in cluster.get("hosts", [])
        ]

    def upgrade_nodes(self, binary: str, signal_number: signal.Signals) -> None:
        """Stops every node with `signal_number`, and then starts every node with `binary`."""
        self.binary = binary
        with ThreadPoolExecutor(len(self.nodes)) as executor:
            list(executor.map(lambda node: node.stop_process(signal_number), self.nodes))
        for node in self.nodes:
            node.set_binary(binary)
            node.start_process()

    def stop_nodes(self) -> None:
        """Kills every node and host, and stops `up`."""
        for process in (*self.nodes, *self.hosts):
            process.stop_process()
        if self._process is not None:
            self._process.terminate()
            self._process.wait()
